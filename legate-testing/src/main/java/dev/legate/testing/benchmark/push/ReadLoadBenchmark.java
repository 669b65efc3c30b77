package dev.legate.testing.benchmark.push;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.overload.Developers;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.BusyProject;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares the latency of pushes at peak load with that under the reads of agents and their CI. */
@Command(
    name = "read-load",
    description =
        "Times pushes and reads at the replica: at peak load, under a site's worth of CI, and with one busy project.")
public final class ReadLoadBenchmark implements Callable<Integer> {
  private static final int AGENT_COUNT = 16;
  private static final int READER_COUNT = 8;
  private static final int PEAK_PUSH_RATE = 70;
  private static final int PEAK_READ_RATE = 350;
  private static final int WARM_UP_CLIENT_COUNT = 16;
  private static final int READS_PER_WARM_UP_PUSH = 4;

  private enum Phase {
    /** Zipf-distributed pushes and fetches at the rates of peak load. */
    PEAK,
    /** The same at the site's rates. A third of the busy project's reads are shallow clones. */
    SITE,
    /** Only the busy project. */
    PROJECT
  }

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--projects", description = "At least 60. The first is the busy project.")
  private int projectCount = 1000;

  @Option(
      names = "--files",
      description = "Files of the busy project, of about 1 KB each in a pack.")
  private int fileCount = 1000;

  @Option(names = "--branches", description = "Short-lived branches of the busy project.")
  private int branchCount = 3000;

  @Option(
      names = "--prefix",
      description =
          "Prefix of new branches. It moves to the replica, so they are provisional only with --set federation.leases.adaptiveCreationScopes=false.")
  private String prefix = "agent";

  @Option(names = "--merge-rate", description = "Updates of the busy project's main a second.")
  private double mergeRate = 10;

  @Option(names = "--site-rates", split = ",", description = "Pushes and reads a second in SITE.")
  private int[] siteRates = {200, 5000};

  @Option(names = "--project-rates", split = ",", description = "The same in PROJECT.")
  private int[] projectRates = {100, 1000};

  @Option(names = "--stock-rate", description = "Further pushes a second with stock Git.")
  private double stockPushRate = 25;

  @Option(names = "--phases", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Phase> phases = List.of(Phase.values());

  @Option(names = "--duration", description = "Time of each phase.")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--warm-up-time",
      description = "Untimed closed-loop load on the busy project and the others.")
  private Duration warmUpTime = Duration.ofSeconds(60);

