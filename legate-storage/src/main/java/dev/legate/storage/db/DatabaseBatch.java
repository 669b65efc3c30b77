package dev.legate.storage.db;

import com.google.common.primitives.Ints;
import dev.legate.core.kv.KeyValueWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/** Mutations that take effect atomically. */
public final class DatabaseBatch implements AutoCloseable {
  private final Database database;
  private final WriteBatch batch = new WriteBatch();
  private final List<ReadCache.Row> rows = new ArrayList<>();
  private final Set<Integer> versionIndexes = new HashSet<>();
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
        addRow(keyspace, encodedKey, value);
      }

      @Override
      public void delete(byte[] key) {
        byte[] encodedKey = keyspace.encodeKey(key);
        database.run(() -> batch.delete(database.getFamily(keyspace), encodedKey));
        addRow(keyspace, encodedKey, null);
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
      database.readCache().writeAndClear(() -> database.emptyRanges().writeAndClear(write));
    } else {
      database
          .readCache()
          .writeThrough(
              rows, () -> database.emptyRanges().writeTables(Ints.toArray(versionIndexes), write));
    }
    deletesRange = false;
    rows.clear();
    versionIndexes.clear();
    batch.clear();
  }

  @Override
  public void close() {
    batch.close();
  }

  private void addRow(Keyspace keyspace, byte[] encodedKey, byte @Nullable [] value) {
    rows.add(new ReadCache.Row(keyspace.family(), encodedKey, value));
    if (keyspace.family() == Keyspace.Family.STATE) {
      versionIndexes.add(EmptyRangeCache.computeVersionIndex(encodedKey));
    }
  }
}
