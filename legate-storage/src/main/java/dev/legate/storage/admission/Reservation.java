package dev.legate.storage.admission;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.io.BlockInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Heap that one operation of a {@link Task} holds. It grows before the operation allocates. */
public final class Reservation implements AutoCloseable {
  private final LongConsumer account;
  private long reservedBytes;

  /** {@code account} receives each change of the reservation, in bytes. */
  Reservation(LongConsumer account) {
    this.account = account;
  }

  @CanIgnoreReturnValue
  public Reservation add(long byteCount) {
    account.accept(byteCount);
    reservedBytes += byteCount;
    return this;
  }

  /** Raises the reservation to {@code totalBytes}, unless it is larger already. */
  public void growTo(long totalBytes) {
    if (totalBytes > reservedBytes) {
      add(totalBytes - reservedBytes);
    }
  }

  /** Returns a stream that adds {@code heapBytesPerByte} for each byte, once that has arrived. */
  public InputStream meterInput(InputStream input, int heapBytesPerByte) {
    return new BlockInputStream() {
      @Override
      protected int readBlock(byte[] target, int offset, int length) throws IOException {
        int count = input.read(target, offset, length);
        add((long) heapBytesPerByte * Math.max(count, 0));
        return count;
      }
    };
  }

  /** Releases the memory. The reservation can grow again. */
  @Override
  public void close() {
    add(-reservedBytes);
  }
}
