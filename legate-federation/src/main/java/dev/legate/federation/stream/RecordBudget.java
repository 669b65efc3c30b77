package dev.legate.federation.stream;

import dev.legate.core.ProjectView;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Bounds the heap of the large batches that the streams of one {@link Replicator} have read. */
final class RecordBudget {
  /** One batch may exceed it, because a record has no size limit. Decoding about triples it. */
  private static final long MAX_ENCODED_BYTES = 16 << 20;

  /** Smaller batches never wait, so that large records cannot delay ordinary ones. */
  private static final long MIN_COUNTED_BYTES = 256 << 10;

  private final Map<Long, Long> bytesByProjectId = new HashMap<>();
  private final SequencedSet<Long> waitingProjectIds = new LinkedHashSet<>();
  private long totalBytes;

  /** Returns false, and queues the project, if its stream must discard {@code batch}. */
  boolean tryReserve(long projectId, Batch batch) {
    long byteCount = countBytes(projectId, batch);
    if (byteCount > 0 && totalBytes >= MAX_ENCODED_BYTES) {
      waitingProjectIds.add(projectId);
      return false;
    }
    addBytes(projectId, byteCount);
    return true;
  }

  void releaseBatch(long projectId, Batch batch) {
    addBytes(projectId, -countBytes(projectId, batch));
  }

  void releaseProject(long projectId) {
    waitingProjectIds.remove(projectId);
    addBytes(projectId, -bytesByProjectId.getOrDefault(projectId, 0L));
  }

  boolean isWaiting(long projectId) {
    return waitingProjectIds.contains(projectId);
  }

  boolean canResumeProject() {
    return totalBytes < MAX_ENCODED_BYTES && !waitingProjectIds.isEmpty();
  }

  /** Returns the ID of the project that has waited longest. */
  long takeWaitingProject() {
    return waitingProjectIds.removeFirst();
  }

  private void addBytes(long projectId, long byteCount) {
    if (byteCount != 0) {
      totalBytes += byteCount;
      bytesByProjectId.merge(projectId, byteCount, Long::sum);
      bytesByProjectId.remove(projectId, 0L);
    }
  }

  /** The catalog never waits, because the deliveries of other projects can wait for it. */
  private static long countBytes(long projectId, Batch batch) {
    long byteCount = batch.records().stream().mapToLong(logged -> logged.encoded().size()).sum();
    return projectId == ProjectView.CATALOG_ID || byteCount < MIN_COUNTED_BYTES ? 0 : byteCount;
  }
}
