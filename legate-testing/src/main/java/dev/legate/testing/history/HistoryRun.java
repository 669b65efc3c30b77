package dev.legate.testing.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.CommandException;
import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One run: clients work while faults are injected, the faults stop, every kind of request must
 * succeed again at every site, the sites converge, and the history is checked.
 */
final class HistoryRun {
  /**
   * The size of a run.
   *
   * @param duration the minimum time with faults; a run also includes every kind of fault once
   * @param thinkTime the mean pause between two steps of a client
   * @param seed fixes the choices of each client and injector, but not their interleaving
   */
  record Settings(Duration duration, int clientCount, Duration thinkTime, long seed) {}

  private final Workspace workspace;
  private final Recorder recorder;
  private final Settings settings;
  private final Path cloneDirectory;
  private final SplittableRandom random;

  private HistoryRun(Workspace workspace, Recorder recorder, Settings settings, Path directory) {
    this.workspace = workspace;
    this.recorder = recorder;
    this.settings = settings;
    cloneDirectory = directory.resolve("clones");
    random = new SplittableRandom(settings.seed());
  }

  /** Configures a cluster in which a short run also reaches catch-up from snapshots. */
  static TestCluster.Builder configureCluster() {
    return TestCluster.builder()
        .partitionable()
        .roundTripTime(Duration.ofMillis(190))
        // Slow enough that cuts often fall in the middle of a large pack.
        .bandwidth(20_000_000)
        .config("cluster.raftLogRetentionBytes", 1 << 20);
  }

  /** Runs against {@code cluster}. Faults are injected only if it is a {@link TestCluster}. */
  static Report execute(ClusterClient cluster, Settings settings, Path outputDirectory)
      throws IOException {
    Workspace workspace = Workspace.create(cluster, outputDirectory);
    try (Recorder recorder = new Recorder(outputDirectory.resolve("history.jsonl"))) {
      HistoryRun run = new HistoryRun(workspace, recorder, settings, outputDirectory);
      run.recordHistory();
      return run.checkHistory();
    }
  }

  private void recordHistory() {
    try (RepeatingTasks clients = new RepeatingTasks(recorder)) {
      startClients(clients);
      try (RepeatingTasks injectors = new RepeatingTasks(recorder)) {
        int expectedKindCount = 0;
        if (workspace.cluster() instanceof TestCluster cluster) {
          startInjectors(injectors, cluster);
          expectedKindCount = Fault.Kind.values().length;
        }
        while (!clients.isStopped() && !injectors.isStopped() && !isComplete(expectedKindCount)) {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
      }
      long healedNanos = recorder.getElapsedNanos();
      if (!Polling.waitUntil(
          ClusterClient.TIMEOUT,
          () -> clients.isStopped() || hasServedEveryActionSince(healedNanos))) {
        recorder.addViolation(
            Violation.of(Promise.RECOVERY, "Some requests kept failing after the last fault"));
      }
    }
  }

  private void startClients(RepeatingTasks tasks) {
    List<TestSite> sites = workspace.cluster().sites();
    ReviewPool reviews = new ReviewPool();
    for (int index = 0; index < settings.clientCount(); index++) {
      ClientContext context =
          new ClientContext(workspace, recorder, sites.get(index % sites.size()), random.split());
      Path directory = cloneDirectory.resolve("client-" + index);
      tasks.startTask(new Workload(context, reviews, directory, settings.thinkTime())::runStep);
    }
  }

  private void startInjectors(RepeatingTasks tasks, TestCluster cluster) {
    FaultSchedule siteFaults = new FaultSchedule(FaultInjector.SITE_FAULTS, random.split());
    for (TestSite site : cluster.sites()) {
      tasks.startTask(
          new FaultInjector(cluster, site, siteFaults, recorder, random.split())::injectFault);
    }
    FaultSchedule linkFaults = new FaultSchedule(FaultInjector.LINK_FAULTS, random.split());
    tasks.startTask(
        new FaultInjector(cluster, cluster.primary(), linkFaults, recorder, random.split())
            ::injectFault);
  }

  private boolean isComplete(int expectedKindCount) {
    return recorder.getElapsedNanos() >= settings.duration().toNanos()
        && recorder.getFaults().stream().map(Fault::kind).distinct().count() >= expectedKindCount;
  }

  private boolean hasServedEveryActionSince(long startNanos) {
    long servedCount =
        recorder.getOperations().reversed().stream()
            .takeWhile(operation -> operation.endNanos() > startNanos)
            .filter(Operation::wasAcknowledged)
            .map(operation -> List.of(operation.site(), operation.action().getClass()))
            .distinct()
            .count();
    long actionCount = Action.class.getPermittedSubclasses().length;
    return servedCount == actionCount * workspace.cluster().sites().size();
  }

  private Report checkHistory() {
    ClusterClient cluster = workspace.cluster();
    List<ProjectState> finalStates = List.of();
    try {
      cluster.nodes().forEach(cluster::awaitReady);
      cluster.awaitConvergence();
    } catch (AssertionError e) {
      recorder.addViolation(Violation.of(Promise.RECOVERY, "The backlog did not drain", e));
    }
    try {
      finalStates = new FinalStateReader(workspace, recorder, cloneDirectory).readStates();
    } catch (CommandException | AssertionError e) {
      recorder.addViolation(Violation.of(Promise.RECOVERY, "No final state could be read", e));
    }
    History history =
        new History(
            cluster.primary().name(), recorder.getOperations(), recorder.getFaults(), finalStates);
    List<Violation> violations = new ArrayList<>(recorder.getViolations());
    if (!finalStates.isEmpty()) {
      violations.addAll(HistoryChecker.findViolations(history));
    }
    return new Report(history, violations);
  }
}
