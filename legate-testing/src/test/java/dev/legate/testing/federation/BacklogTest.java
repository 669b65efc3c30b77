package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final int PACK_BYTES = 32 << 20;
  private static final String SENT_BYTES = "legate_stream_sent_bytes_total";

  /** The sender moves these blobs from their records into packs that several records share. */
  @Test
  void backlogOfInlineBlobsIsCompleteOnEveryNode() {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    TrackedBranch branch =
        new TrackedBranch(user, cluster.createProjectWithMain(user), "bangalore/data");
    cluster.cutLinkAndAwaitDetection();
    for (int index = 0; index < 60; index++) {
      branch.tryPush(cluster.replica(), index % 3 == 0 ? 100 : 200_000).requireAcknowledged();
    }

    cluster.healLink();
    cluster.awaitConvergence();

    cluster.primary().nodes().forEach(branch::verifyContent);
  }

  /** Each fault interrupts packs that exist only in the sender's heap. */
  @Test
  void backlogOfManyProjectsSurvivesACutAndACrashAtEachSite() {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    List<TrackedBranch> branches =
        Stream.generate(() ->
                new TrackedBranch(user, cluster.createProjectWithMain(user), "bangalore/data"))
            .limit(4)
            .toList();
    cluster.cutLinkAndAwaitDetection();
    for (int index = 0; index < 120; index++) {
      // The first project gets half of the updates, and the second a quarter.
      branches
          .get(Math.min(3, Integer.numberOfTrailingZeros(index)))
          .tryPush(cluster.replica(), index % 7 == 0 ? 700_000 : 60_000)
          .requireAcknowledged();
    }
    cluster.setBandwidth(16_000_000);
    cluster.healLink();

    awaitUpdates(branches.getFirst(), cluster.primary(), 1);
    cluster.cutLinkAndAwaitDetection();
    cluster.healLink();
    awaitUpdates(branches.getFirst(), cluster.primary(), 20);
    List<TestNode> failingNodes = List.of(cluster.replica().node(0), cluster.primary().node(1));
    failingNodes.forEach(node -> cluster.process(node).kill());
    cluster.recoverFromFaults();

    cluster.awaitConvergence();
    branches.forEach(branch -> cluster.primary().nodes().forEach(branch::verifyContent));
  }

  private static void awaitUpdates(TrackedBranch branch, TestSite site, int updateCount) {
    waitUntil(updateCount + " updates", () -> branch.readHistory(site).size() >= updateCount);
  }

  /** The primary's user keeps the gates in force, and a node fails while steps wait at them. */
  @Test
  void longBranchDrainsInOrderWhileThePrimaryHasUsersAndLosesANode() {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    TestProject project = cluster.createProjectWithMain(user);
    TrackedBranch backlog = new TrackedBranch(user, project, "bangalore/long");
    TrackedBranch live = new TrackedBranch(user, project, "frankfurt/live");
    cluster.cutLinkAndAwaitDetection();
    for (int index = 0; index < 300; index++) {
      backlog
          .tryPush(cluster.replica(), index % 50 == 0 ? 1_000_000 : 30_000)
          .requireAcknowledged();
    }
    live.push(cluster.primary());

    cluster.healLink();
    TestNode failingNode = cluster.primary().node(0);
    TestNode survivor = cluster.primary().node(1);
    waitUntil(
        "the first updates",
        () -> {
          live.push(survivor);
          return !backlog.readHistory(survivor).isEmpty();
        });
    cluster.process(failingNode).kill();
    cluster.startNode(failingNode);
    cluster.awaitReady(failingNode);
    live.push(survivor);
    cluster.awaitConvergence();

    cluster.primary().nodes().forEach(backlog::verifyContent);
    live.verifyContent(cluster.replica());
  }

  @Test
  void drainingSiteDoesNotSendThePeersRecordsBack() {
    // With more nodes, a change of leader can send a file again to another one.
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(user);
      cluster.cutLinkAndAwaitDetection();
      new TrackedBranch(user, project, "bangalore/data")
          .tryPush(cluster.replica(), 12 << 20)
          .requireAcknowledged();
      new TrackedBranch(user, project, "frankfurt/data")
          .tryPush(cluster.primary(), 3 << 20)
          .requireAcknowledged();
      double sentBefore = cluster.sumMetric(cluster.replica(), SENT_BYTES);

      cluster.setBandwidth(40_000_000);
      cluster.healLink();
      cluster.awaitConvergence();

      assertThat(cluster.sumMetric(cluster.replica(), SENT_BYTES) - sentBefore)
          .isLessThan(15 << 20);
    }
  }

  @Test
  void fullOutboxRefusesPushesAndItsTransferResumesAfterASecondCut() {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("federation.outboxLimitBytes", PACK_BYTES / 2)
            .start()) {
      TestSite bangalore = cluster.replica();
      TestUser user = cluster.createUser("asha");
      TrackedBranch branch =
          new TrackedBranch(user, cluster.createProjectWithMain(user), "bangalore/data");
      cluster.cutLinkAndAwaitDetection();
      branch.tryPush(bangalore, PACK_BYTES).requireAcknowledged();

      waitUntil("outbox limit", () -> !branch.tryPush(bangalore, 1).isAcknowledged());
      assertThat(branch.tryPush(bangalore, 1).rejections().get(branch.ref()))
          .contains("limit is 16 MiB");

      cluster.setBandwidth(40_000_000);
      cluster.healLink();
      waitUntil(
          "half of the pack", () -> cluster.sumMetric(bangalore, SENT_BYTES) > PACK_BYTES * 0.6);
      cluster.cutLinkAndAwaitDetection();
      cluster.healLink();
      ProcessResult status = bangalore.runCli(user, "site", "status", "--wait").requireSuccess();

      assertThat(status.stderr()).contains("100%");
      assertThat(cluster.sumMetric(bangalore, SENT_BYTES)).isLessThan(PACK_BYTES * 1.5);
      branch.verifyContent(cluster.primary());
      waitUntil("outbox space", () -> branch.tryPush(bangalore, 1).isAcknowledged());
    }
  }
}
