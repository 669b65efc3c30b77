package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.local.network.EmulatedNetwork;
import dev.legate.cli.local.network.LinkProxy;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.cli.local.network.Route;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowTransferTest {
  private static final int PACK_BYTES = 16 << 20;

  @Test
  void forwardOutlastsTheProgressTimeoutWhileItsPackOrLfsObjectAdvances(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("federation.progressTimeout", "6s")
            // The pack needs eight seconds.
            .bandwidth(PACK_BYTES)
            .start()) {
      TestUser user = cluster.createUser("asha");
      TrackedBranch branch = new TrackedBranch(user, cluster.createProject(user), "frankfurt/data");

      branch.tryPush(cluster.replica(), PACK_BYTES).requireAcknowledged();

      cluster.sites().forEach(branch::verifyContent);

      // Too large to overtake, so the push waits twelve seconds for the object's stream.
      cluster.setBandwidth(24_000_000);
      StockGit git = StockGit.init(directory, cluster.replica().remoteUrl(user, branch.project()));
      git.run("lfs", "install", "--local");
      git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
      git.commitFile("model.bin", new byte[36_000_000], "Add a model");
      git.run("push", "origin", "HEAD:refs/tags/v1");
      git.run(
          "-c",
          "lfs.storage=refetched",
          "lfs",
          "fetch",
          cluster.primary().remoteUrl(user, branch.project()),
          "HEAD");

      // In the other direction, the result of the push waits as long.
      git.commitFile("model.bin", new byte[36_000_001], "Replace the model");
      git.run("lfs", "push", cluster.primary().remoteUrl(user, branch.project()), "main");
      branch.push(cluster.replica());
      branch.verifyHistory(cluster.replica());
    }
  }

  @Test
  void refusalDoesNotWaitForAnUnrelatedFile(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.builder().nodesPerSite(1).config("federation.progressTimeout", "8s").start()) {
      TestUser user = cluster.admin();
      TrackedBranch branch = new TrackedBranch(user, cluster.createProject(user), "frankfurt/data");
      branch.push(cluster.primary());
      TrackedBranch conflicting = branch.fork("frankfurt/data");
      StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(user, branch.project()));
      git.run("lfs", "install", "--local");
      git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
      git.commitFile("model.bin", new byte[36_000_000], "Add a model");
      cluster.awaitConvergence();
      // The next push cannot overtake the LFS object, whose transfer takes twelve seconds.
      cluster.setBandwidth(24_000_000);
      git.run("lfs", "push", "origin", "main");
      branch.push(cluster.primary());

      PushReport report = conflicting.tryPush(cluster.replica(), TrackedBranch.SMALL_PUSH_BYTES);

      assertThat(report.isAcknowledged() || report.isOutcomeUnknown()).as("%s", report).isFalse();
      assertThat(branch.readHistory(cluster.replica()))
          .as("ref history at the replica after the refusal")
          .hasSize(1);
    }
  }

  @Test
  void stalledPushIsDeliveredAfterLaterOnes() throws IOException {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    TestProject project = cluster.createProject(user);
    TrackedBranch stalled = new TrackedBranch(user, project, "bangalore/stalled");
    TrackedBranch later = new TrackedBranch(user, project, "bangalore/later");
    Route upload = new Route("client", "bangalore");
    NetworkConditions slow = new NetworkConditions(Duration.ZERO, 1_000_000, Set.of());
    EmulatedNetwork network = new EmulatedNetwork(slow);
    InetAddress loopback = InetAddress.getLoopbackAddress();

    try (LinkProxy proxy =
        LinkProxy.start(
            network,
            new LinkProxy.Endpoint(
                new InetSocketAddress(loopback, 0),
                new InetSocketAddress(loopback, cluster.replica().url().getPort()),
                upload,
                /* isWideArea= */ true))) {
      TestSite throughProxy =
          new TestSite("bangalore", URI.create("http://127.0.0.1:" + proxy.getPort()), List.of());
      CompletableFuture<PushReport> push =
          CompletableFuture.supplyAsync(
              () -> stalled.tryPush(throughProxy, PACK_BYTES), Thread::startVirtualThread);
      later.push(cluster.replica());
      cluster.awaitConvergence();
      network.setConditions(slow.block(Set.of(upload)));
      later.push(cluster.replica());
      cluster.awaitConvergence();
      later.verifyContent(cluster.primary());
      assertThat(push).isNotDone();

      network.setConditions(slow.withBandwidth(NetworkConditions.UNLIMITED_BANDWIDTH));
      push.join().requireAcknowledged();
    }
    cluster.awaitConvergence();
    stalled.verifyContent(cluster.primary());
  }
}
