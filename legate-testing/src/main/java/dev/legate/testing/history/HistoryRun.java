package dev.legate.testing.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.CommandException;
import dev.legate.cli.local.Polling;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One run: clients work while faults are injected, the faults stop, every kind of request must
 * succeed again at every site, the sites converge, and the history is checked.
 */
final class HistoryRun {
  /**
   * The size of a run.
   *
   * @param duration the minimum time with faults; a run also includes each of {@code faultKinds}
   *     once
   * @param thinkTime the mean pause between two steps of a client
   * @param seed fixes the choices of each client and injector, but not their interleaving
   * @param cutsFile the times of link cuts that someone else injects, read at the end of the run
   * @param hasShortRetention whether the cluster was configured by {@link ShortRetention}
   */
  record Settings(
      Duration duration,
      int projectCount,
      int clientCount,
      int pushClientCount,
      Duration thinkTime,
      Set<Fault.Kind> faultKinds,
      long seed,
      Optional<Path> cutsFile,
      boolean hasShortRetention) {}

  private final Workspace workspace;
  private final Recorder recorder;
  private final WebhookListener webhooks;
  private final Settings settings;
  private final Path cloneDirectory;
  private final SplittableRandom random;
  private final List<TestUser> deletingUsers;
  private final Progress progress = new Progress(System.err);
  private volatile boolean isHealed;

  private HistoryRun(
      Workspace workspace,
      Recorder recorder,
      WebhookListener webhooks,
      Settings settings,
      Path directory) {
    this.workspace = workspace;
    this.recorder = recorder;
    this.webhooks = webhooks;
    this.settings = settings;
    cloneDirectory = directory.resolve("clones");
    random = new SplittableRandom(settings.seed());
    deletingUsers =
        Stream.generate(() -> workspace.cluster().createUserAtPrimary("deleter"))
            .limit(settings.clientCount())
            .toList();
    workspace.cluster().awaitConvergence();
  }

  /**
   * Configures a cluster in which a short run also reaches snapshots and the exclusion of silent
   * nodes.
   */
  static TestCluster.Builder configureCluster() {
    return TestCluster.builder()
        .partitionable()
        .roundTripTime(Duration.ofMillis(190))
        // Slow enough that cuts often fall in the middle of a large pack.
        .bandwidth(20_000_000)
        .config("cluster.exclusionDelay", "3s")
        .config("cluster.raftLogRetentionBytes", 1 << 20);
  }

  /** Runs against {@code cluster}. Faults are injected only if it is a {@link TestCluster}. */
  static Report execute(ClusterClient cluster, Settings settings, Path outputDirectory)
      throws IOException {
    Workspace workspace =
        Workspace.create(
            cluster,
            settings.projectCount(),
            settings.hasShortRetention(),
            settings.faultKinds().contains(Fault.Kind.CHANGE_SUBSCRIPTION),
            outputDirectory);
    try (Recorder recorder = new Recorder(outputDirectory.resolve("history.jsonl"));
        WebhookListener webhooks = new WebhookListener(recorder)) {
      // An event is delivered only while its record is retained, and a fault can last longer.
      if (cluster instanceof TestCluster && !settings.hasShortRetention()) {
        webhooks.createHooks(workspace);
      }
      HistoryRun run = new HistoryRun(workspace, recorder, webhooks, settings, outputDirectory);
      run.recordHistory();
      if (settings.cutsFile().isPresent()) {
        run.recordCuts(settings.cutsFile().get());
      }
      return run.checkHistory();
    }
  }

