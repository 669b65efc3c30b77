package dev.legate.storage;

import com.google.common.util.concurrent.RateLimiter;
import dev.legate.storage.db.Database;
import dev.legate.storage.scheduler.BackgroundWork;
import dev.legate.storage.scheduler.PeriodicTask;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the database's flushes and compactions, repacking and scrubbing, so that they build no
 * queue in a slow disk. Each acknowledgement waits for a sync, and a sync waits behind that queue.
 * The pacer times a small synced write of its own while such work runs.
 */
final class DiskPacer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(DiskPacer.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /** A probe that is this much slower than the fastest one has waited in a queue. */
  private static final long MAX_QUEUEING_NANOS = Duration.ofMillis(40).toNanos();

  private static final long MIN_BYTES_PER_SECOND = 8 << 20;
  private static final long MAX_BYTES_PER_SECOND = 2L << 30;

  /** A flush at the disk's full rate would delay users' syncs before any probe could notice it. */
  private static final long MAX_DATABASE_BYTES_PER_SECOND_WITH_USERS = 24 << 20;

  private static final double DECREASE_FACTOR = 0.7;
  private static final double GROWTH_FACTOR = 1.01;

  /** Maintenance can wait, and the database cannot. */
  private static final double MAINTENANCE_FRACTION = 0.5;

  private final Database database;
  private final BackgroundWork background;
  private final long maxMaintenanceBytesPerSecond;
  private final RateLimiter maintenanceLimiter;
  private final LongAdder maintenanceBytes = new LongAdder();
  private final Path probeFile;
  private final PeriodicTask task;
  private double bytesPerSecond = MAX_BYTES_PER_SECOND;
  private long fastestProbeNanos = Long.MAX_VALUE;
  private long pacedBytes;
  private long sampleNanos = System.nanoTime();
  private volatile Database.Debt debt = Database.Debt.NONE;

  DiskPacer(NodeResources resources, Path probeFile) {
    database = resources.database();
    background = resources.background();
    maxMaintenanceBytesPerSecond = resources.config().maintenanceBytesPerSecond();
    maintenanceLimiter = RateLimiter.create((double) maxMaintenanceBytesPerSecond);
    this.probeFile = probeFile;
    task = resources.scheduler().repeat("disk-pacer", PROBE_INTERVAL, this::tryAdjustRate);
  }

  /** Returns a stream for maintenance that waits for the disk, and fails if it is interrupted. */
  OutputStream throttle(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("Maintenance is stopping");
        }
        maintenanceLimiter.acquire(Math.max(length, 1));
        maintenanceBytes.add(length);
        out.write(source, offset, length);
      }
    };
  }

  /**
   * Returns whether the database takes writes faster than it can flush them at the present rate.
   */
  boolean isBehind() {
    return debt != Database.Debt.NONE;
  }

  @Override
  public void close() {
    task.close();
  }

  private void tryAdjustRate() {
    try {
      database.syncIfDue();
      adjustRate();
      database.setBackgroundBytesPerSecond(Math.min((long) bytesPerSecond, getDatabaseLimit()));
    } catch (IOException | RuntimeException e) {
      // The writes that matter report a failed or full disk themselves.
      logger.debug("Cannot probe the disk", e);
    }
  }

  private long getDatabaseLimit() {
    return !background.hasUsers() || debt == Database.Debt.NEAR_STALL
        ? MAX_BYTES_PER_SECOND
        : MAX_DATABASE_BYTES_PER_SECOND_WITH_USERS * (isBehind() ? 4 : 1);
  }

  private void adjustRate() throws IOException {
    if (countPacedBytes() == pacedBytes && !isBehind()) {
      sampleNanos = System.nanoTime();
      return;
    }
    long probeNanos = probeDisk();
    fastestProbeNanos = Math.min(fastestProbeNanos, probeNanos);
    long nowNanos = System.nanoTime();
    long totalBytes = countPacedBytes();
    double achievedRate = (totalBytes - pacedBytes) * 1e9 / (nowNanos - sampleNanos);
    pacedBytes = totalBytes;
    sampleNanos = nowNanos;

    debt = database.getDebt();
    if (debt == Database.Debt.NEAR_STALL) {
      // A stalled database delays writes for longer than any queue.
      bytesPerSecond *= 2;
    } else if (probeNanos - fastestProbeNanos > MAX_QUEUEING_NANOS) {
      // A long wait shows that the disk was saturated, and so that the achieved rate is its limit.
      boolean saturated = probeNanos > 4 * MAX_QUEUEING_NANOS;
      bytesPerSecond =
          DECREASE_FACTOR * (saturated ? Math.min(achievedRate, bytesPerSecond) : bytesPerSecond);
    } else {
      bytesPerSecond *= GROWTH_FACTOR;
    }
    bytesPerSecond =
        Math.clamp(bytesPerSecond, (double) MIN_BYTES_PER_SECOND, (double) MAX_BYTES_PER_SECOND);
    maintenanceLimiter.setRate(
        Math.min((double) maxMaintenanceBytesPerSecond, MAINTENANCE_FRACTION * bytesPerSecond));
  }

  private long countPacedBytes() {
    return database.countBackgroundBytes() + maintenanceBytes.sum();
  }

  private long probeDisk() throws IOException {
    try (FileChannel channel =
        FileChannel.open(probeFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      long startNanos = System.nanoTime();
      channel.force(/* metaData= */ false);
      return System.nanoTime() - startNanos;
    }
  }
}
