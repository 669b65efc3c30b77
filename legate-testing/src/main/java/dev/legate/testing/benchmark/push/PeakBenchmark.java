package dev.legate.testing.benchmark.push;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.io.Closer;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.CoreSet;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs ten times the customer's load on its number of projects. */
@Command(
    name = "peak",
    description =
        "Times stock Git pushes at the replica while both sites take pushes, five fetches and a comment for each push; then memory and a node's restart.")
public final class PeakBenchmark implements Callable<Integer> {
  private static final int FETCHES_PER_PUSH = 5;
  private static final int REVIEW_COUNT = 100;
  private static final int DEVELOPER_COUNT = 16;
  private static final int FIRST_DEVELOPER_PROJECT = 21;
  private static final String SMALL_STOCK_PUSH = "stock push, small";
  private static final String REPLICA_PUSH = "replica push";

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--projects", description = "At least 100.")
  private int projectCount = 14_000;

  @Option(names = "--monorepo-files", description = "Files of the largest project.")
  private int monorepoFileCount = 50_000;

  @Option(names = "--rate", description = "Background pushes a second at each site.")
  private int pushRate = 70;

  @Option(names = "--duration", defaultValue = "60s", description = "Time of each phase.")
  private Duration duration = Duration.ZERO;

  @Option(names = "--phases", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Disturbances.Kind> phases = List.of(Disturbances.Kind.values());

  @Option(names = "--rounds", description = "Repetitions of the phases, after one untimed phase.")
  private int roundCount = 1;

  @Option(names = "--stock-rate", description = "Pushes a second with stock Git.")
  private int stockPushRate = 10;

  @Option(names = "--large-push-mebibytes", description = "Size of the push in LARGE_PUSH.")
  private int largePushMebibytes = 1024;

  @Option(names = "--skip-restart", description = "Does not time the restart of nodes.")
  private boolean skipsRestart;

  private final Table<String, Disturbances.Kind, Latencies> totals = TreeBasedTable.create();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    options.confineClients();
    try (Closer closer = Closer.create()) {
      FutureTask<WorkingCopy> largeHistory =
          new FutureTask<>(() ->
              WorkingCopy.generateLarge(
                  options.createDirectory("client"),
                  phases.contains(Disturbances.Kind.LARGE_PUSH) ? largePushMebibytes : 0));
      Thread.ofPlatform().start(largeHistory);
      LegateServer server = closer.register(new LegateServer(options));
      Dataset replica = server.createDataset("project", projectCount, monorepoFileCount);
      Dataset primary = replica.addSite(server.cluster().primary().name(), server::toPrimary);
      List<Developer> developers =
          Parallel.map(
              DEVELOPER_COUNT, index -> createDeveloper(replica, FIRST_DEVELOPER_PROJECT + index));
      developers.forEach(developer -> closer.register(developer.workingCopy()));
      List<SiteLoad> loads =
          List.of(new SiteLoad("replica", replica), new SiteLoad("primary", primary));
      options.warmUp(ServerKind.LEGATE, server);
      warmUpFetches(replica);
      Disturbances disturbances =
          closer.register(new Disturbances(server, replica, largeHistory.get()));
      var _ = runLoad(loads, developers);
      for (int round = 0; round < roundCount; round++) {
        for (Disturbances.Kind kind : phases) {
          server.cluster().awaitConvergence();
          System.out.println("Disturbance: " + kind);
          CompletableFuture<Latencies> disturbance = disturbances.start(kind, duration);
          measureUsage(server, () -> recordResults(kind, runLoad(loads, developers)));
          printResult("disturbance", disturbance.join());
        }
      }
      printTotals();
      server.verify(replica);
      server.verify(primary);
      if (!skipsRestart) {
        server.measureRestarts();
      }
    }
    return 0;
  }

  /** Lets the nodes compile the fetch path, which the pushes of the common warm-up do not run. */
  private void warmUpFetches(Dataset dataset) {
    long endNanos = System.nanoTime() + duration.toNanos();
    ClosedLoop.start(
            DEVELOPER_COUNT,
            () -> System.nanoTime() - endNanos < 0,
            () -> {
              SyntheticProject project = dataset.drawProject();
              project.pushCommit(0);
              for (int i = 0; i < FETCHES_PER_PUSH; i++) {
                project.fetchCommit();
              }
            })
        .join();
  }

