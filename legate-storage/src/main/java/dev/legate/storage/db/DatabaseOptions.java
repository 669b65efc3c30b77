package dev.legate.storage.db;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBufferManager;

/** The RocksDB options of a {@link Database}, and the native objects that they refer to. */
final class DatabaseOptions implements AutoCloseable {
  private static final int MIN_BLOB_BYTES = 16 << 10;

  /** The keyspace, the project ID and the table ID. */
  static final int TABLE_PREFIX_BYTES = Integer.BYTES + Long.BYTES + 1;

  private static final long REFILL_PERIOD_MICROS = 10_000;

  /**
   * Keeps scans from evicting index and filter blocks. The default is 0.5 in C++, but 0 in Java.
   */
  private static final double HIGH_PRIORITY_RATIO = 0.5;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final RateLimiter backgroundLimiter;
  private final DBOptions instanceOptions;
  private final List<ColumnFamilyDescriptor> familyDescriptors;

  DatabaseOptions(long cacheBytes) {
    var cache =
        track(
            new LRUCache(
                cacheBytes,
                /* numShardBits= */ -1,
                /* strictCapacityLimit= */ false,
                HIGH_PRIORITY_RATIO));
    backgroundLimiter = track(new RateLimiter(Integer.MAX_VALUE, REFILL_PERIOD_MICROS));
    instanceOptions =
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
            // A flush waits for its previous range, and so builds no queue in front of the Raft
            // log.
            .setStrictBytesPerSync(true)
            .setBytesPerSync(512 << 10)
            // The writer would wait for those ranges too. See Database.syncIfDue.
            .setWalBytesPerSync(0)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(4);
    familyDescriptors =
        List.of(
            new ColumnFamilyDescriptor(
                RocksDB.DEFAULT_COLUMN_FAMILY,
                newFamilyOptions(cache, cacheBytes)
                    .setCompressionType(CompressionType.LZ4_COMPRESSION)),
            new ColumnFamilyDescriptor(
                "objects".getBytes(UTF_8),
                newFamilyOptions(cache, cacheBytes)
                    .setCompressionType(CompressionType.NO_COMPRESSION)));
  }

  DBOptions instanceOptions() {
    return instanceOptions;
  }

  List<ColumnFamilyDescriptor> familyDescriptors() {
    return familyDescriptors;
  }

  RateLimiter backgroundLimiter() {
    return backgroundLimiter;
  }

  @Override
  public void close() {
    resources.forEach(AbstractNativeReference::close);
  }

  private ColumnFamilyOptions newFamilyOptions(LRUCache cache, long cacheBytes) {
    // A table's next write is mostly beside its last one. The Java API has no setter for this.
    // RocksDB omits the hints only for batches that it inserts in parallel.
    Properties hints = new Properties();
    hints.setProperty("memtable_insert_with_hint_prefix_extractor", "capped:" + TABLE_PREFIX_BYTES);
    return track(requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(hints)))
        .setWriteBufferSize(cacheBytes / 8)
        .setMaxWriteBufferNumber(4)
        // Large values are pushed objects, which compaction would copy until their early deletion.
        .setEnableBlobFiles(true)
        .setMinBlobSize(MIN_BLOB_BYTES)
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
}
