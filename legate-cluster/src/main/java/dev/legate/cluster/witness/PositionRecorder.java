package dev.legate.cluster.witness;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.DiskIdentity;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.ShardRegistry;
import java.util.List;

/** Writes the positions that a node has applied to the witness. */
final class PositionRecorder {
  private final NodeContext context;
  private final ShardRegistry shards;
  private final WitnessClient client;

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
    int ordinal = identity.getOrdinal();
    client.update(witness -> {
      if (!identity.getWitnessed()) {
        witness.initialize(ordinal);
      }
      // A new incarnation may continue from before the positions of the former one.
      ShardPositions positions =
          ordinal == writtenOrdinal ? Positions.merge(writtenPositions, applied) : applied;
      if (ordinal != writtenOrdinal || !positions.equals(writtenPositions)) {
        witness.writePositions(ordinal, context.nodeName(), positions);
        writtenOrdinal = ordinal;
        writtenPositions = positions;
      }
    });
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
