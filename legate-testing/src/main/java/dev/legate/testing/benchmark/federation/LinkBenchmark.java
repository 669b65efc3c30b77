package dev.legate.testing.benchmark.federation;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures how well otherwise idle sites use their link. Best run with {@code --packets}. */
@Command(name = "link", description = "Transfers over an idle, lossy or flapping link.")
public final class LinkBenchmark extends FederationBenchmark {
  enum Step {
    /** Forwarded pushes, and the lag of local ones, on connections that have been idle. */
    IDLE,
    /** The replication of one large push. */
    SINGLE,
    /** A backlog on a link that is up for a part of each cycle. */
    FLAPPING
  }

  private static final int PROJECT_COUNT = 20;
  private static final List<Integer> IDLE_PUSH_BYTES = List.of(2_000, 100_000, 1_000_000);

  /** Exceeds TCP's retransmission timeout, after which a connection starts slowly again. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(1);

  @Option(names = "--steps", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Step> steps = List.of(Step.values());

  @Option(names = "--samples", description = "Timed pushes of each kind and size, when idle.")
  private int sampleCount = 10;

  @Option(names = "--single-megabytes")
  private int singleMegabytes = 300;

  @Option(names = "--megabytes", description = "The backlog of the flapping link.")
  private int backlogMegabytes = 1200;

  @Option(names = "--up", description = "How long the flapping link is up in each cycle.")
  private Duration upTime = Duration.ofSeconds(3);

  @Option(names = "--down")
  private Duration downTime = Duration.ofSeconds(10);

  @Option(names = "--cycles")
  private int cycleCount = 5;

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = Parallel.map(PROJECT_COUNT, _ -> cluster.createProject(user));
    Backlog backlog = new Backlog(cluster, user, projects);
    // Connects every pair of nodes, and compiles the path of a transfer.
    backlog.pushUpdates(cluster.replica(), 500, Backlog.Shape.ofSmallUpdates(20e3));
    backlog.awaitDrain();
    for (Step step : steps) {
      switch (step) {
        case IDLE ->
            IDLE_PUSH_BYTES.forEach(
                byteCount -> measureIdlePushes(cluster, backlog, projects, byteCount));
        case SINGLE ->
            measureSinglePush(cluster, backlog.createBranch(cluster.replica(), projects.getLast()));
        case FLAPPING -> measureFlapping(cluster, backlog);
      }
    }
    cluster.awaitConvergence();
    backlog.verifyBranches();
  }

  private void measureIdlePushes(
      TestCluster cluster, Backlog backlog, List<TestProject> projects, int byteCount) {
    Latencies forwards = new Latencies();
    Latencies lag = new Latencies();
    for (int index = 0; index < sampleCount; index++) {
      TestProject project = projects.get(index % projects.size());
      TrackedBranch foreign = backlog.createBranch(cluster.primary(), project);
      sleepUninterruptibly(IDLE_TIME);
      forwards.measure(() -> foreign.tryPush(cluster.replica(), byteCount).requireAcknowledged());
      sleepUninterruptibly(IDLE_TIME);
      backlog.createBranch(cluster.replica(), project).measureLag(cluster, byteCount, lag);
    }
    report("idle, forwarded push of %d KB".formatted(byteCount / 1000), forwards);
    report("idle, lag of %d KB".formatted(byteCount / 1000), lag);
  }

  private void measureSinglePush(TestCluster cluster, TrackedBranch branch) {
    branch.tryPush(cluster.replica(), singleMegabytes * 1_000_000).requireAcknowledged();
    Duration lag = Backlog.startTimed(() -> branch.awaitVisible(cluster.primary())).join();
    report("lag of %d MB s".formatted(singleMegabytes), lag.toMillis() / 1e3);
  }

  /** Counts only whole updates that the primary has confirmed, and stops once none is left. */
  private void measureFlapping(TestCluster cluster, Backlog backlog) {
    cluster.cutLinkAndAwaitDetection();
    backlog.pushUpdates(cluster.replica(), backlogMegabytes, Backlog.Shape.ofLargeUpdates(1e6));
    sleepUninterruptibly(downTime);
    long initialBytes = backlog.readPendingBytes();
    int completedCount = 0;
    while (completedCount < cycleCount && backlog.readPendingBytes() > 0) {
      cluster.healLink();
      sleepUninterruptibly(upTime);
      cluster.cutLink();
      sleepUninterruptibly(downTime);
      completedCount++;
    }
    long deliveredBytes = initialBytes - backlog.readPendingBytes();
    report("flapping, cycles", completedCount);
    report("flapping, delivered MB", deliveredBytes / 1e6);
    report(
        "flapping, % of the link while it is up",
        computeLinkPercent(cluster, deliveredBytes, upTime.multipliedBy(completedCount)));
    cluster.healLink();
    backlog.awaitDrain();
  }
}
