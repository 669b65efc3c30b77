package dev.legate.server.merge;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits how many projects start an evaluation together, and each project to one. A long evaluation
 * frees its slot: it waits for another site, or admission paces its computation.
 */
final class EvaluationSlots {
  static final int SLOT_COUNT = 16;
  static final Duration SLOT_TIMEOUT = Duration.ofSeconds(1);

  private final LongSupplier nanoClock;
  private final Map<Long, Long> startNanosByProjectId = new HashMap<>();

  EvaluationSlots(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized boolean tryAcquireSlot(long projectId) {
    long nowNanos = nanoClock.getAsLong();
    long usedCount =
        startNanosByProjectId.values().stream()
            .filter(startNanos -> nowNanos - startNanos < SLOT_TIMEOUT.toNanos())
            .count();
    return usedCount < SLOT_COUNT && startNanosByProjectId.putIfAbsent(projectId, nowNanos) == null;
  }

  synchronized void releaseSlot(long projectId) {
    startNanosByProjectId.remove(projectId);
  }
}
