package dev.legate.testing.benchmark.push;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Finds the load that each server sustains on the same processors. */
@Command(
    name = "throughput",
    description =
        "Offers open-loop small pushes at rising rates to each server in turn, and reports the highest with a p99 of at most 100 ms.")
public final class ThroughputBenchmark implements Callable<Integer> {
  private static final Duration P99_LIMIT = Duration.ofMillis(100);
  private static final int SUSTAIN_INTERVAL_COUNT = 20;
  private static final double SATURATED_P99_MILLIS = 2000;
  private static final int MONOREPO_FILE_COUNT = 5000;

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(
      names = "--servers",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}; repeat names to alternate runs.")
  private List<ServerKind> kinds =
      List.of(ServerKind.LEGATE, ServerKind.JGIT, ServerKind.HTTP_BACKEND, ServerKind.GITEA);

  @Option(names = "--rates", split = ",", description = "Pushes a second.")
  private List<Integer> rates =
      List.of(5, 20, 50, 100, 200, 400, 700, 1000, 1500, 2000, 3000, 4000, 6000);

  @Option(names = "--duration", defaultValue = "20s", description = "Time at each rate.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--sustain",
      defaultValue = "0s",
      description =
          "Then holds one rate for this time, and starts again a fifth lower whenever the p99 is missed.")
  private Duration sustainDuration = Duration.ZERO;

  @Option(
      names = "--sustain-rate",
      description = "The first rate to hold, instead of the highest that passed.")
  private @Nullable Integer firstSustainRate;

  @Option(names = "--projects", description = "Projects, with Zipf-distributed traffic.")
  private int projectCount = 200;

  @Option(names = "--plot", description = "SVG file for the plot of latency against load.")
  private @Nullable Path plotFile;

  private final LoadPlot plot = new LoadPlot();

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    for (ServerKind kind : kinds) {
      try (GitServer server = kind.start(options)) {
        Dataset dataset = server.createDataset("project", projectCount, MONOREPO_FILE_COUNT);
        options.warmUp(kind, server);
        int burstRate = findBurstRate(kind, server, dataset);
        System.out.printf("%s reached %d pushes/s%n", kind, burstRate);
        if (sustainDuration.isPositive()) {
          int rate = requireNonNullElse(firstSustainRate, burstRate);
          while (rate > 0 && !sustainRate(kind, server, dataset, rate)) {
            rate = rate * 4 / 5;
          }
        }
        Stopwatch verification = Stopwatch.createStarted();
        server.verify(dataset);
        System.out.printf("%s: all refs verified within %s%n", kind, verification);
      }
    }
    if (plotFile != null) {
      Files.writeString(plotFile, plot.toSvg());
    }
    return 0;
  }

  private int findBurstRate(ServerKind kind, GitServer server, Dataset dataset) throws IOException {
    int burstRate = 0;
    for (int rate : rates) {
      double p99Millis = measureRate(kind, server, dataset, rate, duration).getMillis(99);
      plot.add(kind.toString(), rate, p99Millis);
      if (p99Millis <= P99_LIMIT.toMillis()) {
        burstRate = Math.max(burstRate, rate);
      } else if (p99Millis > SATURATED_P99_MILLIS) {
        break;
      }
    }
    return burstRate;
  }

  /** Returns false as soon as more than 1% of the planned pushes have exceeded the limit. */
  private boolean sustainRate(ServerKind kind, GitServer server, Dataset dataset, int rate)
      throws IOException {
    // This also drains the backlog of the previous rate.
    server.verify(dataset);
    Latencies total = new Latencies();
    for (int i = 0; i < SUSTAIN_INTERVAL_COUNT; i++) {
      total.addAll(
          measureRate(
              kind, server, dataset, rate, sustainDuration.dividedBy(SUSTAIN_INTERVAL_COUNT)));
      if (total.countSlowerThan(P99_LIMIT) > rate * sustainDuration.toSeconds() / 100) {
        System.out.printf("%s did not sustain %d/s: %s%n", kind, rate, total);
        return false;
      }
    }
    System.out.printf("%s sustained %d/s: %s%n", kind, rate, total);
    return true;
  }

  private Latencies measureRate(
      ServerKind kind, GitServer server, Dataset dataset, int rate, Duration interval)
      throws IOException {
    Duration busyTimeBefore = options.readServerBusyTime();
    Latencies latencies = OpenLoop.run(rate, interval, () -> dataset.drawProject().pushCommit(0));
    double busyMillis = (double) options.readServerBusyTime().minus(busyTimeBefore).toMillis();
    System.out.printf(
        "%s %d/s: %s cpu=%.2f ms/push rss=%d MiB%n",
        kind,
        rate,
        latencies,
        busyMillis / latencies.getCount(),
        ProcessUsage.read(server.listProcesses()).residentBytes() >> 20);
    return latencies;
  }
}
