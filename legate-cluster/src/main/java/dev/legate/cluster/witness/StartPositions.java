package dev.legate.cluster.witness;

import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The ends of a node's logs when it started. Elections extend a rolled-back log too, so a file
 * keeps these positions through further restarts until the disk is confirmed.
 */
final class StartPositions {
  private final Path file;
  private final ShardPositions positions;

  /** Must run before the node opens its logs. */
  StartPositions(Path dataDirectory, NodeStore store) throws IOException {
    file = dataDirectory.resolve("unconfirmed-positions");
    if (Files.notExists(file)) {
      DurableFiles.write(file, readLogEnds(dataDirectory, store).toByteArray());
    }
    positions = ShardPositions.parseFrom(Files.readAllBytes(file));
  }

  ShardPositions get() {
    return positions;
  }

  /** Makes the next start read the logs again. */
  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
    DurableFiles.syncDirectory(file.toAbsolutePath().resolveSibling("."));
  }

  private static ShardPositions readLogEnds(Path dataDirectory, NodeStore store)
      throws IOException {
    ShardPositions.Builder ends = ShardPositions.newBuilder();
    for (int shardId : GroupDirectory.listGroupIds(dataDirectory)) {
      LogPosition end = store.openShard(shardId).getAppliedPosition();
      List<CommittedEntry> entries =
          new GroupDirectory(dataDirectory, shardId).readEntriesAfter(end);
      if (!entries.isEmpty()) {
        end = new LogPosition(entries.getLast().getTerm(), entries.getLast().getIndex());
      }
      ends.putShards(shardId, Positions.encode(end));
    }
    return ends.build();
  }
}
