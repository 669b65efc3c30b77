package dev.legate.testing.benchmark;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What each kind of thread has used since this object's creation; see proc(5). It omits the threads
 * that have exited.
 */
public final class ThreadUsage {
  private static final Pattern COUNTERS = Pattern.compile("(?s)(\\d+) .*\nwrite_bytes: (\\d+)\n.*");

  private record Counters(String kind, double cpuSeconds, double writtenMegabytes) {}

  private final List<ProcessHandle> processes;
  private final Map<Path, Counters> initialCounters;

  public ThreadUsage(List<ProcessHandle> processes) {
    this.processes = processes;
    initialCounters = readCounters();
  }

  public String formatSummary() {
    Map<Path, Counters> counters = readCounters();
    return "CPU s: %s; written MB: %s"
        .formatted(
            formatLargest(counters, Counters::cpuSeconds, /* kindCount= */ 8),
            formatLargest(counters, Counters::writtenMegabytes, /* kindCount= */ 5));
  }

  private String formatLargest(
      Map<Path, Counters> counters, ToDoubleFunction<Counters> field, int kindCount) {
    Map<String, Double> totalsByKind = new HashMap<>();
    counters.forEach((thread, current) -> {
      Counters initial = initialCounters.getOrDefault(thread, new Counters("", 0, 0));
      totalsByKind.merge(
          current.kind(), field.applyAsDouble(current) - field.applyAsDouble(initial), Double::sum);
    });
    return totalsByKind.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(kindCount)
        .map(entry -> "%s %.0f".formatted(entry.getKey(), entry.getValue()))
        .collect(joining(", "));
  }

  private Map<Path, Counters> readCounters() {
    Map<Path, Counters> counters = new HashMap<>();
    for (ProcessHandle process : processes) {
      try (DirectoryStream<Path> threads =
          Files.newDirectoryStream(Path.of("/proc/%d/task".formatted(process.pid())))) {
        threads.forEach(thread -> addThread(thread, counters));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return counters;
  }

  private static void addThread(Path thread, Map<Path, Counters> counters) {
    try {
      Matcher fields =
          COUNTERS.matcher(
              Files.readString(thread.resolve("schedstat"))
                  + Files.readString(thread.resolve("io")));
      if (fields.matches()) {
        counters.put(
            thread,
            new Counters(
                Files.readString(thread.resolve("comm")).strip().replaceAll("[-#]+[\\d-]*$", ""),
                Long.parseLong(fields.group(1)) / 1e9,
                Long.parseLong(fields.group(2)) / 1e6));
      }
    } catch (IOException e) {
      // The thread has just exited.
    }
  }
}