  private void recordHistory() {
    try (RepeatingTasks clients = new RepeatingTasks(recorder)) {
      progress.printMessage("Starting the clients and the faults");
      startClients(clients);
      try (RepeatingTasks injectors = new RepeatingTasks(recorder)) {
        Set<Fault.Kind> expectedKinds = Set.of();
        if (workspace.cluster() instanceof TestCluster cluster) {
          startInjectors(injectors, cluster);
          expectedKinds = settings.faultKinds();
        }
        if (settings.faultKinds().contains(Fault.Kind.MOVE_PROJECT)) {
          for (int index = 0; index < workspace.cluster().sites().size(); index++) {
            injectors.startTask(new ProjectMover(createContext(index))::moveProject);
          }
        }
        if (workspace.changesSubscriptions()) {
          for (int index = 2; index < workspace.cluster().sites().size(); index++) {
            injectors.startTask(new SubscriptionChanger(createContext(index))::changeSubscription);
          }
        }
        while (!clients.isStopped() && !injectors.isStopped() && !isComplete(expectedKinds)) {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
        progress.printMessage("Waiting for the last faults to end");
      }
      isHealed = true;
      long healedNanos = recorder.getElapsedNanos();
      progress.printMessage("Waiting for every kind of request to succeed at every site");
      if (!Polling.waitUntil(
          ClusterClient.TIMEOUT,
          () -> clients.isStopped() || listUnservedActions(healedNanos).isEmpty())) {
        recorder.addViolation(
            Violation.of(
                Promise.RECOVERY,
                "Some requests kept failing after the last fault",
                listUnservedActions(healedNanos)));
      }
    }
  }

  private void startClients(RepeatingTasks tasks) {
    ReviewPool reviews = new ReviewPool();
    for (int index = 0; index < settings.clientCount(); index++) {
      ClientContext context = createContext(index);
      Path directory = cloneDirectory.resolve("client-" + index);
      Workload workload =
          new Workload(context, reviews, deletingUsers.get(index), directory, settings.thinkTime());
      tasks.startTask(() -> workload.runStep(isHealed));
    }
    for (int index = 0; index < settings.pushClientCount(); index++) {
      ClientContext context = createContext(index);
      BranchClient branches = new BranchClient(context);
      tasks.startTask(() -> {
        branches.pushSmallCommit();
        context.sleepAround(settings.thinkTime());
      });
    }
  }

  private ClientContext createContext(int clientIndex) {
    List<TestSite> sites = workspace.cluster().sites();
    return new ClientContext(
        workspace, recorder, sites.get(clientIndex % sites.size()), random.split());
  }

  private void startInjectors(RepeatingTasks tasks, TestCluster cluster) {
    startInjectors(tasks, cluster, FaultInjector.SITE_FAULTS, cluster.sites());
    startInjectors(tasks, cluster, FaultInjector.LINK_FAULTS, List.of(cluster.primary()));
  }

  private void startInjectors(
      RepeatingTasks tasks, TestCluster cluster, Set<Fault.Kind> kinds, List<TestSite> sites) {
    Set<Fault.Kind> selectedKinds = Sets.intersection(kinds, settings.faultKinds());
    if (selectedKinds.isEmpty()) {
      return;
    }
    FaultSchedule schedule = new FaultSchedule(selectedKinds, random.split(), tasks::isStopped);
    for (TestSite site : sites) {
      tasks.startTask(
          new FaultInjector(cluster, workspace, site, schedule, recorder, random.split())
              ::injectFault);
    }
  }

  private void recordCuts(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      List<Long> times =
          Splitter.on(CharMatcher.whitespace())
              .omitEmptyStrings()
              .splitToStream(line)
              .map(Instant::parse)
              .map(recorder::toElapsedNanos)
              .toList();
      if (!times.isEmpty()) {
        checkArgument(times.size() == 2, "Expected a start and an end time in %s: %s", file, line);
        recorder.addFault(new Fault(Fault.Kind.CUT_LINK, "link", times.get(0), times.get(1)));
      }
    }
  }

  private boolean isComplete(Set<Fault.Kind> expectedKinds) {
    return recorder.getElapsedNanos() >= settings.duration().toNanos()
        && recorder.getFaults().stream().map(Fault::kind).toList().containsAll(expectedKinds);
  }

  /** Returns each site and kind of action without a success after {@code startNanos}. */
  private List<String> listUnservedActions(long startNanos) {
    Set<String> served =
        recorder.getOperations().reversed().stream()
            .takeWhile(operation -> operation.endNanos() > startNanos)
            .filter(Operation::wasAcknowledged)
            .map(operation -> formatAction(operation.site(), operation.action().getClass()))
            .collect(toSet());
    return Stream.of(Action.class.getPermittedSubclasses())
        .filter(type -> settings.hasShortRetention() || type != Action.PurgeObject.class)
        .flatMap(type ->
            workspace.cluster().sites().stream().map(site -> formatAction(site.name(), type)))
        .filter(action -> !served.contains(action))
        .toList();
  }

