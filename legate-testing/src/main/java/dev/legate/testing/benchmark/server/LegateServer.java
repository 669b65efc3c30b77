package dev.legate.testing.benchmark.server;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import dev.legate.cli.local.Polling;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Two sites of three nodes, 190 ms apart. Clients and the measured processes are the replica's. */
public final class LegateServer implements GitServer {
  private static final int USER_COUNT = 20;

  private final TestCluster cluster;
  private final List<TestUser> users;

  public LegateServer(ServerOptions options, String... jvmOptions) {
    cluster = options.configureCluster().jvmOptions(jvmOptions).start();
    options.confineSites(cluster);
    users = Parallel.map(USER_COUNT, _ -> cluster.createUser("developer"));
    restoreLink();
  }

  public TestCluster cluster() {
    return cluster;
  }

  @Override
  public List<Remote> createProjects(String prefix, int count) {
    List<Remote> remotes =
        Parallel.map(
            count,
            index -> {
              TestUser owner = users.get(index % users.size());
              String name = prefix + "-" + index;
              cluster.primary().api(owner).post("/api/v3/user/repos", Map.of("name", name));
              return createRemote(
                  cluster.replica(), "/" + owner.login() + "/" + name + ".git", owner);
            });
    // Creating a project this way waits until every node's catalog has it, and so all earlier ones.
    cluster.createProject(users.getFirst());
    return remotes;
  }

  @Override
  public Dataset createDataset(String prefix, int projectCount, int monorepoFileCount) {
    cluster.setRoundTripTime(Duration.ZERO);
    Dataset dataset = GitServer.super.createDataset(prefix, projectCount, monorepoFileCount);
    cluster.awaitConvergence();
    restoreLink();
    return dataset;
  }

  @Override
  public List<ProcessHandle> listProcesses() {
    return listProcesses(cluster.replica());
  }

  public List<ProcessHandle> listProcesses(TestSite site) {
    return site.nodes().stream()
        .map(node -> cluster.process(node).findHandle().orElseThrow())
        .toList();
  }

  @Override
  public void finishMaintenance() {
    awaitMaintenance(cluster);
  }

  /** Waits until {@code cluster} has nothing left to replicate or repack. */
  public static void awaitMaintenance(ClusterClient cluster) {
    cluster.awaitConvergence();
    for (TestNode node : cluster.nodes()) {
      checkState(
          Polling.waitUntil(
              Duration.ofHours(1),
              () ->
                  node.api(cluster.admin())
                      .send("GET", "/metrics", null)
                      .body()
                      .contains("legate_storage_maintenance_pending 0.0")),
          "%s is still repacking",
          node.name());
    }
  }

  @Override
  public void verify(Dataset dataset) {
    GitServer.super.verify(dataset);
    cluster.awaitConvergence();
    dataset.verifyRefs(this::toPrimary);
  }

  public Remote toPrimary(Remote remote) {
    return createRemote(cluster.primary(), remote.chooseUrl().getPath(), remote.user());
  }

  /** Kills and restarts each node of the replica in turn, and prints how soon it is ready. */
  public void measureRestarts() {
    for (TestNode node : cluster.replica().nodes()) {
      cluster.process(node).kill();
      Stopwatch restart = Stopwatch.createStarted();
      cluster.startNode(node);
      cluster.awaitReady(node);
      System.out.printf("%s is ready %s after SIGKILL%n", node.name(), restart);
    }
  }

  @Override
  public void close() {
    cluster.close();
  }

  private void restoreLink() {
    cluster.local().updateNetwork(_ -> NetworkConditions.defaults());
  }

  private static Remote createRemote(TestSite site, String path, TestUser user) {
    return new Remote(site.nodes().stream().map(node -> node.url().resolve(path)).toList(), user);
  }
}
