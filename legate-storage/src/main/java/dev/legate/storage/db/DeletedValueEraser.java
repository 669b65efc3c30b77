package dev.legate.storage.db;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;

/** Removes deleted values from the files of a database, by having all of its files replaced. */
public final class DeletedValueEraser {
  private static final byte[] UNUSED_KEY = "unused".getBytes(UTF_8);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(5);
  private static final int RETRY_DELAY_FACTOR = 10;

  private final Database database;
  private final Path directory;
  private final AtomicLong requestedSequence = new AtomicLong();
  private final List<Path> oldFiles = new ArrayList<>();
  private final Stopwatch sinceCompaction = Stopwatch.createStarted();
  private Duration retryDelay = Duration.ZERO;
  private long compactedSequence;
  private volatile long erasedSequence;

  public DeletedValueEraser(Database database, Path directory) {
    this.database = database;
    this.directory = directory;
  }

  /**
   * Requests the erasure of all values deleted so far. Returns the argument for {@link #isErased}.
   */
  public long requestErasure() {
    return requestedSequence.accumulateAndGet(
        database.call(database.rocks()::getLatestSequenceNumber), Math::max);
  }

  public boolean isErased(long sequence) {
    return erasedSequence >= sequence;
  }

  /** Continues the requested erasure, if any. Calls must not overlap. */
  public void advanceErasure() throws IOException {
    checkOldFiles();
    long sequence = requestedSequence.get();
    if (isErased(sequence)
        || (!oldFiles.isEmpty() && sinceCompaction.elapsed().compareTo(retryDelay) < 0)
        || hasSnapshotBefore(sequence)) {
      return;
    }
    sinceCompaction.reset().start();
    List<Path> files = flushAndListFiles();
    database.compactAll(BottommostLevelCompaction.kForce);
    retryDelay = sinceCompaction.elapsed().multipliedBy(RETRY_DELAY_FACTOR).plus(MIN_RETRY_DELAY);
    oldFiles.clear();
    oldFiles.addAll(files);
    compactedSequence = sequence;
    checkOldFiles();
  }

  /** An open iterator keeps a replaced file on the disk. */
  private void checkOldFiles() {
    oldFiles.removeIf(Files::notExists);
    if (oldFiles.isEmpty()) {
      erasedSequence = compactedSequence;
    }
  }

  /** A compaction copies the deleted values that an open snapshot can read. */
  private boolean hasSnapshotBefore(long sequence) {
    long oldestSequence =
        database.call(() -> database.rocks().getLongProperty("rocksdb.oldest-snapshot-sequence"));
    return oldestSequence != 0 && oldestSequence < sequence;
  }

  private List<Path> flushAndListFiles() throws IOException {
    List<Path> files = new ArrayList<>(listFiles(".log"));
    // A flush of empty memtables would not replace the write-ahead log.
    try (DatabaseBatch batch = database.newBatch()) {
      batch.newWriter(Keyspace.NODE).delete(UNUSED_KEY);
      batch.write();
    }
    database.flushMemtables();
    files.addAll(listFiles(".sst"));
    files.addAll(listFiles(".blob"));
    return files;
  }

  private List<Path> listFiles(String suffix) throws IOException {
    return Disk.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }
}
