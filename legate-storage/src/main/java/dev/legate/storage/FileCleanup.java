package dev.legate.storage;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;

/** Deletes the files that a project no longer refers to. */
final class FileCleanup {
  private FileCleanup() {}

  /**
   * Deletes the replaced packs that this node wrote for itself. A reader that still needs one has
   * it open, or moves to its successor. Peers may ask for a received pack, so it expires as an
   * orphan.
   */
  static void deleteReplacedPacks(ProjectObjects project, List<PackInfo> packs) throws IOException {
    List<Path> paths =
        packs.stream()
            .filter(pack -> pack.getKind() != PackInfo.Kind.RECEIVED)
            .map(pack -> project.getSource().getPackPath(pack.getSha256()))
            .toList();
    deleteUnreferenced(
        project,
        paths,
        Instant.MAX,
        snapshot ->
            Lists.transform(
                snapshot.getObjectTables(project.getProjectId()).getManifest().getPacksList(),
                PackFiles::toStoredFile));
  }

  /** Deletes the unreferenced and partial files that nobody has used since {@code cutoff}. */
  static void deleteOrphans(ProjectObjects project, Instant cutoff) throws IOException {
    // After a long outage, an old file may belong to a committed entry that awaits its replay.
    if (!project.getShard().hasAdvanced()) {
      return;
    }
    deleteUnreferenced(
        project,
        Disk.listDirectory(project.getSource().directory()),
        cutoff,
        snapshot -> snapshot.listReferencedFiles(project.getProjectId()));
  }

  private static void deleteUnreferenced(
      ProjectObjects project,
      List<Path> candidates,
      Instant cutoff,
      Function<ShardSnapshot, Collection<StoredFile>> listReferenced)
      throws IOException {
    ShardStore shard = project.getShard();
    Lock lock = shard.getFileDeletionLock();
    // During a snapshot transfer the files are left for the next scrub.
    if (candidates.isEmpty()
        || !Uninterruptibles.tryLockUninterruptibly(lock, Duration.ofSeconds(1))) {
      return;
    }
    try (ShardSnapshot snapshot = shard.openSnapshot()) {
      FileStore files = project.files();
      Set<Path> unreferenced = new HashSet<>(candidates);
      listReferenced.apply(snapshot).forEach(file -> unreferenced.remove(files.getPath(file)));
      if (!unreferenced.isEmpty()) {
        // Otherwise a power failure could bring back a state that refers to them.
        shard.flush();
      }
      for (Path path : unreferenced) {
        files.deleteIfUnusedSince(path, cutoff);
      }
    } finally {
      lock.unlock();
    }
  }
}
