package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.storage.db.Database;
import dev.legate.storage.db.DatabaseBatch;
import dev.legate.storage.db.DatabaseView;
import dev.legate.storage.db.Keyspace;
import dev.legate.storage.proto.CopyState;
import java.io.UncheckedIOException;

/**
 * Where a copy's keys are. Each shard has two slots, so that a snapshot is imported beside the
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

  static CopyState readCopyState(DatabaseView view, int shardId) {
    byte[] value = view.get(Keyspace.NODE, encodeCopyKey(shardId));
    try {
      return value == null ? toCopyState(0, LogPosition.NONE) : CopyState.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("Corrupt copy state: shardId=" + shardId, e);
    }
  }

  /** Records that this slot holds the copy's state as of {@code position}. */
  void activate(DatabaseBatch batch, LogPosition position) {
    batch
        .newWriter(Keyspace.NODE)
        .put(encodeCopyKey(shardId), toCopyState(slot, position).toByteArray());
  }

  void clear(Database database) {
    try (DatabaseBatch batch = database.newBatch()) {
      batch.deleteAll(state());
      batch.deleteAll(objects());
      batch.write();
    }
  }

  private static CopyState toCopyState(int slot, LogPosition position) {
    return CopyState.newBuilder()
        .setKeyspace(slot)
        .setAppliedTerm(position.term())
        .setAppliedIndex(position.index())
        .build();
  }

  private static byte[] encodeCopyKey(int shardId) {
    return ("replica/" + shardId).getBytes(UTF_8);
  }
}
