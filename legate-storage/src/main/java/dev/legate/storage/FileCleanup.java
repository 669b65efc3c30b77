package dev.legate.storage;

import com.google.common.collect.Lists;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;

/** Deletes the files that a project no longer refers to. */
final class FileCleanup {
  private final ProjectObjects project;
  private final Function<ShardSnapshot, Collection<StoredFile>> listReferenced;

  /** The files to delete. One whose time changes has been written or asked for again. */
  private final Map<Path, FileTime> modificationTimes = new HashMap<>();

  private FileCleanup(
      ProjectObjects project, Function<ShardSnapshot, Collection<StoredFile>> listReferenced) {
    this.project = project;
    this.listReferenced = listReferenced;
  }

  /**
   * Deletes the replaced packs that this node wrote for itself. A reader that still needs one has
   * it open, or moves to its successor. Peers may ask for a received pack, so it joins the {@link
   * ObsoletePacks}.
   */
  static void deleteReplacedPacks(ProjectObjects project, List<PackInfo> packs) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (PackInfo pack : packs) {
      if (pack.getKind() == PackInfo.Kind.RECEIVED) {
        project.getShard().obsoletePacks().add(project.getProjectId(), pack.getSha256());
      } else {
        paths.add(project.getSource().getPackPath(pack.getSha256()));
      }
    }
    selectUnused(
            project,
            paths,
            Instant.MAX,
            snapshot ->
                Lists.transform(
                    snapshot.getObjectTables(project.getProjectId()).getManifest().getPacksList(),
                    PackFiles::toStoredFile))
        .deleteFiles();
  }

  /** Deletes the unreferenced {@code packs} that nobody has used since {@code cutoff}. */
  static void deleteObsoletePacks(ProjectObjects project, List<Path> packs, Instant cutoff)
      throws IOException {
    selectUnused(
            project,
            packs,
            cutoff,
            snapshot -> snapshot.listReferencedPacks(project.getProjectId()))
        .deleteFiles();
  }

  /**
   * Passes the unreferenced and partial files that nobody has used since {@code cutoff} to the
   * shard's {@link OrphanFiles}, which deletes them.
   */
  static void deleteOrphans(ProjectObjects project, Instant cutoff) throws IOException {
    deleteOrphans(project, Disk.listDirectory(project.getSource().directory()), cutoff);
  }

  static void deleteOrphans(ProjectObjects project, List<Path> candidates, Instant cutoff)
      throws IOException {
    FileCleanup cleanup =
        selectUnused(
            project,
            candidates,
            cutoff,
            snapshot -> snapshot.listReferencedFiles(project.getProjectId()));
    if (cleanup.excludeReferenced()) {
      project.getShard().getOrphanFiles().addCandidates(cleanup.modificationTimes, cleanup);
    }
  }

  /** Returns whether a repack or a project snapshot may yet come to refer to stored files. */
  boolean hasUnfinishedWriter() {
    return project.getShard().getMaintenance().getRepacker().isRunning(project)
        || project.readLogState().getNextSnapshotChunk() > 0;
  }

  void deleteFiles() throws IOException {
    if (excludeReferenced()) {
      deleteOrDefer(project.getShard().getAppliedPosition().index());
    }
  }

  private static FileCleanup selectUnused(
      ProjectObjects project,
      List<Path> candidates,
      Instant cutoff,
      Function<ShardSnapshot, Collection<StoredFile>> listReferenced)
      throws IOException {
    FileCleanup cleanup = new FileCleanup(project, listReferenced);
    for (Path path : candidates) {
      Disk.findModificationTime(path)
          .filter(time -> time.toInstant().isBefore(cutoff))
          .ifPresent(time -> cleanup.modificationTimes.put(path, time));
    }
    return cleanup;
  }

  /** Waits for snapshot transfers, and until nobody needs the files of {@code index}. */
  private void deleteOrDefer(long index) throws IOException {
    ShardStore shard = project.getShard();
    Lock lock = shard.getFileDeletionLock();
    if (shard.getRetainedIndex() <= index || !lock.tryLock()) {
      shard.getMaintenance().deferCleanup(project, () -> deleteOrDefer(index));
      return;
    }
    try {
      if (excludeReferenced()) {
        // Otherwise a power failure could bring back a state that refers to them.
        shard.flush();
      }
      for (Map.Entry<Path, FileTime> file : modificationTimes.entrySet()) {
        if (Disk.deleteIfUnmodified(file.getKey(), file.getValue())) {
          project.getSource().caches().invalidatePack(file.getKey());
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether any file remains to be deleted. */
  private boolean excludeReferenced() {
    // First, because a push commits before it closes its quarantine.
    modificationTimes
        .keySet()
        .removeIf(project.getSource().caches().getQuarantinedFiles()::contains);
    if (!modificationTimes.isEmpty()) {
      try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
        listReferenced
            .apply(snapshot)
            .forEach(file -> modificationTimes.remove(project.files().getPath(file)));
      }
    }
    return !modificationTimes.isEmpty();
  }
}
