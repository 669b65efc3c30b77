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
  private final FirstRecoveryFloors floors;

  /** Must run before the node opens its logs. */
  StartPositions(Path dataDirectory, NodeStore store) throws IOException {
    file = dataDirectory.resolve("unconfirmed-positions");
    boolean isFirstRun = Files.notExists(file);
    floors = new FirstRecoveryFloors(dataDirectory, isFirstRun);
    if (isFirstRun) {
      DurableFiles.write(file, readLogEnds(dataDirectory, store).toByteArray());
    }
    positions = ShardPositions.parseFrom(Files.readAllBytes(file));
  }

  ShardPositions get() {
    return positions;
  }

  /** See {@link FirstRecoveryFloors#update}. */
  ShardPositions updateFloors(ShardPositions current) throws IOException {
    return floors.update(current);
  }

  /** Makes the next start read the logs again. */
  void deleteFile() throws IOException {
    // The floors go first, so that no later first run finds them.
    floors.deleteFile();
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
