package dev.legate.storage.admission;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;

/**
 * The memory of one task. It takes grants from the {@link MemoryBudget} in growing steps, so most
 * reservations touch no shared state. Only the task's thread changes it.
 */
final class MemoryAccount implements AutoCloseable {
  /** What a task can reserve at first without another grant. A small push needs less. */
  private static final long STEP_BYTES = 64 << 10;

  /** A task that holds more than this on top of its transport's buffers is large. */
  private static final long MAX_SMALL_BYTES = 1 << 20;

  final Owner owner;
  final ClientWatch client;

  /** Orders requests by their start, and then jobs by theirs. */
  final long sequenceNumber;

  private final MemoryBudget budget;
  private final long transportBytes;
  private long reservedBytes;
  private long estimatedBytes;
  private volatile long grantedBytes;
  private boolean writeExpected;
  private boolean writing;
  private boolean closed;

  MemoryAccount(
      MemoryBudget budget,
      Owner owner,
      ClientWatch client,
      long sequenceNumber,
      long transportBytes) {
    this.budget = budget;
    this.owner = owner;
    this.client = client;
    this.sequenceNumber = sequenceNumber;
    this.transportBytes = transportBytes;
  }

  long getMaxBytes() {
    return budget.computeMaxTaskBytes(owner.memoryShare);
  }

  long getGrantedBytes() {
    return grantedBytes;
  }

  boolean isLargeWith(long additionalBytes) {
    return grantedBytes + additionalBytes > transportBytes + MAX_SMALL_BYTES;
  }

  void expectWrite() {
    writeExpected = true;
  }

  void beginCommand() {
    writing |= writeExpected;
  }

  boolean isWriting() {
    return writing;
  }

  void setWriting(boolean writing) {
    this.writing = writing;
  }

  /**
   * Adds {@code byteCount}, which may be negative, to the memory that the task is known to need.
   */
  void adjustUsage(long byteCount) {
    if (!closed && reservedBytes + byteCount > getMaxBytes()) {
      throw createFailure(
          Code.INVALID,
          "this needs more than %d MiB of memory, which is the limit for one operation on this server; do it in smaller parts"
              .formatted(getMaxBytes() >> 20));
    }
    resizeGrant(reservedBytes + byteCount + estimatedBytes);
    reservedBytes += byteCount;
  }

  /** Sets the memory that the task may need in addition. An estimate never exceeds the limit. */
  void setEstimate(long byteCount) {
    resizeGrant(reservedBytes + byteCount);
    estimatedBytes = byteCount;
  }

  @Override
  public void close() {
    closed = true;
    shrinkGrant(0);
    budget.removeAccount(this);
  }

  private void resizeGrant(long requiredBytes) {
    if (closed) {
      return;
    }
    long targetBytes =
        Math.min(getMaxBytes(), requiredBytes + Math.max(STEP_BYTES, requiredBytes / 16));
    if (requiredBytes > grantedBytes && targetBytes > grantedBytes) {
      if (!budget.tryAcquire(this, targetBytes - grantedBytes)) {
        throw createFailure(
            Code.OVERLOADED,
            "the server has no memory for more work of %s now; try again shortly"
                .formatted(owner.name));
      }
      grantedBytes = targetBytes;
    } else if (targetBytes < grantedBytes / 2) {
      shrinkGrant(targetBytes);
    }
  }

  private void shrinkGrant(long targetBytes) {
    long releasedBytes = grantedBytes - targetBytes;
    grantedBytes = targetBytes;
    budget.release(this, releasedBytes);
  }

  private RuntimeException createFailure(Code code, String message) {
    return writing
        ? new OutcomeUnknownException("outcome unknown: " + message)
        : new RefusedException(code, message);
  }
}
