package dev.legate.cluster.witness;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.DiskIdentity;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.proto.ShardPositions.Position;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Writes the positions that a node has applied to the witness. */
final class PositionRecorder {
  private final NodeContext context;
  private final ShardRegistry shards;
  private final WitnessClient client;

  /** By shard ID: the committed entries that wait for the next write, which they share. */
  private final Map<Integer, Position> waitingPositions = new ConcurrentHashMap<>();

  // Only the thread of the client uses these.
  private int writtenOrdinal;
  private ShardPositions writtenPositions = ShardPositions.getDefaultInstance();

  PositionRecorder(NodeContext context, ShardRegistry shards, WitnessClient client) {
    this.context = context;
    this.shards = shards;
    this.client = client;
  }

  void recordPositions(DiskIdentity identity) {
    ShardPositions applied = readAppliedPositions();
    client.update(witness -> writePositions(witness, identity, applied));
  }

  /** Returns once the witness has the entry at {@code committed}, which is yet to be applied. */
  void recordEntry(DiskIdentity identity, int shardId, LogPosition committed, Duration timeout) {
    if (context.topology().get().getShardsList().stream()
        .anyMatch(shard -> shard.getId() == shardId && shard.getCreating())) {
      return;
    }
    Position position = Positions.encode(committed);
    waitingPositions.put(shardId, position);
    try {
      client.update(
          witness -> {
            if (identity.getOrdinal() != writtenOrdinal
                || !Positions.reaches(writtenPositions, shardId, position)) {
              ShardPositions waiting =
                  ShardPositions.newBuilder().putAllShards(waitingPositions).build();
              writePositions(witness, identity, Positions.merge(readAppliedPositions(), waiting));
            }
          },
          timeout);
    } finally {
      waitingPositions.remove(shardId);
    }
  }

  private void writePositions(WitnessDirectory witness, DiskIdentity identity, ShardPositions known)
      throws IOException {
    int ordinal = identity.getOrdinal();
    if (!identity.getWitnessed()) {
      witness.initialize(ordinal);
    }
    // A new incarnation may continue from before the positions of the former one.
    ShardPositions positions =
        ordinal == writtenOrdinal ? Positions.merge(writtenPositions, known) : known;
    if (ordinal != writtenOrdinal || !positions.equals(writtenPositions)) {
      witness.writePositions(ordinal, context.nodeName(), positions);
      writtenOrdinal = ordinal;
      writtenPositions = positions;
    }
  }

  private ShardPositions readAppliedPositions() {
    List<Integer> servingIds = shards.listServingIds();
    ShardPositions.Builder positions = ShardPositions.newBuilder();
    for (ShardPlacement shard : context.topology().get().getShardsList()) {
      int id = shard.getId();
      // A shard that is being created can be founded again with an empty log.
      if (id == SiteCluster.METADATA_SHARD_ID
          || (!shard.getCreating() && servingIds.contains(id))) {
        positions.putShards(
            id, Positions.encode(context.store().openShard(id).getAppliedPosition()));
      }
    }
    return positions.build();
  }
}
