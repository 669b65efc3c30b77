package dev.legate.testing.benchmark.fault;

import com.google.common.base.Splitter;
import dev.legate.testing.benchmark.Latencies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Summarizes the samples of {@link FaultLoadBenchmark} for each fault. */
@Command(
    name = "fault-report",
    description = "Prints the failures and latencies of fault-load during each fault.")
public final class FaultReport implements Callable<Integer> {
  /** The time that a site has to react to a fault before its percentiles count. */
  private static final Duration REACTION_TIME = Duration.ofSeconds(5);

  @Parameters(index = "0", paramLabel = "SAMPLES", description = "The output of fault-load.")
  private Path sampleFile = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "FAULTS",
      description = "For each fault, a line with its ISO 8601 start and end, and its name.")
  private Path faultFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    List<Fault> faults = Files.readAllLines(faultFile).stream().map(Fault::parseLine).toList();
    try (Stream<String> lines = Files.lines(sampleFile)) {
      lines
          .map(Sample::parseLine)
          .forEach(sample -> faults.forEach(fault -> fault.addIfOverlapping(sample)));
    }
    System.out.println(
        "fault                operation                    count  failed   p50 ms   p99 ms  slowest success, ms");
    faults.forEach(Fault::printRows);
    return 0;
  }

  private record Fault(Instant start, Instant end, String name, Map<String, Row> rowsByOperation) {
    static Fault parseLine(String line) {
      List<String> fields = Splitter.on(' ').limit(3).splitToList(line);
      return new Fault(
          Instant.parse(fields.get(0)),
          Instant.parse(fields.get(1)),
          fields.get(2),
          new TreeMap<>());
    }

    void addIfOverlapping(Sample sample) {
      if (sample.getEnd().isAfter(start) && sample.start().isBefore(end)) {
        rowsByOperation
            .computeIfAbsent(sample.operation(), _ -> new Row())
            .addSample(sample, sample.start().isAfter(start.plus(REACTION_TIME)));
      }
    }

    void printRows() {
      rowsByOperation.forEach((operation, row) ->
          System.out.printf(
              "%-20s %-26s %7d %7d %8.1f %8.1f %8.0f%n",
              name,
              operation,
              row.successes.getCount() + row.failureCount,
              row.failureCount,
              row.afterReaction.getMillis(50),
              row.afterReaction.getMillis(99),
              row.successes.getMillis(100)));
    }
  }

  private static final class Row {
    final Latencies successes = new Latencies();
    final Latencies afterReaction = new Latencies();
    int failureCount;

    void addSample(Sample sample, boolean isAfterReaction) {
      if (sample.failure().isEmpty()) {
        successes.recordLatency(sample.latency());
        if (isAfterReaction) {
          afterReaction.recordLatency(sample.latency());
        }
      } else {
        failureCount++;
        if (isAfterReaction) {
          afterReaction.recordFailure(sample.failure());
        }
      }
    }
  }
}