  private static String formatAction(String site, Class<?> type) {
    return type.getSimpleName() + " at " + site;
  }

  private Report checkHistory() {
    ClusterClient cluster = workspace.cluster();
    List<ProjectState> finalStates = List.of();
    progress.printViolations("Violations while the clients ran", recorder.getViolations());
    progress.printMessage("Waiting for the backlog to drain");
    try {
      workspace.membership().listAllMembers().forEach(cluster::awaitReady);
      cluster.awaitConvergence();
      awaitAutoMerges();

      cluster.awaitConvergence();
    } catch (CommandException | AssertionError e) {
      recorder.addViolation(Violation.of(Promise.RECOVERY, "The backlog did not drain", e));
    }
    if (settings.hasShortRetention()) {
      try {
        ShortRetention.awaitPruning(createContext(0));
      } catch (CommandException | AssertionError e) {
        recorder.addViolation(Violation.of(Promise.RECOVERY, "Pruning did not run", e));
      }
    }
    verifyStreams();
    progress.printMessage("Reading the final state");
    try {
      finalStates = new FinalStateReader(workspace, recorder, cloneDirectory).readStates();
    } catch (CommandException | AssertionError e) {
      recorder.addViolation(Violation.of(Promise.RECOVERY, "No final state could be read", e));
    }
    History history = awaitDeliveries(finalStates);
    List<Violation> violations = new ArrayList<>(recorder.getViolations());
    if (!finalStates.isEmpty()) {
      violations.addAll(HistoryChecker.findViolations(history));
      progress.printMessage("Checked the history");
      progress.printViolations("Violations so far", violations);
      History surviving = SurvivingHistory.derive(history);
      violations.addAll(
          awaitCheck("leases", () -> new LeaseCheck(surviving, readLeaseTables(surviving))));
      violations.addAll(
          awaitCheck("deletions", () -> new DeletionCheck(surviving, readDeletionStates())));
      violations.addAll(
          TokenClient.findUndoneRevocations(history, workspace.membership().listAllMembers()));
    }
    if (cluster instanceof TestCluster ownCluster) {
      violations.addAll(NodeLogs.findDefects(ownCluster));
    }
    return new Report(history, violations);
  }

  @CanIgnoreReturnValue
  private List<Violation> awaitCheck(String name, Supplier<Check> check) {
    return progress.awaitCheck(name, ClusterClient.TIMEOUT, () -> check.get().findViolations());
  }

  private List<DeletionCheck.SiteState> readDeletionStates() {
    return workspace.cluster().sites().stream()
        .map(site -> DeletionClient.readSiteState(site, deletingUsers))
        .toList();
  }

  private List<LeaseTable> readLeaseTables(History history) {
    TestUser user = workspace.author();
    List<LeaseTable> tables = new ArrayList<>();
    for (ProjectState state : history.finalStates()) {
      for (TestSite site : workspace.cluster().sites()) {
        if (workspace.membership().getMembers(site).node(0).name().equals(state.node())) {
          String name = state.project().substring(user.login().length() + 1);
          tables.add(ApiReads.readLeaseTable(site, user, new TestProject(user.login(), name)));
        }
      }
    }
    return tables;
  }

  private void verifyStreams() {
    for (TestSite site : workspace.cluster().sites()) {
      ProcessResult result = site.runCli(workspace.cluster().admin(), "site", "verify");
      if (!result.isSuccessful()) {
        recorder.addViolation(
            Violation.of(
                Promise.P1,
                "A stream differs, is stopped or is stalled",
                site.name(),
                result.output()));
      }
    }
  }

  private void awaitAutoMerges() {
    if (!workspace.awaitAutoMerges()) {
      recorder.addViolation(Violation.of(Promise.RECOVERY, "A ready review was not merged"));
    }
  }

  /**
   * Returns the history once the hooks have caught up with {@code finalStates}, or at a timeout.
   */
  private History awaitDeliveries(List<ProjectState> finalStates) {
    Supplier<History> readHistory =
        () ->
            new History(
                workspace.cluster().primary().name(),
                recorder.getOperations(),
                recorder.getFaults(),
                webhooks.getHooks(),
                recorder.getDeliveries(),
                finalStates);
    awaitCheck("webhooks", () -> new WebhookCheck(SurvivingHistory.derive(readHistory.get())));
    return readHistory.get();
  }
}
