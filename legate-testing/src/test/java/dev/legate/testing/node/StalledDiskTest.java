package dev.legate.testing.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.DiskFault;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class StalledDiskTest {
  private static final String PROJECT_SHARD_LOG_GLOB = "*/shard-[1-9]*/log_inprogress_*";
  private static final int SHARD_ID = 1;
  private static final String OVERLOAD_REASON = "try again shortly";

  // Together these exceed one user's share of cluster.maxQueuedBytes.
  private static final int FLOOD_CLIENT_COUNT = 80;
  private static final int FLOOD_PUSH_BYTES = 500_000;

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(user);

  @Test
  void noPushFailsOnOtherNodesWhileOneDiskHangs() throws IOException {
    // One of the nodes leads the project's shard when its turn comes.
    for (TestNode victim : site.nodes()) {
      List<TestNode> others = site.nodes().stream().filter(node -> !node.equals(victim)).toList();
      try (ContinuousPushes pushes = new ContinuousPushes(others, user, List.of(project))) {
        pushes.awaitProgress();
        cluster.disk(victim).injectFault(DiskFault.HUNG_SYNC);
        pushes.awaitProgress();
        assertThat(cluster.disk(victim).listAffectedPaths()).isNotEmpty();
        cluster.recoverFromFaults();
        pushes.stopAndVerify(site.nodes());
      }
    }
  }

  @Test
  void nodeWithHungDiskLeavesRequestsAndShardsToOthers() {
    TestNode victim = findLeader();

    cluster.disk(victim).injectFault(DiskFault.HUNG_SYNC);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            cluster.sumMetric(victim, "legate_cluster_withdrawn") == 1
                && cluster.sumMetric(victim, "legate_cluster_shards_led") == 0);
    assertThat(site.nodes()).filteredOn(node -> !node.isReady()).containsExactly(victim);

    cluster.disk(victim).clearFault();
    cluster.awaitReady(victim);
  }

  @Test
  void laggingCopyPassesFirstRequestToAnotherNode() throws IOException {
    TrackedBranch branch = new TrackedBranch(user, project, "main");
    branch.push(site);
    TestNode leader = findLeader();
    TestNode follower = site.node((site.nodes().indexOf(leader) + 1) % site.nodes().size());
    hangProjectLogs(follower);
    branch.push(leader);

    assertThat(follower.smartHttp(user, project).listRefsForPush())
        .isEqualTo(leader.smartHttp(user, project).listRefsForPush());
    branch.push(follower);
    branch.verifyContent(follower);
  }

  @Test
  void copyThatLagsAfterItsAdvertisementPassesUploadToAnotherNode() throws IOException {
    TrackedBranch main = new TrackedBranch(user, project, "main");
    main.push(site);
    TestNode leader = findLeader();
    TestNode follower = site.node((site.nodes().indexOf(leader) + 1) % site.nodes().size());
    SmartHttpClient client =
        follower.smartHttp(user, project).withHttpClient(SmartHttpClient.createHttpClient());
    client.listRefsForPush();
    hangProjectLogs(follower);
    main.push(leader);
    PackBuilder pack = new PackBuilder();
    SyntheticCommit commit = SyntheticCommit.createRoot(pack, "file", new byte[1], "Add a file");

    // A push option needs the latest state, as an upload for review does.
    client
        .push(RefCommand.create("refs/heads/topic", commit.id()), pack.build(), "exclusive")
        .requireAcknowledged();

    assertThat(leader.smartHttp(user, project).listRefsForPush())
        .containsEntry("refs/heads/topic", commit.id());
  }

  @Test
  void largePushToIdleShardSucceedsWhileOneDiskHangs() {
    TrackedBranch branch = new TrackedBranch(user, project, "large");
    for (int index = 0; index < site.nodes().size(); index++) {
      cluster.disk(site.node(index)).injectFault(DiskFault.HUNG_SYNC);
      branch.tryPush(site.node((index + 1) % site.nodes().size()), 2 << 20).requireAcknowledged();
      cluster.recoverFromFaults();
    }

    site.nodes().forEach(branch::verifyContent);
  }

  @Test
  void overloadedShardRefusesPushesWithoutWaitingAndRecovers() throws Exception {
    Map<String, PushReport> reportsByRef = new ConcurrentHashMap<>();
    CountDownLatch refusal = new CountDownLatch(1);
    Callable<Boolean> client =
        () -> {
          while (refusal.getCount() > 0) {
            TrackedBranch branch = new TrackedBranch(user, project, "flood-" + UUID.randomUUID());
            PushReport report = branch.tryPush(site.node(0), FLOOD_PUSH_BYTES);
            reportsByRef.put(branch.ref(), report);
            if (report.rejections().toString().contains(OVERLOAD_REASON)) {
              refusal.countDown();
            }
          }
          return true;
        };
    TrackedBranch main = new TrackedBranch(user, project, "main");
    main.push(site.node(0));
    TestNode leader = findLeader();
    List<TestNode> followers = site.nodes().stream().filter(node -> !node.equals(leader)).toList();
    followers.forEach(this::hangProjectLogs);

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> clients =
          Stream.generate(() -> executor.submit(client)).limit(FLOOD_CLIENT_COUNT).toList();
      // A leader whose disk hung first would hand the shard to a follower that is about to hang.
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              followers.stream()
                  .noneMatch(node -> cluster.disk(node).listAffectedPaths().isEmpty()));
      hangProjectLogs(leader);
      boolean refusedDuringStall = refusal.await(TestCluster.TIMEOUT.toSeconds(), SECONDS);
      refusal.countDown();
      site.nodes().forEach(node -> cluster.disk(node).clearFault());
      for (Future<Boolean> result : clients) {
        result.get();
      }
      assertThat(refusedDuringStall).isTrue();
    }

    for (TestNode node : site.nodes()) {
      main.push(node);
      Set<String> refs = node.smartHttp(user, project).listRefsForPush().keySet();
      Maps.filterValues(reportsByRef, report -> !report.isOutcomeUnknown())
          .forEach((ref, report) ->
              assertThat(refs.contains(ref)).as("%s", report).isEqualTo(report.isAcknowledged()));
    }
  }

  private void hangProjectLogs(TestNode node) {
    cluster.disk(node).injectFault(DiskFault.HUNG_SYNC, PROJECT_SHARD_LOG_GLOB);
  }

  /** Moves the project to a known shard, because the API names only the leaders of shards. */
  private TestNode findLeader() {
    RestClient api = site.api(cluster.admin());
    Map<String, Object> move =
        Map.of("project_id", api.get(project.apiPath("")).path("id"), "shard", SHARD_ID);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> api.post("/api/legate/v1/project-moves", move).path("finished").asBoolean());
    String leader =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> listLeaders(api), leaders -> leaders.size() == 1)
            .getFirst();
    return site.nodes().stream().filter(node -> node.name().equals(leader)).findAny().orElseThrow();
  }

  private static List<String> listLeaders(RestClient api) {
    return api.get("/api/legate/v1/nodes").findParents("led_shards").stream()
        .filter(
            node -> node.path("led_shards").valueStream().anyMatch(id -> id.asInt() == SHARD_ID))
        .map(node -> node.path("name").asText())
        .toList();
  }
}
