package dev.legate.cluster.shard;

import com.google.common.util.concurrent.MoreExecutors;
import dev.legate.cluster.LeadershipListener;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.storage.LogPosition;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers events to listeners, whose failures must not stop a shard. */
public final class Listeners {
  private static final Logger logger = LoggerFactory.getLogger(Listeners.class);

  private final List<RecordListener> recordListeners = new CopyOnWriteArrayList<>();
  private final List<LeadershipListener> leadershipListeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> catalogListeners = new CopyOnWriteArrayList<>();
  private final List<ObjIntConsumer<LogPosition>> issueListeners = new CopyOnWriteArrayList<>();
  private final Executor leadershipExecutor =
      MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);

  public void addRecordListener(RecordListener listener) {
    recordListeners.add(listener);
  }

  public void addLeadershipListener(LeadershipListener listener) {
    leadershipListeners.add(listener);
  }

  public void addCatalogListener(Runnable listener) {
    catalogListeners.add(listener);
  }

  /** The shard with the given ID shows no entry that issues numbers until the listener returns. */
  public void addIssueListener(ObjIntConsumer<LogPosition> listener) {
    issueListeners.add(listener);
  }

  void notifyIssue(int shardId, LogPosition position) {
    for (ObjIntConsumer<LogPosition> listener : issueListeners) {
      try {
        listener.accept(position, shardId);
      } catch (RuntimeException e) {
        logger.error("An issue listener failed: shardId={}", shardId, e);
      }
    }
  }

  void notifyShardChange(int shardId) {
    if (shardId == SiteCluster.METADATA_SHARD_ID) {
      catalogListeners.forEach(Runnable::run);
    }
  }

  void notifyRecords(int shardId, long projectId, List<LoggedRecord> records) {
    for (RecordListener listener : recordListeners) {
      try {
        listener.onRecordsApplied(shardId, projectId, records);
      } catch (RuntimeException e) {
        logger.error("A record listener failed: projectId={}", projectId, e);
      }
    }
  }

  void notifyLeadership(int shardId, boolean leader) {
    notifyShardChange(shardId);
    for (LeadershipListener listener : leadershipListeners) {
      leadershipExecutor.execute(() -> listener.onLeadershipChanged(shardId, leader));
    }
  }
}
