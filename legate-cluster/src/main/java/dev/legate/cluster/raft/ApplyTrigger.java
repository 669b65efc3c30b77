package dev.legate.cluster.raft;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Decides when a member applies committed entries. A follower lets those that no request needs
 * accumulate, because they cost less in one write (journal/follower-results.md). Thread-safe.
 */
final class ApplyTrigger {
  /** Bounds the work that a read at a follower can wait for. */
  static final int MAX_DEFERRED_ENTRY_COUNT = 32;

  private final LongSupplier applicableIndex;
  private final LongSupplier appliedIndex;
  private final Runnable signal;
  private final AtomicLong requestedIndex = new AtomicLong(-1);

  ApplyTrigger(LongSupplier applicableIndex, LongSupplier appliedIndex, Runnable signal) {
    this.applicableIndex = applicableIndex;
    this.appliedIndex = appliedIndex;
    this.signal = signal;
  }

  /** Has the entries through {@code index} applied as soon as they are committed and durable. */
  void requestThrough(long index) {
    requestedIndex.accumulateAndGet(index, Math::max);
    signalIfDue();
  }

  /** Call after the applicable index has advanced. */
  void signalIfDue() {
    long applied = appliedIndex.getAsLong();
    long pendingCount = applicableIndex.getAsLong() - applied;
    if (pendingCount >= MAX_DEFERRED_ENTRY_COUNT
        || (pendingCount > 0 && applied < requestedIndex.get())) {
      signal.run();
    }
  }
}
