package dev.legate.cluster.witness;

import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.proto.ShardPositions.Position;
import dev.legate.storage.LogPosition;
import java.util.Comparator;

/** Operations on {@link ShardPositions}. */
final class Positions {
  /** Raft's order of logs: a log contains every committed entry that is not after its end. */
  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  private Positions() {}

  static Position encode(LogPosition position) {
    return Position.newBuilder().setTerm(position.term()).setIndex(position.index()).build();
  }

  /** Returns the higher position of each shard. */
  static ShardPositions merge(ShardPositions first, ShardPositions second) {
    ShardPositions.Builder merged = first.toBuilder();
    second
        .getShardsMap()
        .forEach((id, position) -> {
          if (!reaches(first, id, position)) {
            merged.putShards(id, position);
          }
        });
    return merged.build();
  }

  static boolean reaches(ShardPositions positions, int shardId, Position expected) {
    return positions.containsShards(shardId)
        && ORDER.compare(positions.getShardsOrThrow(shardId), expected) >= 0;
  }
}
