package dev.legate.storage.admission;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.admission.Task.Write;
import dev.legate.storage.io.BlockInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long a task waits for its client, and can abort that wait from another thread. It
 * interrupts the task only inside a transfer, because an interrupt elsewhere would close files.
 */
final class ClientWatch {
  /** Less than this within the stall timeout is no progress, so single bytes do not count. */
  private static final int MIN_PROGRESS_BYTES = 16 << 10;

  /** A longer write is split, so that its progress is visible. */
  private static final int MAX_WRITE_BYTES = 64 << 10;

  private final Thread thread = Thread.currentThread();
  private final CpuMeter cpu;
  private final long keepaliveIntervalNanos;
  private boolean transferring;
  private boolean evicted;
  private long transferStartNanos;
  private long transferEndNanos = System.nanoTime();
  private @Nullable Write keepalive;

  /** The wait and the bytes of the transfers since the last progress. */
  private long waitedNanos;

  private long transferredBytes;

  ClientWatch(CpuMeter cpu, Duration keepaliveInterval) {
    keepaliveIntervalNanos = keepaliveInterval.toNanos();
    this.cpu = cpu;
  }

  InputStream watchInput(InputStream client) {
    return new BlockInputStream() {
      @Override
      protected int readBlock(byte[] target, int offset, int length) throws IOException {
        return runTransfer(() -> client.read(target, offset, length));
      }
    };
  }

  OutputStream watchOutput(OutputStream client) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int sent = 0; sent < length; sent += MAX_WRITE_BYTES) {
          int start = offset + sent;
          int count = Math.min(MAX_WRITE_BYTES, length - sent);
          runWrite(count, () -> client.write(bytes, start, count));
        }
      }

      @Override
      public void flush() throws IOException {
        runWrite(0, client::flush);
      }

      @Override
      public void close() throws IOException {
        runWrite(0, client::close);
      }
    };
  }

  void setKeepalive(@Nullable Write keepalive) {
    this.keepalive = keepalive;
  }

  void sendKeepaliveIfDue() {
    if (keepalive != null && cpu.getCheckpointNanos() - transferEndNanos > keepaliveIntervalNanos) {
      transferEndNanos = System.nanoTime();
      try {
        keepalive.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns whether this call has aborted a transfer. All later ones fail too. */
  synchronized boolean evictIfStalled(Duration stallTimeout) {
    if (evicted
        || !transferring
        || waitedNanos + System.nanoTime() - transferStartNanos < stallTimeout.toNanos()) {
      return false;
    }
    evicted = true;
    thread.interrupt();
    return true;
  }

  private void runWrite(int byteCount, Write write) throws IOException {
    runTransfer(() -> {
      write.run();
      return byteCount;
    });
  }

  @CanIgnoreReturnValue
  private int runTransfer(Transfer transfer) throws IOException {
    cpu.checkpoint();
    beginTransfer();
    int byteCount = 0;
    try {
      byteCount = transfer.run();
    } finally {
      endTransfer(byteCount);
    }
    cpu.checkpointAfterTransfer(byteCount);
    return byteCount;
  }

  private synchronized void beginTransfer() throws ClientStalledException {
    if (evicted) {
      throw new ClientStalledException();
    }
    transferring = true;
    transferStartNanos = System.nanoTime();
  }

  private synchronized void endTransfer(int byteCount) throws ClientStalledException {
    transferring = false;
    if (evicted) {
      Thread.interrupted();
      throw new ClientStalledException();
    }
    transferEndNanos = System.nanoTime();
    waitedNanos += transferEndNanos - transferStartNanos;
    transferredBytes += byteCount;
    if (transferredBytes >= MIN_PROGRESS_BYTES) {
      waitedNanos = 0;
      transferredBytes = 0;
    }
  }

  private interface Transfer {
    /** Returns the number of bytes transferred. */
    int run() throws IOException;
  }
}
