package dev.legate.storage;

import com.google.common.util.concurrent.RateLimiter;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jgit.lib.EmptyProgressMonitor;
import org.eclipse.jgit.lib.ProgressMonitor;

/** The disk bandwidth and processor time that all of a node's maintenance threads share. */
final class MaintenanceBudget {
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(5).toNanos();

  private final DiskPacer pacer;
  private final RateLimiter cpuMicros;

  MaintenanceBudget(StorageConfig config, DiskPacer pacer) {
    this.pacer = pacer;
    cpuMicros = RateLimiter.create(config.maintenanceProcessors() * 1e6);
  }

  /** Returns a stream that waits for the budget, and fails if its thread is interrupted. */
  OutputStream throttle(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("Maintenance is stopping");
        }
        pacer.acquireForMaintenance(length);
        out.write(source, offset, length);
      }
    };
  }

  /** Returns a monitor that pauses the calling platform thread when it exceeds the budget. */
  ProgressMonitor newThrottlingMonitor() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return new EmptyProgressMonitor() {
      private long sliceStartNanos = System.nanoTime();
      private long chargedCpuNanos = threads.getCurrentThreadCpuTime();

      @Override
      public void update(int completed) {
        if (System.nanoTime() - sliceStartNanos < TIME_SLICE_NANOS) {
          return;
        }
        long cpuNanos = threads.getCurrentThreadCpuTime();
        int usedMicros = Math.clamp((cpuNanos - chargedCpuNanos) / 1000, 1, Integer.MAX_VALUE);
        // RateLimiter's own wait ignores interrupts, and would delay a stopping node.
        while (!isCancelled() && !cpuMicros.tryAcquire(usedMicros)) {
          LockSupport.parkNanos(TIME_SLICE_NANOS);
        }
        chargedCpuNanos = cpuNanos;
        sliceStartNanos = System.nanoTime();
      }

      @Override
      public boolean isCancelled() {
        return Thread.currentThread().isInterrupted();
      }
    };
  }
}
