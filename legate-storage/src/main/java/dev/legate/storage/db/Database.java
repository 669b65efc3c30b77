package dev.legate.storage.db;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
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
  private static final int READ_CACHE_SLOT_COUNT = 1 << 14;

  private static final long MAX_UNSYNCED_BYTES = 1 << 20;
  private static final double DEFAULT_BLOB_AGE_CUTOFF = 0.25;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  /** How far flushes and compactions lag behind the writes. */
  public enum Debt {
    NONE,
    GROWING,
    NEAR_STALL
  }

  private final DatabaseOptions options;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final RocksDB rocks;
  private final WriteOptions writeOptions;
  private final DatabaseView latest;
  private final ReadCache readCache;
  private final EmptyRangeCache emptyRanges;
  private final LongAdder scannedEntries = new LongAdder();
  private final AtomicLong unsyncedBytes = new AtomicLong();

  /** Held shared by every native call, because a call on a closed instance crashes the JVM. */
  private final StampedLock openLock = new StampedLock();

  /** Outlives the process, because opening the database does not read every block. */
  private final Path corruptionMarker;

  private volatile boolean compacting;
  private volatile boolean corrupt;
  private volatile boolean lastWriteFailed;
  private volatile boolean closed;

  /** Throws {@link CorruptDataException} if the database is, or has been found, corrupt. */
  public Database(Path directory, long cacheBytes) throws IOException {
    corruptionMarker = directory.resolve("CORRUPT");
    // By default each start unpacks a new copy into /tmp, which a killed process leaves behind.
    NativeLibraryLoader.getInstance().loadLibrary(Files.createDirectories(directory).toString());
    RocksDB.loadLibrary();
    options = new DatabaseOptions(cacheBytes);
    try {
      rocks =
          RocksDB.open(
              options.instanceOptions(),
              directory.toString(),
              options.familyDescriptors(),
              families);
    } catch (RocksDBException e) {
      options.close();
      if (isCorruption(e) || lacksManifest(directory)) {
        throw new CorruptDataException(
            "The database in %s is corrupt: %s", directory, e.getStatus().getState());
      }
      throw new IOException(
          "Cannot open the database in %s: %s".formatted(directory, e.getMessage()), e);
    }
    writeOptions = new WriteOptions();
    latest = new DatabaseView(this, new ReadOptions(), ReadCache.LATEST);
    LongSupplier latestSequence = () -> call(rocks::getLatestSequenceNumber);
    readCache = new ReadCache(READ_CACHE_SLOT_COUNT, latestSequence);
    emptyRanges = new EmptyRangeCache(latestSequence);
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
    run(() -> options.backgroundLimiter().setBytesPerSecond(bytesPerSecond));
  }

  public long countBackgroundBytes() {
    return call(options.backgroundLimiter()::getTotalBytesThrough);
  }

  /**
   * Warns early: RocksDB slows writes down at 3 full memtables or 20 level-0 files in one family.
   */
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

  /**
   * Lets compactions reclaim blob files while more than half of a family's are garbage, which
   * bounds both the space and the copying. RocksDB itself would copy the oldest quarter of the
   * files in every compaction, so that a growing backlog cost quadratic time.
   */
  public void adjustBlobCollection() {
    if (compacting) {
      return;
    }
    for (ColumnFamilyHandle family : families) {
      run(() -> {
        boolean due =
            2 * rocks.getLongProperty(family, "rocksdb.live-blob-file-garbage-size")
                > rocks.getLongProperty(family, "rocksdb.live-blob-file-size");
        // Setting an option syncs a file.
        if (due != rocks.getOptions(family).enableBlobGarbageCollection()) {
          rocks.setOptions(family, createBlobOptions(due, DEFAULT_BLOB_AGE_CUTOFF));
        }
      });
    }
  }

  /** Rewrites the whole database without its deleted values. {@link #close} cancels it. */
  public void compactAll() {
    compactAll(BottommostLevelCompaction.kForceOptimized);
  }

  void compactAll(BottommostLevelCompaction bottommostLevel) {
    compacting = true;
    try (CompactRangeOptions range =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(bottommostLevel)) {
      for (ColumnFamilyHandle family : families) {
        run(() -> {
          // One live value would otherwise keep its whole blob file.
          rocks.setOptions(family, createBlobOptions(/* collects= */ true, /* ageCutoff= */ 1));
          try {
            rocks.compactRange(family, null, null, range);
          } finally {
            rocks.setOptions(
                family, createBlobOptions(/* collects= */ false, DEFAULT_BLOB_AGE_CUTOFF));
          }
        });
      }
    } finally {
      compacting = false;
    }
  }

  /** Returns the size of the table and blob files. */
  public long getSizeBytes() {
    return getProperty("rocksdb.total-sst-files-size")
        + getProperty("rocksdb.total-blob-file-size");
  }

  /** Returns a view in which each read sees the latest write. */
  public DatabaseView latest() {
    return latest;
  }

  public DatabaseSnapshot openSnapshot() {
    return call(() -> new DatabaseSnapshot(this, rocks.getSnapshot()));
  }

  public DatabaseBatch newBatch() {
    return new DatabaseBatch(this);
  }

  /** Makes every finished write durable. */
  public void sync() throws IOException {
    unsyncedBytes.set(0);
    try {
      runWrite(() -> rocks.flushWal(/* sync= */ true));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /**
   * Bounds the dirty pages of the write-ahead log, behind which the Raft log's syncs would queue.
   * Writers do not wait for this sync, unlike for RocksDB's own (journal/apply-stall.md).
   */
  public void syncIfDue() throws IOException {
    if (unsyncedBytes.get() >= MAX_UNSYNCED_BYTES) {
      sync();
    }
  }

  /** Reads every block and large value, and checks its checksum. */
  public void verifyChecksums() {
    // RocksDB's verifyChecksum skips blob files.
    for (ColumnFamilyHandle family : families) {
      run(() -> {
        try (ReadOptions readOptions =
                new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
            RocksIterator iterator = rocks.newIterator(family, readOptions)) {
          iterator.seekToFirst();
          while (iterator.isValid() && !closed) {
            iterator.next();
          }
          iterator.status();
        }
      });
    }
  }

  /** Counts the entries that range scans have passed. */
  public LongAdder scannedEntries() {
    return scannedEntries;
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
    rocks.cancelAllBackgroundWork(/* wait= */ false);
    if (Uninterruptibles.tryLockUninterruptibly(openLock.asWriteLock(), CLOSE_TIMEOUT)) {
      latest.options.close();
      writeOptions.close();
      families.forEach(ColumnFamilyHandle::close);
      rocks.close();
      options.close();
    } else {
      logger.warn("Leaving the database open: a read is still running after {}", CLOSE_TIMEOUT);
    }
  }

  /** Calls on the result belong inside {@link #call} or {@link #run}. */
  RocksDB rocks() {
    return rocks;
  }

  void flushMemtables() {
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
      run(() -> rocks.flush(flush, families));
    }
  }

  ReadCache readCache() {
    return readCache;
  }

  /** Covers the family {@code STATE}. */
  EmptyRangeCache emptyRanges() {
    return emptyRanges;
  }

  boolean isClosed() {
    return closed;
  }

  void writeBatch(WriteBatch batch) {
    runWrite(() -> rocks.write(writeOptions, batch));
    unsyncedBytes.addAndGet(batch.getDataSize());
  }

  ColumnFamilyHandle getFamily(Keyspace keyspace) {
    return switch (keyspace.family()) {
      case STATE -> families.get(0);
      case OBJECTS -> families.get(1);
    };
  }

  <T extends @Nullable Object> T call(NativeCall<T> call) {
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

  void run(NativeAction action) {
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

  private static MutableColumnFamilyOptions createBlobOptions(boolean collects, double ageCutoff) {
    return MutableColumnFamilyOptions.builder()
        .setEnableBlobGarbageCollection(collects)
        .setBlobGarbageCollectionAgeCutoff(ageCutoff)
        .build();
  }

  /** RocksDB reports this as an I/O error, although no retry can succeed. */
  private static boolean lacksManifest(Path directory) throws IOException {
    Path current = directory.resolve("CURRENT");
    if (!Files.exists(current)) {
      return false;
    }
    String manifestName = Files.readString(current, ISO_8859_1).strip();
    return Disk.listDirectory(directory).stream()
        .noneMatch(file -> file.getFileName().toString().equals(manifestName));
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

  interface NativeCall<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  interface NativeAction {
    void run() throws RocksDBException;
  }
}
