package dev.legate.testing.history;

import com.google.common.base.Throwables;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Repeats tasks concurrently until it is closed or one of them fails. */
final class RepeatingTasks implements AutoCloseable {
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Recorder recorder;
  private volatile boolean isStopped;

  RepeatingTasks(Recorder recorder) {
    this.recorder = recorder;
  }

  void startTask(Runnable task) {
    executor.execute(() -> {
      try {
        while (!isStopped) {
          task.run();
        }
      } catch (RuntimeException | AssertionError e) {
        recorder.addViolation(
            Violation.of(
                Promise.RECOVERY, "The run was aborted", Throwables.getStackTraceAsString(e)));
        isStopped = true;
      }
    });
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Waits for the current iteration of each task. */
  @Override
  public void close() {
    isStopped = true;
    executor.close();
  }
}
