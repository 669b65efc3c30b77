package dev.legate.testing.benchmark.push;

import com.google.common.math.Quantiles;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.ProcessCounters;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.cluster.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Compares builds that run at the same time and take turns in short slices, so that a change in the
 * machine's speed affects all of them equally.
 */
@Command(
    name = "compare",
    description =
        "Measures the CPU time of a push, a fetch and an idle node in several builds at once.")
public final class ComparisonBenchmark implements Callable<Integer> {
  private static final int SLICES_PER_ROUND = 5;
  private static final int MONOREPO_FILE_COUNT = 5000;
  private static final Duration IDLE_DURATION = Duration.ofSeconds(10);

  private record Build(
      String name,
      LegateServer server,
      Dataset dataset,
      Map<Path, Map<ProcessCounters.Counter, Double>> countersByThread) {
    ProcessCounters readCounters() throws IOException {
      List<ProcessHandle> processes = new ArrayList<>(server.listProcesses());
      processes.addAll(server.listProcesses(server.cluster().primary()));
      double allocatedBytes =
          server.cluster().nodes().stream().mapToDouble(this::readAllocatedBytes).sum();
      double entryCount = server.cluster().nodes().stream().mapToDouble(this::readEntryCount).sum();
      return ProcessCounters.read(
          processes,
          Map.of(
              ProcessCounters.Counter.ALLOCATED_BYTES, allocatedBytes,
              ProcessCounters.Counter.LOG_ENTRIES, entryCount),
          countersByThread);
    }

    private double readEntryCount(TestNode node) {
      return server
          .cluster()
          .sumSamples(node, line -> line.startsWith("legate_cluster_batch_commands_count"));
    }

    /** The counter advances only at a collection, by what that found in the young generation. */
    private double readAllocatedBytes(TestNode node) {
      return server
          .cluster()
          .sumSamples(
              node,
              line ->
                  line.startsWith("jvm_gc_memory_allocated_bytes_total")
                      || (line.startsWith("jvm_memory_used_bytes") && line.contains("Eden")));
    }
  }

  /** {@code usage} spans a whole round, so it includes the work that the build deferred. */
  private record Sample(Latencies latencies, ProcessCounters usage, double idleSeconds) {
    ProcessCounters computeCost(ProcessCounters idleUsagePerSecond) {
      return usage
          .minus(idleUsagePerSecond.multipliedBy(idleSeconds))
          .multipliedBy(1.0 / latencies.getCount());
    }
  }