  private Map<String, Latencies> runLoad(List<SiteLoad> loads, List<Developer> developers) {
    Map<String, CompletableFuture<Latencies>> background = new LinkedHashMap<>();
    loads.forEach(load -> load.start(background));
    Map<Integer, Latencies> stockPushesBySize = new ConcurrentSkipListMap<>();
    AtomicInteger pushCount = new AtomicInteger();
    OpenLoop.run(
        stockPushRate,
        duration,
        () -> {
          int binaryBytes = Dataset.drawBinaryBytes();
          developers
              .get(pushCount.getAndIncrement() % developers.size())
              .commitAndPush(
                  binaryBytes,
                  stockPushesBySize.computeIfAbsent(binaryBytes, _ -> new Latencies()));
        });
    Map<String, Latencies> results = new LinkedHashMap<>();
    stockPushesBySize.forEach((size, latencies) ->
        results.put(
            size == 0 ? SMALL_STOCK_PUSH : "stock push, " + size / 1000 + " KB", latencies));
    background.forEach((name, latencies) -> results.put(name, latencies.join()));
    return results;
  }

  private void recordResults(Disturbances.Kind kind, Map<String, Latencies> results) {
    results.forEach((name, latencies) -> {
      printResult(name, latencies);
      totals.row(name).computeIfAbsent(kind, _ -> new Latencies()).addAll(latencies);
    });
  }

  private void printTotals() {
    for (String name : List.of(SMALL_STOCK_PUSH, REPLICA_PUSH)) {
      System.out.println("All rounds: " + name);
      totals.row(name).forEach((kind, latencies) -> printResult(kind.name(), latencies));
    }
  }

  private Developer createDeveloper(Dataset dataset, int projectIndex) throws IOException {
    Remote remote = dataset.getProject(projectIndex).remote();
    return new Developer(
        remote,
        WorkingCopy.clone(
            options.createDirectory("client"), remote, dataset.getMainTip(projectIndex)));
  }

  private void measureUsage(LegateServer server, Runnable phase) throws IOException {
    CoreSet clientCores = options.getClientCores();
    Duration clientTimeBefore = clientCores.readBusyTime();
    ProcessUsage before = ProcessUsage.read(server.listProcesses());
    Stopwatch stopwatch = Stopwatch.createStarted();
    phase.run();
    double elapsedMillis = (double) stopwatch.elapsed().toMillis();
    Duration clientTime = clientCores.readBusyTime().minus(clientTimeBefore);
    Duration cpuTime = ProcessUsage.read(server.listProcesses()).cpuTime().minus(before.cpuTime());
    List<Long> residentMebibytes =
        server.cluster().sites().stream()
            .flatMap(site -> server.listProcesses(site).stream())
            .map(process -> ProcessUsage.read(List.of(process)).residentBytes() >> 20)
            .toList();
    System.out.printf(
        "  replica CPU %.1f cores; clients %.1f of %d cores; RSS of each node in MiB %s%n",
        cpuTime.toMillis() / elapsedMillis,
        clientTime.toMillis() / elapsedMillis,
        clientCores.count(),
        residentMebibytes);
  }

  private static void printResult(String name, Latencies latencies) {
    System.out.printf("  %-22s %s%n", name, latencies);
  }

  private record Developer(Remote remote, WorkingCopy workingCopy) {
    /** Counts the wait for this developer's previous push, but not the time to commit. */
    void commitAndPush(int binaryBytes, Latencies latencies) throws IOException {
      Stopwatch queued = Stopwatch.createStarted();
      synchronized (this) {
        long queuedNanos = queued.elapsed().toNanos();
        workingCopy.commit(binaryBytes);
        latencies.measureFrom(
            System.nanoTime() - queuedNanos,
            () -> workingCopy.push(remote, "refs/heads/" + GitServer.SITE + "/work"));
      }
    }
  }

  /** The background traffic of one site. */
  private final class SiteLoad {
    private final String name;
    private final Dataset dataset;
    private final List<Latencies.Operation> commenters;

    SiteLoad(String name, Dataset dataset) {
      this.name = name;
      this.dataset = dataset;
      commenters = Parallel.map(REVIEW_COUNT, index -> dataset.createCommenter(index, name));
    }

    void start(Map<String, CompletableFuture<Latencies>> results) {
      results.put(
          name + " push",
          OpenLoop.start(
              pushRate,
              duration,
              () -> dataset.drawProject().pushCommit(Dataset.drawBinaryBytes())));
      results.put(
          name + " fetch",
          OpenLoop.start(
              FETCHES_PER_PUSH * pushRate, duration, () -> dataset.drawProject().fetchCommit()));
      results.put(
          name + " comment",
          OpenLoop.start(
              pushRate,
              duration,
              () -> commenters.get(ThreadLocalRandom.current().nextInt(commenters.size())).run()));
    }
  }
}
