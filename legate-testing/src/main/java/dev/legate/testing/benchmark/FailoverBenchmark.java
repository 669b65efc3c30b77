package dev.legate.testing.benchmark;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.local.Polling;
import dev.legate.cluster.ClusterConfig;
import dev.legate.cluster.SiteCluster;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures how long pushes on two nodes stall while the third is killed, paused, stopped or wiped,
 * and how long that node takes to be ready again. Any failed push ends the run.
 */
@Command(
    name = "failover",
    description = "Pushes while a node is killed, paused, stopped or wiped.")
final class FailoverBenchmark implements Callable<Integer> {
  private static final int PROJECT_COUNT = 6;

  private static final int LARGE_PUSH_MEGABYTES = 16;

  private static final Duration SECOND_FAILURE_DELAY = Duration.ofSeconds(3);
  private static final Duration SECOND_FAILURE_TIMEOUT = Duration.ofSeconds(15);

  enum Fault {
    KILL,
    PAUSE,
    STOP,
    WIPE
  }

  @Option(names = "--faults", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of(Fault.values());

  @Option(names = "--megabytes", description = "Data that a wiped node has to copy.")
  private int megabytes;

  @Option(names = "--rounds", description = "Rounds for each kind of fault.")
  private int roundCount = 6;

  @Option(
      names = "--second-failures",
      description = "Rounds in which a second node restarts while the first is down.")
  private int secondFailureCount;

  @Option(names = "--election-timeout", description = "The nodes' cluster.electionTimeout.")
  private Duration electionTimeout = ClusterConfig.defaults().electionTimeout();

  @Override
  public Integer call() throws IOException {
    TestCluster.Builder builder =
        TestCluster.builder()
            .productionJvm()
            .roundTripTime(Duration.ofMillis(190))
            .config("cluster.electionTimeout", electionTimeout.toMillis() + "ms");
    try (TestCluster cluster = builder.start()) {
      TestUser user = cluster.createUser("asha");
      List<TestProject> projects =
          Stream.generate(() -> cluster.createProject(user)).limit(PROJECT_COUNT).toList();
      for (int index = 0; index < megabytes / LARGE_PUSH_MEGABYTES; index++) {
        new TrackedBranch(user, projects.get(index % PROJECT_COUNT), "bangalore/large-" + index)
            .tryPush(cluster.replica(), LARGE_PUSH_MEGABYTES << 20)
            .requireAcknowledged();
      }
      cluster.awaitConvergence();
      System.out.println(
          "fault  pushes/s  slowest push (ms): before  during  rejoining  leading  ready after (ms)");
      for (Fault fault : faults) {
        for (int round = 0; round < roundCount; round++) {
          runRound(cluster, cluster.replica().node(round % 3), fault, user, projects);
        }
      }
      for (int round = 0; round < secondFailureCount; round++) {
        runSecondFailure(cluster, round, user, projects);
      }
    }
    return 0;
  }

  /** Prints how soon after the second node's restart the third accepts a push to each project. */
  private static void runSecondFailure(
      TestCluster cluster, int round, TestUser user, List<TestProject> projects)
      throws IOException {
    TestNode first = cluster.replica().node(round % 3);
    TestNode second = cluster.replica().node((round + 1) % 3);
    TestNode third = cluster.replica().node((round + 2) % 3);
    cluster.process(first).kill();
    Uninterruptibles.sleepUninterruptibly(SECOND_FAILURE_DELAY);
    cluster.process(second).kill();
    Stopwatch restart = Stopwatch.createStarted();
    cluster.startNode(second);
    boolean isWritable =
        projects.stream()
            .allMatch(project ->
                Polling.waitUntil(
                    SECOND_FAILURE_TIMEOUT, () -> tryCreateBranch(third, user, project)));
    System.out.printf(
        "Second failure: %s after %s%n", isWritable ? "writable" : "still not writable", restart);
    cluster.startNode(first);
    cluster.replica().nodes().forEach(cluster::awaitReady);
    try (ContinuousPushes pushes =
        new ContinuousPushes(cluster.replica().nodes(), user, projects)) {
      continueUntilLeading(pushes, cluster, first);
      pushes.stopAndVerify(cluster.replica().nodes());
    }
  }

  private static boolean tryCreateBranch(TestNode node, TestUser user, TestProject project) {
    try {
      return new TrackedBranch(user, project, "bangalore/" + UUID.randomUUID())
          .tryPush(node, TrackedBranch.SMALL_PUSH_BYTES)
          .isAcknowledged();
    } catch (RuntimeException e) {
      // A node without a majority refuses the advertisement.
      return false;
    }
  }

  private static void runRound(
      TestCluster cluster, TestNode victim, Fault fault, TestUser user, List<TestProject> projects)
      throws IOException {
    List<TestNode> survivors =
        cluster.replica().nodes().stream().filter(node -> !node.equals(victim)).toList();
    Stopwatch round = Stopwatch.createStarted();
    try (ContinuousPushes pushes = new ContinuousPushes(survivors, user, projects)) {
      continueUntilLeading(pushes, cluster, victim);
      pushes.takeSlowestDuration();
      continueFor(pushes, Duration.ofSeconds(1));
      Duration before = pushes.takeSlowestDuration();

      switch (fault) {
        case KILL -> cluster.process(victim).kill();
        case PAUSE -> cluster.process(victim).pause();
        case STOP -> cluster.process(victim).stop();
        case WIPE -> cluster.wipeNode(victim);
      }
      continueFor(pushes, Duration.ofSeconds(4));
      Duration during = pushes.takeSlowestDuration();

      Stopwatch restart = Stopwatch.createStarted();
      if (cluster.process(victim).isPaused()) {
        cluster.process(victim).resume();
      }
      cluster.startNode(victim);
      cluster.awaitReady(victim);
      restart.stop();
      continueFor(pushes, Duration.ofSeconds(1));
      Duration rejoining = pushes.takeSlowestDuration();
      continueUntilLeading(pushes, cluster, victim);
      System.out.printf(
          "%-5s %9d %26d %7d %10d %8d %17d%n",
          fault,
          pushes.getPushCount() * 1000 / round.elapsed().toMillis(),
          before.toMillis(),
          during.toMillis(),
          rejoining.toMillis(),
          pushes.takeSlowestDuration().toMillis(),
          restart.elapsed().toMillis());
      pushes.stopAndVerify(cluster.replica().nodes());
    }
  }

  private static void continueUntilLeading(
      ContinuousPushes pushes, TestCluster cluster, TestNode node) {
    while (!leadsProjectShard(cluster, node)) {
      continueFor(pushes, Duration.ofSeconds(1));
    }
    continueFor(pushes, Duration.ofSeconds(1));
  }

  private static void continueFor(ContinuousPushes pushes, Duration duration) {
    Uninterruptibles.sleepUninterruptibly(duration);
    pushes.awaitProgress();
  }

  private static boolean leadsProjectShard(TestCluster cluster, TestNode node) {
    return node.api(cluster.admin())
        .get("/api/legate/v1/nodes")
        .valueStream()
        .filter(description -> description.path("name").asText().equals(node.name()))
        .flatMap(description -> description.path("led_shards").valueStream())
        .anyMatch(shardId -> shardId.asInt() != SiteCluster.METADATA_SHARD_ID);
  }
}
