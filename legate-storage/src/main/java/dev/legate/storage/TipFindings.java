package dev.legate.storage;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * What this node has learned about one project's tips, so that a {@link TipCheck} reads no refs.
 */
final class TipFindings {
  /** Bounds the time for which damage, which changes no prune epoch, goes unnoticed. */
  private static final long MAX_SCAN_AGE_NANOS = Duration.ofMinutes(10).toNanos();

  private record Scan(long pruneEpoch, long startNanos, Set<ObjectId> missingTips) {
    boolean isValidAt(long currentEpoch) {
      return pruneEpoch == currentEpoch && System.nanoTime() - startNanos < MAX_SCAN_AGE_NANOS;
    }
  }

  private final Map<TipCheck.Scope, Scan> scans = new ConcurrentHashMap<>();
  private final Object scanLock = new Object();
  private volatile Map<ObjectId, ObjectId> missingIdsByWalkedTip = Map.of();
  private long nextWalkNanos = System.nanoTime();
  private Set<ObjectId> purgedIds = Set.of();
  private Referrers.@Nullable Memo purgeMemo;

  /** Returns one object that was missing, for each incomplete tip. */
  Map<ObjectId, ObjectId> getMissingIdsByTip() {
    Map<ObjectId, ObjectId> missingIds = new HashMap<>(missingIdsByWalkedTip);
    scans.values().forEach(scan -> scan.missingTips().forEach(tip -> missingIds.put(tip, tip)));
    return missingIds;
  }

  /** A walk reads the whole project, and any user can repeat the fetch that asks for one. */
  synchronized boolean tryStartWalk() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWalkNanos < 0) {
      return false;
    }
    nextWalkNanos = nowNanos + MAX_SCAN_AGE_NANOS;
    return true;
  }

  /** Stores the incomplete tips that a walk of all refs has found, and no repair has completed. */
  void recordWalk(Map<ObjectId, ObjectId> missingIdsByTip) {
    missingIdsByWalkedTip = missingIdsByTip;
  }

  synchronized Referrers.Memo getPurgeMemo(Set<ObjectId> ids) {
    if (purgeMemo == null || !purgedIds.equals(ids)) {
      purgedIds = ids;
      purgeMemo = new Referrers.Memo();
    }
    return purgeMemo;
  }

  /**
   * Looks up the tips of {@code scope}. Only a prune or a snapshot outdates that, apart from
   * damage.
   */
  void scanIfOutdated(ProjectObjects project, ProjectView view, TipCheck.Scope scope)
      throws IOException {
    LogState log = view.log().state();
    if (scope == TipCheck.Scope.NONE || hasScan(scope, log)) {
      return;
    }
    synchronized (scanLock) {
      if (hasScan(scope, log)) {
        return;
      }
      long startNanos = System.nanoTime();
      Set<ObjectId> missingTips =
          Closures.listMissingTips(
              project,
              scope == TipCheck.Scope.REVIEW_REFS
                  ? view.refs()::scanReviewRefs
                  : view.refs()::scan);
      if (!missingTips.isEmpty()) {
        requireSameCopy(log, project.readLogState());
        project.getShard().getMaintenance().getScrubber().copyFromPeers(project, missingTips);
      }
      scans.put(scope, new Scan(log.getPruneEpoch(), startNanos, missingTips));
    }
  }

  private boolean hasScan(TipCheck.Scope scope, LogState log) {
    Scan scan = scans.get(scope);
    return scan != null && scan.isValidAt(log.getPruneEpoch());
  }

  /** Objects are also absent during a project snapshot, and after a move to another shard. */
  private static void requireSameCopy(LogState scanned, LogState current) {
    if (scanned.getNextSnapshotChunk() > 0
        || current.getPosition() < scanned.getPosition()
        || current.getPruneEpoch() != scanned.getPruneEpoch()) {
      throw new RefusedException(
          Code.UNAVAILABLE, "the project's objects were replaced during the request; try again");
    }
  }
}
