package dev.legate.storage.io;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Striped;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.BackgroundWork;
import dev.legate.storage.scheduler.MonotonicClock;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/**
 * A store's directory: temporary files, durable renames and the free-space guard.
 *
 * <p>Uploads stop at {@code minimumFreeBytes}. Replication and repacking continue down to half of
 * that, and the rest is reserved for the Raft log and the database.
 */
public final class Disk {
  private static final long MAX_BYTES_DENIED_TO_READS = 1L << 30;

  /** Large files are synced this often, which bounds the dirty pages that delay the Raft log. */
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  /** What a user's sync can wait behind: under a millisecond of a solid-state disk. */
  private static final long BACKGROUND_SYNC_INTERVAL_BYTES = 256 << 10;

  private static final Duration FREE_SPACE_MAX_AGE = Duration.ofMillis(250);

  /** Makes "check the time, then delete" atomic with respect to a new use of the same file. */
  private static final Striped<Lock> PATH_LOCKS = Striped.lock(64);

  private final Path root;
  private final Cache<Path, Boolean> syncedPaths = Caffeine.newBuilder().maximumSize(4096).build();
  private final Admission admission;
  private final BackgroundWork background;
  private final Path temporaryDirectory;
  private final long minimumFreeBytes;
  private final FileStore fileSystem;
  private final Supplier<Long> recentFreeBytes =
      Suppliers.memoizeWithExpiration(this::getFreeBytes, FREE_SPACE_MAX_AGE);
  private final AtomicLong temporaryFileCount = new AtomicLong();

  /** Creates a directory that no background work writes to. */
  public Disk(Path root, long minimumFreeBytes, Admission admission) throws IOException {
    this(
        root,
        minimumFreeBytes,
        admission,
        new BackgroundWork(MonotonicClock.SYSTEM, /* timeShare= */ 1, () -> false));
  }

  /** Deletes the temporary files of earlier runs, so the caller must own {@code root}. */
  public Disk(Path root, long minimumFreeBytes, Admission admission, BackgroundWork background)
      throws IOException {
    this.background = background;
    this.admission = admission;
    this.root = root;
    this.minimumFreeBytes = minimumFreeBytes;
    this.temporaryDirectory = root.resolve("tmp");
    deleteRecursively(temporaryDirectory);
    this.fileSystem = Files.getFileStore(Files.createDirectories(temporaryDirectory));
  }

  public Spool newSpool(long expectedSize, int memoryLimit) {
    return new Spool(this, admission, expectedSize, memoryLimit);
  }

  /** Returns a spool for content that is expected to be large. */
  public Spool newFileSpool() {
    return newSpool(0, 0);
  }

  public RecordTable newRecordTable(int recordBytes) {
    return new RecordTable(this, admission.getCurrentTask().newReservation(), recordBytes);
  }

  public BackgroundWork getBackgroundWork() {
    return background;
  }

  /**
   * Returns how many bytes this thread may write to a file between two calls of {@link #syncFile}.
   */
  public long getSyncIntervalBytes() {
    return BackgroundWork.isThreadMarked() && background.hasUsers()
        ? BACKGROUND_SYNC_INTERVAL_BYTES
        : SYNC_INTERVAL_BYTES;
  }

  public void syncFile(FileChannel file, boolean metaData) throws IOException {
    try (var _ = background.startSync()) {
      file.force(metaData);
    }
  }

  public Path newTemporaryPath() {
    return temporaryDirectory.resolve(temporaryFileCount.incrementAndGet() + ".tmp");
  }

  /** Renames a synced file, and syncs the directory entries that lead to {@code target}. */
  public void publish(Path source, Path target) throws IOException {
    syncedPaths.invalidate(target);
    Path directory = requireNonNull(target.getParent());
    if (!Files.isDirectory(directory)) {
      syncedPaths.invalidate(directory);
      Files.createDirectories(directory);
    }
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
    ensureParentsSynced(directory);
    syncedPaths.put(target, true);
  }

  /** Syncs the directory entries from the store's root down to {@code path}. */
  public void syncParents(Path path) throws IOException {
    for (Path entry = path; entry.startsWith(root); entry = requireNonNull(entry.getParent())) {
      syncDirectory(requireNonNull(entry.getParent()));
    }
    syncedPaths.put(path, true);
  }

  /** Like {@link #syncParents}, but free for a file that was published or synced recently. */
  public void ensureParentsSynced(Path path) throws IOException {
    if (syncedPaths.getIfPresent(path) == null) {
      syncParents(path);
    }
  }

  public long getFreeBytes() {
    try {
      return fileSystem.getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean hasSpaceForUpload() {
    return recentFreeBytes.get() >= minimumFreeBytes;
  }

  public void requireSpaceForUpload() {
    requireFreeBytes(recentFreeBytes.get(), minimumFreeBytes, Refusal.Detail.NO_SPACE_FOR_UPLOAD);
  }

  public void requireReserve() {
    requireFreeBytes(getFreeBytes(), minimumFreeBytes / 2, Refusal.Detail.NO_DETAIL);
  }

  /** Reads may use a part of the reserve, so that a nearly full node still serves fetches. */
  void requireSpaceForRead() {
    requireFreeBytes(
        getFreeBytes(),
        Math.min(minimumFreeBytes / 4, MAX_BYTES_DENIED_TO_READS),
        Refusal.Detail.NO_DETAIL);
  }

  /** Returns whether the disk has free space, and takes a synced write in {@code directory}. */
  public boolean isWritable(Path directory) {
    Path probe = directory.resolve("write-probe");
    try {
      requireReserve();
      try (var output = new FileOutputStream(probe.toFile())) {
        output.write(0);
        output.getFD().sync();
      }
      Files.delete(probe);
      return true;
    } catch (IOException | UncheckedIOException | RefusedException _) {
      return false;
    }
  }

  /** Marks a file as used now, and returns whether it exists. */
  @CanIgnoreReturnValue
  public static boolean touch(Path path) throws IOException {
    try (var _ = lockPath(path)) {
      Files.setLastModifiedTime(path, FileTime.from(Instant.now()));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  public static Optional<FileTime> findModificationTime(Path path) throws IOException {
    try {
      return Optional.of(Files.getLastModifiedTime(path));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Deletes a file unless it has been touched or published again, and returns whether it did. */
  public static boolean deleteIfUnmodified(Path path, FileTime expectedTime) throws IOException {
    try (var _ = lockPath(path)) {
      return findModificationTime(path).equals(Optional.of(expectedTime))
          && Files.deleteIfExists(path);
    }
  }

  public static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Returns the entries of {@code directory}, or none if it does not exist. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    return Files.isDirectory(directory) ? MoreFiles.listFiles(directory) : List.of();
  }

  /** Like {@link #listDirectory}, without the entry that the root of a new file system has. */
  public static List<Path> listUserFiles(Path directory) throws IOException {
    return listDirectory(directory).stream().filter(path -> !path.endsWith("lost+found")).toList();
  }

  private static Closeable lockPath(Path path) {
    Lock lock = PATH_LOCKS.get(path);
    lock.lock();
    return lock::unlock;
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static void requireFreeBytes(long freeBytes, long requiredBytes, Refusal.Detail detail) {
    if (freeBytes < requiredBytes) {
      throw new RefusedException(
          Refusal.newBuilder()
              .setCode(Code.UNAVAILABLE)
              .setDetail(detail)
              .setMessage(
                  "the server's disk is nearly full (%d MiB free, %d MiB required); contact an administrator"
                      .formatted(freeBytes >> 20, requiredBytes >> 20))
              .build());
    }
  }
}
