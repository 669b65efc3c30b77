package dev.legate.testing.benchmark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import dev.legate.cli.local.Polling;
import dev.legate.testing.client.ProcessResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A range of processors to which processes are confined. */
public record CoreSet(int first, int count) {
  /** Returns the lowest processor that this process may use, which taskset(1) can raise. */
  public static int readFirstAllowedCore() {
    try {
      Matcher matcher =
          Pattern.compile("Cpus_allowed_list:\\s*(\\d+)")
              .matcher(Files.readString(Path.of("/proc/self/status")));
      return matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
    } catch (IOException e) {
      throw new UncheckedIOException("Benchmarks need Linux's /proc", e);
    }
  }

  /** Confines all present and future threads and children of {@code process}. */
  public void confine(ProcessHandle process) {
    ProcessBuilder taskset =
        new ProcessBuilder(
            "taskset",
            "--all-tasks",
            "--cpu-list",
            "--pid",
            toString(),
            Long.toString(process.pid()));
    // taskset gives up when one of the threads exits meanwhile.
    checkState(
        Polling.waitUntil(
            Duration.ofSeconds(10),
            () -> ProcessResult.run(taskset, Duration.ofSeconds(10)).isSuccessful()),
        "%s failed",
        taskset.command());
  }

  /** Returns how long these processors have run any process since the machine started. */
  public Duration readBusyTime() throws IOException {
    long ticks = 0;
    for (String line :
        Files.readAllLines(Path.of("/proc/stat")).subList(1 + first, 1 + first + count)) {
      // The user, nice and system columns; see proc_stat(5).
      ticks +=
          Splitter.on(' ').splitToStream(line).skip(1).limit(3).mapToLong(Long::parseLong).sum();
    }
    return Duration.ofMillis(10 * ticks);
  }

  /** Returns the list in the syntax of taskset(1). */
  @Override
  public String toString() {
    return first + "-" + (first + count - 1);
  }
}
