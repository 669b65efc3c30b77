package dev.legate.federation.site;

import com.google.common.collect.MapMaker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Lets threads wait until this node has applied certain records of a project. */
public final class ProjectWatcher implements RecordListener {
  /** Covers what no listener reports: a snapshot installation, or a link that went down. */
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final SiteLog cluster;

  /** Weak values, so that a project without waiters costs no heap. */
  private final ConcurrentMap<Long, CountDownLatch> nextCommits =
      new MapMaker().weakValues().makeMap();

  public ProjectWatcher(SiteLog cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    CountDownLatch nextCommit = nextCommits.remove(projectId);
    if (nextCommit != null) {
      nextCommit.countDown();
    }
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  @CanIgnoreReturnValue
  public boolean awaitCondition(
      long projectId, Duration timeout, Predicate<ProjectView> condition) {
    Deadline deadline = Deadline.after(timeout);
    while (true) {
      CountDownLatch nextCommit =
          nextCommits.computeIfAbsent(projectId, _ -> new CountDownLatch(1));
      if (cluster.readStale(projectId, condition::test)) {
        return true;
      }
      if (deadline.isExpired()) {
        return false;
      }
      try {
        boolean _ =
            nextCommit.await(
                Math.min(POLL_INTERVAL_NANOS, deadline.getRemaining().toNanos()),
                TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        throw Blocking.propagateInterrupt(e);
      } finally {
        Reference.reachabilityFence(nextCommit);
      }
    }
  }

  /** Returns how many records of {@code target} this node has not applied. */
  public long countMissing(long projectId, VersionVector target) {
    return cluster.readStale(projectId, view -> countMissing(view, target));
  }

  public static long countMissing(ProjectView view, VersionVector target) {
    VersionVector applied = view.log().getApplied();
    return target.getHeadsMap().entrySet().stream()
        .mapToLong(head ->
            head.getValue().getSequence() - VersionVectors.getSequence(applied, head.getKey()))
        .filter(count -> count > 0)
        .sum();
  }
}
