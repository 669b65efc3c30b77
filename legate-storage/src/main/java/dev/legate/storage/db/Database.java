package dev.legate.storage.db;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.KeyValueWriter;
import dev.legate.core.kv.ScanOrder;
import dev.legate.storage.io.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One RocksDB instance whose memtables, indexes and blocks share one memory budget.
 *
 * <p>Writes go to the write-ahead log without a sync. After a power failure RocksDB recovers a
 * prefix of the batches, and Raft replays the rest. Failures are {@link UncheckedIOException}s.
 */
public final class Database implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Database.class);
  private static final int MIN_BLOB_BYTES = 16 << 10;
  private static final int READ_CACHE_SLOT_COUNT = 1 << 14;

  /** The keyspace, the project ID and the table ID. */
  private static final int TABLE_PREFIX_BYTES = Integer.BYTES + Long.BYTES + 1;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private static final long REFILL_PERIOD_MICROS = 10_000;

  /** How far flushes and compactions lag behind the writes. */
  public enum Debt {
    NONE,
    GROWING,
    NEAR_STALL
  }

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final RocksDB rocks;
  private final WriteOptions writeOptions;
  private final RateLimiter backgroundLimiter;
  private final View latest;
  private final ReadCache readCache;

  /** Held shared by every native call, because a call on a closed instance crashes the JVM. */
  private final StampedLock openLock = new StampedLock();

  /** Outlives the process, because opening the database does not read every block. */
  private final Path corruptionMarker;

  private volatile boolean corrupt;
  private volatile boolean lastWriteFailed;
  private volatile boolean closed;

  /** Throws {@link CorruptDataException} if the database is, or has been found, corrupt. */
  public Database(Path directory, long cacheBytes) throws IOException {
    corruptionMarker = directory.resolve("CORRUPT");
    // By default each start unpacks a new copy into /tmp, which a killed process leaves behind.
    NativeLibraryLoader.getInstance().loadLibrary(Files.createDirectories(directory).toString());
    RocksDB.loadLibrary();
    var cache = track(new LRUCache(cacheBytes));
    backgroundLimiter = track(new RateLimiter(Integer.MAX_VALUE, REFILL_PERIOD_MICROS));
    DBOptions options =
        track(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
            .setWriteBufferManager(track(new WriteBufferManager(cacheBytes / 2, cache)))
            // Manual flushing would save a system call per write, but with it RocksDB stays
            // read-only after a full disk, until it is reopened (journal/library-audit.md).
            .setManualWalFlush(false)
            .setMaxTotalWalSize(cacheBytes / 2)
            .setMaxBackgroundJobs(4)
            .setRateLimiter(backgroundLimiter)
            // The default is the limiter's rate, which would not slow writes before they stop.
            .setDelayedWriteRate(16 << 20)
            .setMaxOpenFiles(1024)
            .setBytesPerSync(1 << 20)
            .setWalBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(4);
    List<ColumnFamilyDescriptor> descriptors =
        List.of(
            new ColumnFamilyDescriptor(
                RocksDB.DEFAULT_COLUMN_FAMILY,
                newFamilyOptions(cache, cacheBytes)
                    .setCompressionType(CompressionType.LZ4_COMPRESSION)),
            new ColumnFamilyDescriptor(
                "objects".getBytes(UTF_8),
                newFamilyOptions(cache, cacheBytes)
                    .setCompressionType(CompressionType.NO_COMPRESSION)));
    try {
      rocks = track(RocksDB.open(options, directory.toString(), descriptors, families));
    } catch (RocksDBException e) {
      resources.forEach(AbstractNativeReference::close);
      if (isCorruption(e)) {
        throw new CorruptDataException(
            "The database in %s is corrupt: %s", directory, e.getStatus().getState());
      }
      throw new IOException(
          "Cannot open the database in %s: %s".formatted(directory, e.getMessage()), e);
    }
    families.forEach(resources::push);
    writeOptions = track(new WriteOptions());
    latest = new View(track(new ReadOptions()), ReadCache.LATEST);
    readCache = new ReadCache(READ_CACHE_SLOT_COUNT, () -> call(rocks::getLatestSequenceNumber));
    if (Files.exists(corruptionMarker)) {
      close();
      throw new CorruptDataException(
          "The database in %s is corrupt: %s", directory, Files.readString(corruptionMarker));
    }
  }

  /** Returns whether a checksum has failed since the database was opened. */
  public boolean isCorrupt() {
    return corrupt;
  }

  /**
   * Returns whether the last write or sync failed. After any I/O error but a full disk, RocksDB
   * refuses writes until it is reopened.
   */
  public boolean hasWriteFailure() {
    return lastWriteFailed;
  }

  /** Limits the rate at which flushes and compactions write. */
  public void setBackgroundBytesPerSecond(long bytesPerSecond) {
    run(() -> backgroundLimiter.setBytesPerSecond(bytesPerSecond));
  }

  public long countBackgroundBytes() {
    return call(backgroundLimiter::getTotalBytesThrough);
  }

  /** RocksDB slows writes down at 3 full memtables or 20 level-0 files in one family. */
  public Debt getDebt() {
    return call(() -> {
      long memtableCount = 0;
      long fileCount = 0;
      for (ColumnFamilyHandle family : families) {
        memtableCount =
            Math.max(
                memtableCount, rocks.getLongProperty(family, "rocksdb.num-immutable-mem-table"));
        fileCount =
            Math.max(
                fileCount,
                Long.parseLong(rocks.getProperty(family, "rocksdb.num-files-at-level0")));
      }
      if (memtableCount >= 3 || fileCount >= 16) {
        return Debt.NEAR_STALL;
      }
      return memtableCount == 2 || fileCount >= 10 ? Debt.GROWING : Debt.NONE;
    });
  }

  /** Returns a view in which each read sees the latest write. */
  public View latest() {
    return latest;
  }

  public SnapshotView openSnapshot() {
    return call(() -> new SnapshotView(rocks.getSnapshot()));
  }

  public Batch newBatch() {
    return new Batch();
  }

  /** Makes every finished write durable. */
  public void sync() throws IOException {
    try {
      runWrite(() -> rocks.flushWal(/* sync= */ true));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Reads every block and large value, and checks its checksum. */
  public void verifyChecksums() {
    // RocksDB's verifyChecksum skips blob files.
    for (ColumnFamilyHandle family : families) {
      run(() -> {
        try (ReadOptions options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
            RocksIterator iterator = rocks.newIterator(family, options)) {
          iterator.seekToFirst();
          while (iterator.isValid() && !closed) {
            iterator.next();
          }
          iterator.status();
        }
      });
    }
  }

  /** Returns the sum of a RocksDB property over the column families. */
  public long getProperty(String name) {
    return call(() -> rocks.getAggregatedLongProperty(name));
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (Uninterruptibles.tryLockUninterruptibly(openLock.asWriteLock(), CLOSE_TIMEOUT)) {
      resources.forEach(AbstractNativeReference::close);
    } else {
      logger.warn("Leaving the database open: a read is still running after {}", CLOSE_TIMEOUT);
    }
  }

  private ColumnFamilyOptions newFamilyOptions(LRUCache cache, long cacheBytes) {
    return track(new ColumnFamilyOptions())
        .setWriteBufferSize(cacheBytes / 8)
        .setMaxWriteBufferNumber(4)
        // Large values are pushed objects, which compaction would copy until their early deletion.
        .setEnableBlobFiles(true)
        .setMinBlobSize(MIN_BLOB_BYTES)
        .setEnableBlobGarbageCollection(true)
        // Each push looks up new object IDs and a new request ID, which are absent.
        .setMemtableWholeKeyFiltering(true)
        // A scan skips the memtables and files that have no key of its table.
        .useCappedPrefixExtractor(TABLE_PREFIX_BYTES)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true)
                .setFilterPolicy(track(new BloomFilter(10))));
  }

  private <T extends AbstractNativeReference> T track(T resource) {
    resources.push(resource);
    return resource;
  }

  private ColumnFamilyHandle getFamily(Keyspace keyspace) {
    return switch (keyspace.family()) {
      case STATE -> families.get(0);
      case OBJECTS -> families.get(1);
    };
  }

  private <T extends @Nullable Object> T call(NativeCall<T> call) {
    long stamp = closed ? 0 : openLock.tryReadLock();
    if (stamp == 0) {
      throw new UncheckedIOException(new IOException("The database is closed"));
    }
    try {
      return call.call();
    } catch (RocksDBException e) {
      throw wrapFailure(e);
    } finally {
      openLock.unlockRead(stamp);
    }
  }

  private void run(NativeAction action) {
    var _ =
        call(() -> {
          action.run();
          return true;
        });
  }

  private void runWrite(NativeAction write) {
    try {
      run(write);
      lastWriteFailed = false;
    } catch (UncheckedIOException e) {
      lastWriteFailed = true;
      throw e;
    }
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

  private static boolean isCorruption(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
  }

  private UncheckedIOException wrapFailure(RocksDBException cause) {
    if (isCorruption(cause) && !corrupt) {
      corrupt = true;
      try {
        Files.writeString(corruptionMarker, String.valueOf(cause.getMessage()));
      } catch (IOException e) {
        cause.addSuppressed(e);
      }
    }
    return new UncheckedIOException(
        new IOException("Database failure: " + cause.getMessage(), cause));
  }

  private interface NativeCall<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  private interface NativeAction {
    void run() throws RocksDBException;
  }

  /** Reads keyspaces. */
  public sealed class View {
    final ReadOptions options;
    private final long sequence;

    private View(ReadOptions options, long sequence) {
      this.sequence = sequence;
      this.options = options;
    }

    public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
      ReadOptions openOptions = requireOpen();
      byte[] encodedKey = keyspace.encodeKey(key);
      return readCache.get(
          keyspace.family(),
          encodedKey,
          sequence,
          () -> call(() -> rocks.get(getFamily(keyspace), openOptions, encodedKey)));
    }

    public KeyValueReader newReader(Keyspace keyspace) {
      return new KeyValueReader() {
        @Override
        public byte @Nullable [] get(byte[] key) {
          return View.this.get(keyspace, key);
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
      scanRange(
          keyspace, keyspace.encodeStart(), keyspace.encodeEnd(), ScanOrder.ASCENDING, visitor);
    }

    private void scanRange(
        Keyspace keyspace,
        byte[] start,
        byte[] end,
        ScanOrder order,
        BiPredicate<byte[], byte[]> visitor) {
      run(() -> {
        // Native bounds keep the iterator from stepping over deleted keys outside the range.
        try (var lowerBound = new Slice(start);
            var upperBound = new Slice(end);
            ReadOptions bounded =
                new ReadOptions(requireOpen())
                    .setTotalOrderSeek(order == ScanOrder.DESCENDING || !isInOneTable(start, end))
                    .setIterateLowerBound(lowerBound)
                    .setIterateUpperBound(upperBound);
            RocksIterator iterator = rocks.newIterator(getFamily(keyspace), bounded)) {
          boolean ascending = order == ScanOrder.ASCENDING;
          Runnable seek = ascending ? iterator::seekToFirst : iterator::seekToLast;
          Runnable advance = ascending ? iterator::next : iterator::prev;
          seek.run();
          while (iterator.isValid()
              && visitor.test(Keyspace.decodeKey(iterator.key()), iterator.value())) {
            advance.run();
          }
          iterator.status();
        }
      });
    }

    private ReadOptions requireOpen() {
      checkState(options.isOwningHandle(), "The snapshot is closed");
      return options;
    }
  }

  /** A view of one moment. It must not be closed while another thread reads from it. */
  public final class SnapshotView extends View implements AutoCloseable {
    private final Snapshot snapshot;

    private SnapshotView(Snapshot snapshot) {
      super(new ReadOptions().setSnapshot(snapshot), snapshot.getSequenceNumber());
      this.snapshot = snapshot;
    }

    @Override
    public void close() {
      boolean open = options.isOwningHandle();
      options.close();
      if (open && !closed) {
        run(() -> rocks.releaseSnapshot(snapshot));
      }
    }
  }

  /** Mutations that take effect atomically. */
  public final class Batch implements AutoCloseable {
    private final WriteBatch batch = new WriteBatch();
    private final List<ReadCache.Row> rows = new ArrayList<>();
    private boolean deletesRange;

    private Batch() {}

    public KeyValueWriter newWriter(Keyspace keyspace) {
      return new KeyValueWriter() {
        @Override
        public void put(byte[] key, byte[] value) {
          byte[] encodedKey = keyspace.encodeKey(key);
          run(() -> batch.put(getFamily(keyspace), encodedKey, value));
          rows.add(new ReadCache.Row(keyspace.family(), encodedKey, value));
        }

        @Override
        public void delete(byte[] key) {
          byte[] encodedKey = keyspace.encodeKey(key);
          run(() -> batch.delete(getFamily(keyspace), encodedKey));
          rows.add(new ReadCache.Row(keyspace.family(), encodedKey, null));
        }
      };
    }

    public void deleteAll(Keyspace keyspace) {
      deletesRange = true;
      run(() ->
          batch.deleteRange(getFamily(keyspace), keyspace.encodeStart(), keyspace.encodeEnd()));
    }

    public long getSizeBytes() {
      return batch.getDataSize();
    }

    /** Writes the mutations and empties the batch. */
    public void write() {
      Runnable write = () -> runWrite(() -> rocks.write(writeOptions, batch));
      if (deletesRange) {
        readCache.writeAndClear(write);
      } else {
        readCache.writeThrough(rows, write);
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
}
