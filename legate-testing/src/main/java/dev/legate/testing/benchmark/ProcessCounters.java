package dev.legate.testing.benchmark;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The allocation of a set of JVMs, and the kernel's counters for them; see proc(5). */
public record ProcessCounters(Map<Counter, Double> values) {
  /** What is counted. */
  public enum Counter {
    CPU_MILLIS,
    COMPILER_MILLIS,
    CONTEXT_SWITCHES,
    READ_AND_WRITE_CALLS,
    ALLOCATED_BYTES,
    LOG_ENTRIES
  }

  private static final Pattern SCHEDULER_STATISTICS = Pattern.compile("(\\d+) \\d+ (\\d+)");
  private static final Pattern CALL_COUNT = Pattern.compile("sysc[rw]: (\\d+)");

  /** Updates {@code valuesByThread}, which keeps the counters of the threads that have exited. */
  public static ProcessCounters read(
      List<ProcessHandle> processes,
      Map<Counter, Double> metricValues,
      Map<Path, Map<Counter, Double>> valuesByThread)
      throws IOException {
    Map<Counter, Double> values = new EnumMap<>(Counter.class);
    values.putAll(metricValues);
    values.put(Counter.CPU_MILLIS, (double) ProcessUsage.read(processes).cpuTime().toMillis());
    for (ProcessHandle process : processes) {
      Path directory = Path.of("/proc", Long.toString(process.pid()));
      Matcher calls = CALL_COUNT.matcher(Files.readString(directory.resolve("io")));
      while (calls.find()) {
        values.merge(Counter.READ_AND_WRITE_CALLS, Double.valueOf(calls.group(1)), Double::sum);
      }
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(directory.resolve("task"))) {
        threads.forEach(thread -> readThreadCounters(thread, valuesByThread));
      }
    }
    for (Map<Counter, Double> threadValues : valuesByThread.values()) {
      threadValues.forEach((counter, value) -> values.merge(counter, value, Double::sum));
    }
    return new ProcessCounters(values);
  }

  public double get(Counter counter) {
    return values.getOrDefault(counter, 0.0);
  }

  public ProcessCounters minus(ProcessCounters other) {
    return new ProcessCounters(Maps.toMap(values.keySet(), key -> get(key) - other.get(key)));
  }

  public ProcessCounters multipliedBy(double factor) {
    return new ProcessCounters(Maps.toMap(values.keySet(), key -> get(key) * factor));
  }

  /** Leaves out the compiler, which works for many minutes after a JVM's start. */
  public double getSteadyCpuMillis() {
    return get(Counter.CPU_MILLIS) - get(Counter.COMPILER_MILLIS);
  }

  @Override
  public String toString() {
    return "cpu=%.2f ms compiler=%.2f ms switches=%.0f reads+writes=%.0f allocated=%.0f KB entries=%.2f"
        .formatted(
            getSteadyCpuMillis(),
            get(Counter.COMPILER_MILLIS),
            get(Counter.CONTEXT_SWITCHES),
            get(Counter.READ_AND_WRITE_CALLS),
            get(Counter.ALLOCATED_BYTES) / 1000,
            get(Counter.LOG_ENTRIES));
  }

  private static void readThreadCounters(
      Path thread, Map<Path, Map<Counter, Double>> valuesByThread) {
    try {
      Matcher fields = SCHEDULER_STATISTICS.matcher(Files.readString(thread.resolve("schedstat")));
      if (fields.find()) {
        boolean isCompiler = Files.readString(thread.resolve("comm")).contains("CompilerThre");
        valuesByThread.put(
            thread,
            Map.of(
                Counter.CONTEXT_SWITCHES,
                Double.valueOf(fields.group(2)),
                Counter.COMPILER_MILLIS,
                isCompiler ? Double.parseDouble(fields.group(1)) / 1e6 : 0));
      }
    } catch (IOException e) {
      // The thread has just exited.
    }
  }
}
