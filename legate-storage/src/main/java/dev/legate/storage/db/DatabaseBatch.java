package dev.legate.storage.db;

import dev.legate.core.kv.KeyValueWriter;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.WriteBatch;

/** Mutations that take effect atomically. */
public final class DatabaseBatch implements AutoCloseable {
  private final Database database;
  private final WriteBatch batch = new WriteBatch();
  private final List<ReadCache.Row> rows = new ArrayList<>();
  private boolean deletesRange;

  DatabaseBatch(Database database) {
    this.database = database;
  }

  public KeyValueWriter newWriter(Keyspace keyspace) {
    return new KeyValueWriter() {
      @Override
      public void put(byte[] key, byte[] value) {
        byte[] encodedKey = keyspace.encodeKey(key);
        database.run(() -> batch.put(database.getFamily(keyspace), encodedKey, value));
        rows.add(new ReadCache.Row(keyspace.family(), encodedKey, value));
      }

      @Override
      public void delete(byte[] key) {
        byte[] encodedKey = keyspace.encodeKey(key);
        database.run(() -> batch.delete(database.getFamily(keyspace), encodedKey));
        rows.add(new ReadCache.Row(keyspace.family(), encodedKey, null));
      }
    };
  }

  public void deleteAll(Keyspace keyspace) {
    deletesRange = true;
    database.run(() ->
        batch.deleteRange(
            database.getFamily(keyspace), keyspace.encodeStart(), keyspace.encodeEnd()));
  }

  public long getSizeBytes() {
    return batch.getDataSize();
  }

  /** Writes the mutations and empties the batch. */
  public void write() {
    Runnable write = () -> database.writeBatch(batch);
    if (deletesRange) {
      database.readCache().writeAndClear(write);
    } else {
      database.readCache().writeThrough(rows, write);
    }
    deletesRange = false;
    rows.clear();
    batch.clear();
  }

  @Override
  public void close() {
    batch.close();
  }
}
