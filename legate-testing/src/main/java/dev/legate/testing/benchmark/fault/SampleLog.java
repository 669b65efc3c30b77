package dev.legate.testing.benchmark.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.testing.benchmark.Latencies;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;

/** A thread-safe file of timed operations, which {@link FaultReport} reads. */
public final class SampleLog implements AutoCloseable {
  private final PrintStream output;

  public SampleLog(Path file) throws IOException {
    output = new PrintStream(file.toFile(), UTF_8);
  }

  public void recordSample(String name, Latencies.Operation action) {
    recordSample(name, Instant.now(), action);
  }

  /** Runs {@code action}, and records its failure or the time since {@code start}. */
  public void recordSample(String name, Instant start, Latencies.Operation action) {
    String failure = "";
    try {
      action.run();
    } catch (IOException | RuntimeException | AssertionError e) {
      failure = e.toString();
    }
    output.println(new Sample(name, start, start.until(Instant.now()), failure).formatLine());
  }

  @Override
  public void close() {
    output.close();
  }
}
