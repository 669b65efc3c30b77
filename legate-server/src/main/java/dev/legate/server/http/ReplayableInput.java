package dev.legate.server.http;

import dev.legate.core.RefusedException;
import dev.legate.storage.io.BlockInputStream;
import dev.legate.storage.io.Spool;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a client has sent, for a second attempt. If that exceeds a limit or the disk's space,
 * the first attempt goes on without it.
 */
public final class ReplayableInput implements AutoCloseable {
  private static final long MAX_BYTES = 256 << 20;

  private final InputStream client;

  /** An abandoned attempt can wait for the client while the next one reads the spool. */
  private final Object clientLock = new Object();

  private volatile @Nullable Spool spool;
  private volatile long receivedBytes;

  public ReplayableInput(InputStream client, Spool spool) {
    this.client = client;
    this.spool = spool;
  }

  public boolean isReplayable() {
    return spool != null;
  }

  public boolean isEmpty() {
    return receivedBytes == 0;
  }

  /** Returns the client's bytes from the first one. */
  public InputStream openStream() {
    return new BlockInputStream() {
      private long position;

      @Override
      protected int readBlock(byte[] target, int offset, int length) throws IOException {
        int count = readAt(position, target, offset, length);
        position += Math.max(0, count);
        return count;
      }
    };
  }

  @Override
  public synchronized void close() {
    Spool discarded = spool;
    spool = null;
    if (discarded != null) {
      discarded.close();
    }
  }

  private int readAt(long position, byte[] target, int offset, int length) throws IOException {
    if (position == receivedBytes) {
      synchronized (clientLock) {
        if (position == receivedBytes) {
          int count = client.read(target, offset, length);
          if (count > 0) {
            appendToSpool(target, offset, count);
            receivedBytes = position + count;
          }
          return count;
        }
      }
    }
    return readSpool(position, target, offset, length);
  }

  private synchronized void appendToSpool(byte[] source, int offset, int length) {
    Spool current = spool;
    if (current == null || current.size() + length > MAX_BYTES) {
      close();
      return;
    }
    try {
      current.write(source, offset, length);
    } catch (IOException | UncheckedIOException | RefusedException _) {
      close();
    }
  }

  private synchronized int readSpool(long position, byte[] target, int offset, int length)
      throws IOException {
    Spool current = spool;
    if (current == null) {
      throw new IOException("The request's body is no longer kept: position=" + position);
    }
    int count = (int) Math.min(length, receivedBytes - position);
    current.readFully(position, target, offset, count);
    return count;
  }
}