  @Mixin private final ServerOptions options = new ServerOptions();

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "For each build, a file with one JVM option on each line, such as --class-path=JARS.")
  private List<Path> argumentFiles = List.of();

  @Option(names = "--push-rate", description = "Pushes a second.")
  private int pushRate = 100;

  @Option(
      names = "--clients",
      description = "Saturates each build with this many pushing clients, instead of --push-rate.")
  private int clientCount;

  @Option(names = "--fetch-rate", description = "Fetches a second, or 0 for none.")
  private int fetchRate = 350;

  @Option(names = "--slice", defaultValue = "2s", description = "Length of one build's turn.")
  private Duration sliceDuration = Duration.ZERO;

  @Option(names = "--rounds", description = "Rounds of five slices for each build.")
  private int roundCount = 5;

  @Option(names = "--projects", description = "Projects, with Zipf-distributed traffic.")
  private int projectCount = 200;

  private final List<Build> builds = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      for (Path file : argumentFiles) {
        LegateServer server = new LegateServer(options, readArguments(file));
        Dataset dataset = server.createDataset("project", projectCount, MONOREPO_FILE_COUNT);
        builds.add(new Build(String.valueOf(file.getFileName()), server, dataset, new HashMap<>()));
      }
      options.confineClients();
      builds.forEach(build -> options.warmUp(ServerKind.LEGATE, build.server()));
      List<List<Sample>> pushes = runRounds("push", this::runPushSlice);
      List<List<Sample>> fetches =
          fetchRate == 0 ? List.of() : runRounds("fetch", this::runFetchSlice);
      List<ProcessCounters> idleUsage = measureIdleUsage();
      printCosts("push", pushes, idleUsage);
      printCosts("fetch", fetches, idleUsage);
      builds.forEach(build -> build.server().verify(build.dataset()));
      System.out.println("All refs verified");
    } finally {
      builds.forEach(build -> build.server().close());
    }
    return 0;
  }

  private static String[] readArguments(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith("-"))
        .toArray(String[]::new);
  }

  private Latencies runPushSlice(Dataset dataset) {
    Latencies.Operation push = () -> dataset.drawProject().pushCommit(0);
    if (clientCount == 0) {
      return OpenLoop.run(pushRate, sliceDuration, push);
    }
    Deadline deadline = Deadline.after(sliceDuration);
    return ClosedLoop.start(clientCount, () -> !deadline.isExpired(), push).join();
  }

  private Latencies runFetchSlice(Dataset dataset) {
    return OpenLoop.run(fetchRate, sliceDuration, () -> dataset.drawProject().fetchCommit());
  }

  /** Returns a sample of each build for each round, after an untimed round. */
  private List<List<Sample>> runRounds(String label, Function<Dataset, Latencies> runSlice)
      throws IOException {
    builds.forEach(build -> build.server().cluster().awaitConvergence());
    List<List<Sample>> rounds = new ArrayList<>();
    for (int round = 0; round <= roundCount; round++) {
      System.err.printf("Starting %s round %d%n", label, round);
      rounds.add(runRound(runSlice));
    }
    return rounds.subList(1, rounds.size());
  }

  private List<Sample> runRound(Function<Dataset, Latencies> runSlice) throws IOException {
    List<Latencies> latencies = builds.stream().map(_ -> new Latencies()).toList();
    List<ProcessCounters> before = readCounters();
    long startNanos = System.nanoTime();
    for (int slice = 0; slice < SLICES_PER_ROUND * builds.size(); slice++) {
      int index = slice % builds.size();
      latencies.get(index).addAll(runSlice.apply(builds.get(index).dataset()));
    }
    long idleNanos = System.nanoTime() - startNanos - SLICES_PER_ROUND * sliceDuration.toNanos();
    List<ProcessCounters> after = readCounters();
    List<Sample> samples = new ArrayList<>();
    for (int i = 0; i < builds.size(); i++) {
      samples.add(new Sample(latencies.get(i), after.get(i).minus(before.get(i)), idleNanos / 1e9));
    }
    return samples;
  }

  /** Returns what all nodes of each build use in a second without requests. */
  private List<ProcessCounters> measureIdleUsage() throws IOException, InterruptedException {
    builds.forEach(build -> build.server().finishMaintenance());
    System.err.println("Starting the idle period");
    List<ProcessCounters> before = readCounters();
    Thread.sleep(IDLE_DURATION);
    List<ProcessCounters> usage = readCounters();
    for (int i = 0; i < builds.size(); i++) {
      usage.set(i, usage.get(i).minus(before.get(i)).multipliedBy(1.0 / IDLE_DURATION.toSeconds()));
      Build build = builds.get(i);
      System.out.printf(
          "idle node, each second, %s: %s%n",
          build.name(), usage.get(i).multipliedBy(1.0 / build.server().cluster().nodes().size()));
    }
    return usage;
  }

  private void printCosts(
      String label, List<List<Sample>> rounds, List<ProcessCounters> idleUsage) {
    for (int i = 0; i < builds.size(); i++) {
      String name = builds.get(i).name();
      List<Double> ratios = new ArrayList<>();
      for (List<Sample> round : rounds) {
        ProcessCounters cost = round.get(i).computeCost(idleUsage.get(i));
        ProcessCounters firstCost = round.getFirst().computeCost(idleUsage.getFirst());
        ratios.add(cost.getSteadyCpuMillis() / firstCost.getSteadyCpuMillis());
        System.out.printf("%s, %s: %s %s%n", label, name, cost, round.get(i).latencies());
      }
      if (i > 0 && !ratios.isEmpty()) {
        System.out.printf(
            "%s, %s: median CPU time is %.3f of the first build's%n",
            label, name, Quantiles.median().compute(ratios));
      }
    }
  }

  private List<ProcessCounters> readCounters() throws IOException {
    List<ProcessCounters> counters = new ArrayList<>();
    for (Build build : builds) {
      counters.add(build.readCounters());
    }
    return counters;
  }
}
