package dev.legate.testing.benchmark;

import static com.google.common.base.Preconditions.checkState;

import dev.legate.cli.local.Polling;
import dev.legate.testing.client.ProcessResult;
import java.time.Duration;

/** A range of processors to which processes are confined. */
public record CoreSet(int first, int count) {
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

  /** Returns the list in the syntax of taskset(1). */
  @Override
  public String toString() {
    return first + "-" + (first + count - 1);
  }
}
