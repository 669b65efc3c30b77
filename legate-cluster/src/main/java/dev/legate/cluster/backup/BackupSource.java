package dev.legate.cluster.backup;

import dev.legate.storage.proto.SnapshotFrame;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** A running site, as a backup reads it. */
public interface BackupSource {
  /** What a backup must copy. No project changes its shard while the plan stays equal. */
  record Plan(String site, int formatVersion, long placementEpoch, List<ShardNodes> shards) {}

  /**
   * A shard, and the nodes that have a copy of it.
   *
   * @param settingsHash covers those settings of its projects that the catalog and the shard both
   *     store
   */
  record ShardNodes(int id, List<String> nodes, int settingsHash) {}

  /** Also keeps projects from starting to move for some seconds. */
  Plan planBackup() throws IOException;

  /**
   * Opens a snapshot with every write acknowledged before the call. It lists the shard's files at
   * {@code node}, without their content, and is the output of {@link StateChunks#split}.
   */
  InputStream openState(int shardId, String node, KnownChunks known) throws IOException;

  /** Fails if a repack has deleted {@code file} since the snapshot that listed it. */
  InputStream openFile(int shardId, String node, SnapshotFrame.File file) throws IOException;
}
