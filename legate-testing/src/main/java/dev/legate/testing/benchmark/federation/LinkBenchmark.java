package dev.legate.testing.benchmark.federation;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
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
    /** The lag of small pushes that follow each other closely. */
    SMALL,
    /** The replication of large pushes, one at a time. */
    SINGLE,
    /** A backlog of large updates on a steady link, for use with {@code --loss}. */
    DRAIN,
    /** A backlog on a link that is up for a part of each cycle. */
    FLAPPING
  }

  private static final int PROJECT_COUNT = 20;
  private static final int SMALL_PUSH_COUNT = 100;
  private static final int DRAIN_UPDATE_MEGABYTES = 4;
  private static final List<Integer> IDLE_PUSH_BYTES = List.of(2_000, 100_000, 1_000_000);

  /** Exceeds TCP's retransmission timeout, after which a connection starts slowly again. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(1);

  @Option(names = "--steps", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Step> steps = List.of(Step.values());

  @Option(names = "--samples", description = "Timed pushes of each kind and size, when idle.")
  private int sampleCount = 10;

  @Option(names = "--single-megabytes")
  private int singleMegabytes = 300;

  @Option(names = "--singles", description = "Large pushes. The first meets TCP's slow start.")
  private int singleCount = 2;

  @Option(names = "--megabytes", description = "The backlog of a drain or a flapping link.")
  private int backlogMegabytes = 1200;

  @Option(names = "--drain-time", description = "Ends the measurement of a slow drain.")
  private Duration maxDrainTime = Duration.ofSeconds(30);

  @Option(
      names = "--no-verify",
      description = "Exits without draining the rest and comparing the sites.")
  private boolean skipsVerification;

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
        case SMALL -> measureSmallPushes(cluster, backlog, projects);
        case DRAIN -> measureDrain(cluster, backlog);
        case SINGLE -> {
          for (int number = 1; number <= singleCount; number++) {
            measureSinglePush(
                cluster, backlog.createBranch(cluster.replica(), projects.getLast()), number);
          }
        }
        case FLAPPING -> measureFlapping(cluster, backlog);
      }
      if (skipsVerification && step == steps.getLast()) {
        return;
      }
      backlog.awaitDrain();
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

  private void measureSmallPushes(
      TestCluster cluster, Backlog backlog, List<TestProject> projects) {
    Latencies lag = new Latencies();
    for (int index = 0; index < SMALL_PUSH_COUNT; index++) {
      backlog
          .createBranch(cluster.replica(), projects.get(index % projects.size()))
          .measureLag(cluster, TrackedBranch.SMALL_PUSH_BYTES, lag);
    }
    report("lag of a small push", lag);
  }

  private void measureDrain(TestCluster cluster, Backlog backlog) {
    long initialBytes = createBacklog(cluster, backlog, DRAIN_UPDATE_MEGABYTES);
    cluster.healLink();
    Stopwatch stopwatch = Stopwatch.createStarted();
    long pendingBytes = initialBytes;
    while (pendingBytes > 0 && stopwatch.elapsed().compareTo(maxDrainTime) < 0) {
      sleepUninterruptibly(Duration.ofMillis(100));
      pendingBytes = backlog.readPendingBytes();
    }
    report("drain, delivered MB", (initialBytes - pendingBytes) / 1e6);
    report(
        "drain, % of the link",
        computeLinkPercent(cluster, initialBytes - pendingBytes, stopwatch.elapsed()));
  }

  /** Leaves the link cut, and returns the size of the replica's outbox. */
  private long createBacklog(TestCluster cluster, Backlog backlog, int updateMegabytes) {
    cluster.cutLinkAndAwaitDetection();
    backlog.pushUpdates(
        cluster.replica(),
        backlogMegabytes / updateMegabytes,
        Backlog.Shape.ofLargeUpdates(updateMegabytes * 1e6));
    return backlog.readPendingBytes();
  }

  private void measureSinglePush(TestCluster cluster, TrackedBranch branch, int number) {
    branch.tryPush(cluster.replica(), singleMegabytes * 1_000_000).requireAcknowledged();
    Duration lag = Backlog.startTimed(() -> branch.awaitVisible(cluster.primary())).join();
    report("lag of %d MB s, push %d".formatted(singleMegabytes, number), lag.toMillis() / 1e3);
  }

  /** Counts only whole updates that the primary has confirmed, and stops once none is left. */
  private void measureFlapping(TestCluster cluster, Backlog backlog) {
    long initialBytes = createBacklog(cluster, backlog, /* updateMegabytes= */ 1);
    sleepUninterruptibly(downTime);
    int completedCount = 0;
    long pendingBytes = initialBytes;
    while (completedCount < cycleCount && pendingBytes > 0) {
      cluster.healLink();
      sleepUninterruptibly(upTime);
      cluster.cutLink();
      sleepUninterruptibly(downTime);
      completedCount++;
      long previousBytes = pendingBytes;
      pendingBytes = backlog.readPendingBytes();
      report(
          "flapping, %% in cycle %d".formatted(completedCount),
          computeLinkPercent(cluster, previousBytes - pendingBytes, upTime));
    }
    long deliveredBytes = initialBytes - pendingBytes;
    report("flapping, cycles", completedCount);
    report("flapping, delivered MB", deliveredBytes / 1e6);
    report(
        "flapping, % of the link while it is up",
        computeLinkPercent(cluster, deliveredBytes, upTime.multipliedBy(completedCount)));
    cluster.healLink();
  }
}
