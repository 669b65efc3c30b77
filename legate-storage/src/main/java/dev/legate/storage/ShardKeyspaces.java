package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.storage.db.Database;
import dev.legate.storage.db.DatabaseBatch;
import dev.legate.storage.db.DatabaseView;
import dev.legate.storage.db.Keyspace;
import dev.legate.storage.proto.ReplicaState;
import java.io.UncheckedIOException;

/**
 * Where a replica's keys are. Each shard has two slots, so that a snapshot is imported beside the
 * current state.
 */
record ShardKeyspaces(int shardId, int slot) {
  Keyspace state() {
    return new Keyspace(Keyspace.Family.STATE, 2 * shardId + slot);
  }

  Keyspace objects() {
    return new Keyspace(Keyspace.Family.OBJECTS, 2 * shardId + slot);
  }

  ShardKeyspaces getOtherSlot() {
    return new ShardKeyspaces(shardId, 1 - slot);
  }

  static ReplicaState readReplicaState(DatabaseView view, int shardId) {
    byte[] value = view.get(Keyspace.NODE, encodeReplicaKey(shardId));
    try {
      return value == null ? toReplicaState(0, LogPosition.NONE) : ReplicaState.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("Corrupt replica state: shardId=" + shardId, e);
    }
  }

  /** Records that this slot holds the replica's state as of {@code position}. */
  void activate(DatabaseBatch batch, LogPosition position) {
    batch
        .newWriter(Keyspace.NODE)
        .put(encodeReplicaKey(shardId), toReplicaState(slot, position).toByteArray());
  }

  void clear(Database database) {
    try (DatabaseBatch batch = database.newBatch()) {
      batch.deleteAll(state());
      batch.deleteAll(objects());
      batch.write();
    }
  }

  private static ReplicaState toReplicaState(int slot, LogPosition position) {
    return ReplicaState.newBuilder()
        .setKeyspace(slot)
        .setAppliedTerm(position.term())
        .setAppliedIndex(position.index())
        .build();
  }

  private static byte[] encodeReplicaKey(int shardId) {
    return ("replica/" + shardId).getBytes(UTF_8);
  }
}
