package dev.legate.storage.ingest;

import com.google.common.primitives.Ints;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Limits the objects that a node's pushes and repacks track at the same time. Their content is
 * streamed, but each object costs heap for its ID and its index entry.
 */
public final class HeapBudget {
  /** Leaves about half of the heap to the rest of the server. */
  public static final int DEFAULT_OBJECT_COUNT =
      Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 768);

  /** The unit of reservation. A push with fewer objects reserves nothing, and so never waits. */
  static final int BLOCK_OBJECT_COUNT = 4096;

  private final int maxObjectCount;
  private final Duration timeout;
  private final Semaphore freeBlocks;

  public HeapBudget(int maxObjectCount, Duration timeout) {
    this.maxObjectCount = maxObjectCount;
    this.timeout = timeout;
    this.freeBlocks = new Semaphore(maxObjectCount / BLOCK_OBJECT_COUNT);
  }

  public Reservation newReservation() {
    return new Reservation();
  }

  /** The share of one operation, for one thread. */
  public final class Reservation implements AutoCloseable {
    private int blockCount;

    private Reservation() {}

    /**
     * Grows the reservation to {@code objectCount}, waiting for other operations if necessary.
     *
     * @throws RefusedException if the count exceeds the whole budget, or the wait times out
     */
    public void require(long objectCount) throws InterruptedIOException {
      if (objectCount > maxObjectCount) {
        throw new RefusedException(
            Code.INVALID,
            "pack has or refers to more than %d objects; push the history in several parts"
                .formatted(maxObjectCount));
      }
      int missing = (int) objectCount / BLOCK_OBJECT_COUNT - blockCount;
      if (missing <= 0) {
        return;
      }
      try {
        if (!freeBlocks.tryAcquire(missing, timeout.toMillis(), TimeUnit.MILLISECONDS)) {
          throw new RefusedException(
              Code.OVERLOADED, "the server is busy with other large packs; try again");
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while reserving objectCount=" + objectCount);
      }
      blockCount += missing;
    }

    @Override
    public void close() {
      freeBlocks.release(blockCount);
      blockCount = 0;
    }
  }
}
