package dev.legate.storage.db;

import static com.google.common.base.Preconditions.checkState;
import static dev.legate.storage.db.DatabaseOptions.TABLE_PREFIX_BYTES;

import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Reads keyspaces. */
public sealed class DatabaseView permits DatabaseSnapshot {
  final Database database;
  final ReadOptions options;
  private final long sequence;

  DatabaseView(Database database, ReadOptions options, long sequence) {
    this.database = database;
    this.sequence = sequence;
    this.options = options;
  }

  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    ReadOptions openOptions = requireOpen();
    byte[] encodedKey = keyspace.encodeKey(key);
    return database
        .readCache()
        .get(
            keyspace.family(),
            encodedKey,
            sequence,
            () ->
                database.call(() ->
                    database.rocks().get(database.getFamily(keyspace), openOptions, encodedKey)));
  }

  public KeyValueReader newReader(Keyspace keyspace) {
    return new KeyValueReader() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return DatabaseView.this.get(keyspace, key);
      }

      @Override
      public void scan(
          byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
        if (Arrays.compareUnsigned(startKey, endKey) < 0) {
          scanRange(
              keyspace, keyspace.encodeKey(startKey), keyspace.encodeKey(endKey), order, visitor);
        }
      }
    };
  }

  public void scanAll(Keyspace keyspace, BiPredicate<byte[], byte[]> visitor) {
    scanRange(keyspace, keyspace.encodeStart(), keyspace.encodeEnd(), ScanOrder.ASCENDING, visitor);
  }

  private void scanRange(
      Keyspace keyspace,
      byte[] start,
      byte[] end,
      ScanOrder order,
      BiPredicate<byte[], byte[]> visitor) {
    ReadOptions openOptions = requireOpen();
    BooleanSupplier scan = () -> iterateRange(openOptions, keyspace, start, end, order, visitor);
    if (keyspace.family() == Keyspace.Family.STATE && isInOneTable(start, end)) {
      database.emptyRanges().scanUnlessEmpty(start, end, sequence, scan);
    } else {
      var _ = scan.getAsBoolean();
    }
  }

  /** Returns whether the range is empty. */
  private boolean iterateRange(
      ReadOptions openOptions,
      Keyspace keyspace,
      byte[] start,
      byte[] end,
      ScanOrder order,
      BiPredicate<byte[], byte[]> visitor) {
    return database.call(() -> {
      // Native bounds keep the iterator from stepping over deleted keys outside the range.
      try (var lowerBound = new Slice(start);
          var upperBound = new Slice(end);
          ReadOptions bounded =
              new ReadOptions(openOptions)
                  .setTotalOrderSeek(order == ScanOrder.DESCENDING || !isInOneTable(start, end))
                  .setIterateLowerBound(lowerBound)
                  .setIterateUpperBound(upperBound);
          RocksIterator iterator =
              database.rocks().newIterator(database.getFamily(keyspace), bounded)) {
        boolean ascending = order == ScanOrder.ASCENDING;
        Runnable seek = ascending ? iterator::seekToFirst : iterator::seekToLast;
        Runnable advance = ascending ? iterator::next : iterator::prev;
        seek.run();
        boolean isEmpty = !iterator.isValid();
        while (iterator.isValid()
            && visitor.test(Keyspace.decodeKey(iterator.key()), iterator.value())) {
          database.scannedEntries().increment();
          advance.run();
        }
        iterator.status();
        return isEmpty;
      }
    });
  }

  private ReadOptions requireOpen() {
    checkState(options.isOwningHandle(), "The snapshot is closed");
    return options;
  }

  /** Returns whether all keys from {@code start} until {@code end} have the same table prefix. */
  private static boolean isInOneTable(byte[] start, byte[] end) {
    int commonLength = Arrays.mismatch(start, end);
    return commonLength >= TABLE_PREFIX_BYTES
        || (commonLength == TABLE_PREFIX_BYTES - 1
            && start.length >= TABLE_PREFIX_BYTES
            && end.length == TABLE_PREFIX_BYTES
            && end[commonLength] == (byte) (start[commonLength] + 1));
  }
}
