package dev.legate.federation.stream;

import dev.legate.core.ProjectView;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/** Bounds the heap of the batches that the streams of one {@link Replicator} have read. */
final class RecordBudget {
  /** One batch may exceed it, because a record has no size limit. Decoding about triples it. */
  private static final long MAX_POOL_BYTES = 16 << 20;

  private static final long MIN_COUNTED_BYTES = 256 << 10;

  private static final class Pool {
    final Map<Long, Long> bytesByProjectId = new HashMap<>();
    final SequencedSet<Long> waitingProjectIds = new LinkedHashSet<>();
    long totalBytes;

    void addBytes(long projectId, long byteCount) {
      totalBytes += byteCount;
      bytesByProjectId.merge(projectId, byteCount, Long::sum);
      bytesByProjectId.remove(projectId, 0L);
    }

    boolean canResumeProject() {
      return totalBytes < MAX_POOL_BYTES && !waitingProjectIds.isEmpty();
    }
  }

  private final Pool ordinary = new Pool();
  private final Pool large = new Pool();

  /** Returns false, and queues the project, if its stream must discard {@code batch}. */
  boolean tryReserve(long projectId, Batch batch) {
    long byteCount = countBytes(projectId, batch);
    Pool pool = selectPool(byteCount);
    if (byteCount > 0 && pool.totalBytes >= MAX_POOL_BYTES) {
      pool.waitingProjectIds.add(projectId);
      return false;
    }
    pool.addBytes(projectId, byteCount);
    return true;
  }

  void releaseBatch(long projectId, Batch batch) {
    long byteCount = countBytes(projectId, batch);
    selectPool(byteCount).addBytes(projectId, -byteCount);
  }

  void releaseProject(long projectId) {
    for (Pool pool : List.of(ordinary, large)) {
      pool.waitingProjectIds.remove(projectId);
      pool.addBytes(projectId, -pool.bytesByProjectId.getOrDefault(projectId, 0L));
    }
  }

  boolean isWaiting(long projectId) {
    return ordinary.waitingProjectIds.contains(projectId)
        || large.waitingProjectIds.contains(projectId);
  }

  boolean canResumeProject() {
    return ordinary.canResumeProject() || large.canResumeProject();
  }

  /** Returns the ID of the project that has waited longest for a pool that is not full. */
  long takeWaitingProject() {
    return (ordinary.canResumeProject() ? ordinary : large).waitingProjectIds.removeFirst();
  }

  /** Oversized records have their own pool, so that they delay no others. */
  private Pool selectPool(long byteCount) {
    return byteCount > Batch.MAX_ENCODED_BYTES ? large : ordinary;
  }

  /** The catalog never waits, because the deliveries of other projects can wait for it. */
  private static long countBytes(long projectId, Batch batch) {
    long byteCount = batch.records().stream().mapToLong(logged -> logged.encoded().size()).sum();
    return projectId == ProjectView.CATALOG_ID || byteCount < MIN_COUNTED_BYTES ? 0 : byteCount;
  }
}
