package dev.legate.cluster;

import dev.legate.core.stream.LoggedRecord;
import java.util.List;

/** Observes commits on every copy of a shard, and commits to the catalog on every node. */
@FunctionalInterface
public interface RecordListener {
  /**
   * Reports the records that one command appended, once reads see them. Runs on the thread that
   * applies the log, so it must not block. It is a hint to read the project's log: a restart
   * repeats calls, and catching up from a shard's snapshot skips them. {@code records} is empty
   * after the last chunk of a project's snapshot from another site.
   */
  void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records);
}