  @Option(names = "--rounds", description = "Repetitions of the phases.")
  private int roundCount = 1;

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (LegateServer server = new LegateServer(options)) {
      Dataset replica = server.createDataset("project", projectCount, fileCount);
      BusyProject busy = createBusyProject(server, replica);
      try (Developers developers = new Developers(options, replica)) {
        warmUp(replica, busy);
        for (int round = 0; round < roundCount; round++) {
          for (Phase phase : phases) {
            server.cluster().awaitConvergence();
            Latencies stockPushes = new Latencies();
            var stockLoop = developers.startPushes(stockPushRate, duration, () -> stockPushes);
            runPhase(phase, server, replica, busy);
            stockLoop.join();
            System.out.printf("%s stock push %s%n", phase, stockPushes);
          }
        }
      }
      server.cluster().awaitConvergence();
      server.verify(replica);
      busy.verifyRefs(replica.getProject(0).remote());
      busy.verifyRefs(server.toPrimary(replica.getProject(0).remote()));
    }
    return 0;
  }

  private BusyProject createBusyProject(LegateServer server, Dataset dataset) throws IOException {
    TestCluster cluster = server.cluster();
    Remote remote = dataset.getProject(0).remote();
    String fullName = remote.chooseUrl().getPath().replace(".git", "");
    RestClient api = cluster.primary().api(cluster.admin());
    List<TestUser> users =
        Parallel.map(AGENT_COUNT + READER_COUNT, _ -> cluster.createUser("agent"));
    for (TestUser user : users) {
      api.put("/api/v3/repos" + fullName + "/collaborators/" + user.login(), Map.of());
    }
    // Creating a project this way waits until every node's catalog has the collaborators.
    cluster.createProject(cluster.admin());
    BusyProject busy =
        new BusyProject(
            dataset.getProject(0),
            dataset.getMainTip(0),
            server.toPrimary(remote),
            users.subList(0, AGENT_COUNT),
            users.subList(AGENT_COUNT, users.size()),
            prefix);
    busy.addBranches(cluster.replica().name(), branchCount);
    return busy;
  }

  private void warmUp(Dataset dataset, BusyProject busy) {
    long endNanos = System.nanoTime() + warmUpTime.toNanos();
    CompletableFuture<Latencies> merges = OpenLoop.start(mergeRate, warmUpTime, busy::advanceMain);
    CompletableFuture<Latencies> branches =
        OpenLoop.start(projectRates[0], warmUpTime, busy::pushBranch);
    ClosedLoop.start(
            WARM_UP_CLIENT_COUNT,
            () -> System.nanoTime() - endNanos < 0,
            () -> {
              dataset.drawProject().pushCommit(0);
              for (int index = 0; index < READS_PER_WARM_UP_PUSH; index++) {
                readAnyProject(dataset, busy);
              }
            })
        .join();
    CompletableFuture.allOf(merges, branches).join();
  }

  private void runPhase(Phase phase, LegateServer server, Dataset dataset, BusyProject busy) {
    List<ProcessHandle> nodes = server.listProcesses();
    List<Duration> cpuTimesBefore = readCpuTimes(nodes);
    Stopwatch stopwatch = Stopwatch.createStarted();
    CompletableFuture<Latencies> merges = OpenLoop.start(mergeRate, duration, busy::advanceMain);
    Map<String, CompletableFuture<Latencies>> loops = startLoad(phase, dataset, busy);
    loops.forEach((name, loop) -> System.out.printf("%s %s %s%n", phase, name, loop.join()));
    double elapsedMillis = (double) stopwatch.elapsed().toMillis();
    System.out.printf(
        "%s cores of each node: %s; failed merges: %d%n",
        phase,
        Streams.zip(
                cpuTimesBefore.stream(),
                readCpuTimes(nodes).stream(),
                (before, after) -> "%.2f".formatted(after.minus(before).toMillis() / elapsedMillis))
            .collect(Collectors.joining(" ")),
        merges.join().getFailureCount());
  }

  private Map<String, CompletableFuture<Latencies>> startLoad(
      Phase phase, Dataset dataset, BusyProject busy) {
    Latencies.Operation push = () -> dataset.drawProject().pushCommit(Dataset.drawBinaryBytes());
    return switch (phase) {
      case PEAK ->
          ImmutableMap.of(
              "push", OpenLoop.start(PEAK_PUSH_RATE, duration, push),
              "read",
                  OpenLoop.start(
                      PEAK_READ_RATE,
                      duration,
                      () -> dataset.drawProject().fetchOnNewConnection()));
      case SITE ->
          ImmutableMap.of(
              "push", OpenLoop.start(siteRates[0], duration, push),
              "read", OpenLoop.start(siteRates[1], duration, () -> readAnyProject(dataset, busy)));
      case PROJECT ->
          ImmutableMap.of(
              "push", OpenLoop.start(projectRates[0], duration, busy::pushBranch),
              "fetch", OpenLoop.start(projectRates[1] * 2.0 / 3, duration, busy::fetchCommit),
              "clone", OpenLoop.start(projectRates[1] / 3.0, duration, busy::cloneShallow));
    };
  }

  private static void readAnyProject(Dataset dataset, BusyProject busy) throws IOException {
    SyntheticProject project = dataset.drawProject();
    if (!project.equals(dataset.getProject(0))) {
      project.fetchOnNewConnection();
    } else if (ThreadLocalRandom.current().nextInt(3) == 0) {
      busy.cloneShallow();
    } else {
      busy.fetchCommit();
    }
  }

  private static List<Duration> readCpuTimes(List<ProcessHandle> nodes) {
    return nodes.stream().map(node -> ProcessUsage.read(List.of(node)).cpuTime()).toList();
  }
}
