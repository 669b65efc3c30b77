package dev.legate.core.request;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.RequestExpiry;
import dev.legate.core.proto.RequestRow;
import dev.legate.core.proto.RequestRowOrBuilder;

/**
 * Writes rows of the request table together with the shard's expiry index. A row holds until a
 * command deletes it, so no decision compares the clocks of two nodes.
 */
final class ExpiringRows {
  /** Bounds the time for which one command occupies the shard. */
  private static final int MAX_DELETIONS_PER_COMMAND = 500;

  private final MutableTables tables;
  private final MutableTables shardTables;
  private final RequestView view;

  ExpiringRows(MutableTables tables) {
    this.tables = tables;
    this.shardTables = tables.withProject(ShardView.SHARD_TABLES_ID);
    this.view = new RequestView(tables);
  }

  /** Stores {@code row} until {@code expiryMillis}, or until the row that it replaces expires. */
  void putRow(String key, RequestRow.Builder row, long expiryMillis) {
    row.setKey(key).setExpiryMillis(Math.max(expiryMillis, deleteRow(key).getExpiryMillis()));
    tables.put(RequestView.ROWS, Key.of(key), row.build());
    setIndexed(row, true);
  }

  void setIndexed(RequestRowOrBuilder row, boolean indexed) {
    shardTables.putOrDelete(
        ShardView.REQUEST_EXPIRIES,
        createIndexKey(row.getExpiryMillis(), tables.projectId(), row.getKey()),
        RequestExpiry.newBuilder()
            .setExpiryMillis(row.getExpiryMillis())
            .setProjectId(tables.projectId())
            .setKey(row.getKey())
            .build(),
        indexed);
  }

  /** Returns the deleted row, or the default instance if there was none. */
  @CanIgnoreReturnValue
  RequestRow deleteRow(String key) {
    RequestRow row = view.getRow(key);
    if (row.getExpiryMillis() > 0) {
      deleteIndexedRow(row.getExpiryMillis(), tables.projectId(), key);
    }
    return row;
  }

  /** Deletes some of the expired rows of all projects of the shard, in the order of expiry. */
  void deleteExpired(long nowMillis) {
    for (RequestExpiry entry :
        new ShardView(tables.reader()).listExpiredRequests(nowMillis, MAX_DELETIONS_PER_COMMAND)) {
      deleteIndexedRow(entry.getExpiryMillis(), entry.getProjectId(), entry.getKey());
    }
  }

  private void deleteIndexedRow(long expiryMillis, long projectId, String key) {
    tables.withProject(projectId).delete(RequestView.ROWS, Key.of(key));
    shardTables.delete(ShardView.REQUEST_EXPIRIES, createIndexKey(expiryMillis, projectId, key));
  }

  private static Key createIndexKey(long expiryMillis, long projectId, String key) {
    return Key.of(expiryMillis).add(projectId).add(key);
  }
}
