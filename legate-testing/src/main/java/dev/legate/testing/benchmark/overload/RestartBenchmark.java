package dev.legate.testing.benchmark.overload;

import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Kills the replica site, and starts it under peak load. */
@Command(
    name = "restart",
    description = "Times how soon after the start of a killed site its pushes are normal.")
public final class RestartBenchmark implements Runnable {
  private static final int MONOREPO_FILE_COUNT = 10_000;
  private static final Duration BASELINE_TIME = Duration.ofSeconds(10);
  private static final int INTERVAL_SECONDS = 3;

  /** An interval has too few stock pushes for a p99. */
  private static final double PERCENTILE = 90;

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--projects", description = "At least 60.")
  private int projectCount = 14_000;

  @Option(names = "--rate", description = "Pushes a second of the light client.")
  private double pushRate = 70;

  @Option(names = "--stock-rate", description = "Pushes a second with stock Git.")
  private double stockPushRate = 10;

  @Option(names = "--duration", defaultValue = "75s", description = "Time after each start.")
  private Duration duration = Duration.ZERO;

  @Option(names = "--warm-up-time", defaultValue = "30s", description = "Untimed closed loop.")
  private Duration warmUpTime = Duration.ZERO;

  @Option(names = "--restarts")
  private int restartCount = 1;

  @Override
  public void run() {
    options.confineClients();
    try (LegateServer server = new LegateServer(options)) {
      TestCluster cluster = server.cluster();
      AgentLoad agents =
          new AgentLoad(server, /* userCount= */ 0, projectCount, MONOREPO_FILE_COUNT);
      try (Developers developers = new Developers(options, agents.dataset())) {
        var _ = AgentLoad.measureCapacity(warmUpTime, agents::pushOrFetchCommit);
        cluster.awaitConvergence();
        Timeline baseline = new Timeline();
        baseline.startLoad(agents, developers, BASELINE_TIME).join();
        Latencies normal = new Latencies();
        baseline.stockPushes.values().forEach(normal::addAll);
        System.out.println("Stock push before: " + normal);
        for (int i = 0; i < restartCount; i++) {
          cluster.killSite(cluster.replica());
          Timeline timeline = new Timeline();
          cluster.replica().nodes().forEach(cluster::startNode);
          options.confineSites(cluster);
          CompletableFuture<Void> load = timeline.startLoad(agents, developers, duration);
          cluster.replica().nodes().forEach(cluster::awaitReady);
          double readySeconds = timeline.getElapsedSeconds();
          load.join();
          timeline.printIntervals();
          System.out.printf(
              "Ready after %.1f s, pushes normal after %d s%n",
              readySeconds, timeline.computeRecoverySeconds(2 * normal.getMillis(99)));
        }
      }
      server.verify(agents.dataset());
    }
  }

  /** Latencies by the interval in which their operation was due. */
  private final class Timeline {
    final NavigableMap<Integer, Latencies> stockPushes = new ConcurrentSkipListMap<>();
    private final NavigableMap<Integer, Latencies> lightPushes = new ConcurrentSkipListMap<>();
    private final NavigableMap<Integer, Latencies> fetches = new ConcurrentSkipListMap<>();
    private final long startNanos = System.nanoTime();

    CompletableFuture<Void> startLoad(AgentLoad agents, Developers developers, Duration time) {
      return CompletableFuture.allOf(
          developers.startPushes(stockPushRate, time, () -> getCurrent(stockPushes)),
          OpenLoop.start(pushRate, time, () -> getCurrent(lightPushes).measure(agents::pushCommit)),
          OpenLoop.start(
              AgentLoad.FETCHES_PER_PUSH * pushRate,
              time,
              () -> getCurrent(fetches).measure(agents::fetchCommit)));
    }

    double getElapsedSeconds() {
      return (System.nanoTime() - startNanos) / 1e9;
    }

    /** Returns the end of the last interval with a failed push, or with slow ones. */
    int computeRecoverySeconds(double limitMillis) {
      return Stream.of(stockPushes, lightPushes)
          .flatMap(intervals -> intervals.entrySet().stream())
          .filter(interval ->
              interval.getValue().getFailureCount() > 0
                  || interval.getValue().getMillis(PERCENTILE) > limitMillis)
          .mapToInt(interval -> (interval.getKey() + 1) * INTERVAL_SECONDS)
          .max()
          .orElse(0);
    }

    void printIntervals() {
      System.out.printf(
          "p%.0f in ms and (failures) of each %d s:%n  stock push %s%n  light push %s%n  fetch %s%n",
          PERCENTILE,
          INTERVAL_SECONDS,
          formatIntervals(stockPushes),
          formatIntervals(lightPushes),
          formatIntervals(fetches));
    }

    private Latencies getCurrent(NavigableMap<Integer, Latencies> intervals) {
      return intervals.computeIfAbsent(
          (int) getElapsedSeconds() / INTERVAL_SECONDS, _ -> new Latencies());
    }

    private static String formatIntervals(NavigableMap<Integer, Latencies> intervals) {
      return intervals.values().stream()
          .map(latencies ->
              "%.0f".formatted(latencies.getMillis(PERCENTILE)).replace("Infinity", "")
                  + (latencies.getFailureCount() == 0
                      ? ""
                      : "(" + latencies.getFailureCount() + ")"))
          .collect(Collectors.joining(" "));
    }
  }
}
