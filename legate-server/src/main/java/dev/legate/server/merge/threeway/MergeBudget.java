package dev.legate.server.merge.threeway;

import dev.legate.storage.pack.TieredObjectReader;
import java.util.function.LongConsumer;
import org.eclipse.jgit.lib.ObjectReader;

/** Bounds the time and the memory of one merge, with the same verdict on every node. */
final class MergeBudget {
  private static final long MAX_STEP_COUNT = 4_000_000_000L;
  private static final long MAX_RETAINED_BYTES = 256 << 20;

  private final LongConsumer heapReserver;
  private long stepCount;
  private long retainedBytes;
  private long maxTransientBytes;

  /** A reader of a project also charges the memory to the node's budget, until it is closed. */
  MergeBudget(ObjectReader reader) {
    heapReserver = reader instanceof TieredObjectReader stored ? stored::reserveHeap : _ -> {};
  }

  /** Counts comparisons of lines or hashes. */
  void addSteps(long count) {
    stepCount += count;
    if (stepCount > MAX_STEP_COUNT) {
      throw new MergeLimitException(
          "comparing the files takes more than %d steps".formatted(MAX_STEP_COUNT));
    }
  }

  /** Counts memory that stays in use until the merge ends. */
  void addRetainedBytes(long count) {
    retainedBytes += count;
    if (retainedBytes > MAX_RETAINED_BYTES) {
      throw new MergeLimitException(
          "the changed files need more than %d MiB".formatted(MAX_RETAINED_BYTES >> 20));
    }
    heapReserver.accept(count);
  }

  /** Counts memory that is in use for one file only. */
  void recordTransientBytes(long count) {
    if (count > maxTransientBytes) {
      heapReserver.accept(count - maxTransientBytes);
      maxTransientBytes = count;
    }
  }
}
