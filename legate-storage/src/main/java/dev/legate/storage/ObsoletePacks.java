package dev.legate.storage;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import dev.legate.core.kv.Tables;
import dev.legate.core.stream.LogView;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The packs of a shard that this node no longer reads, but that another node or site may still ask
 * for. The list is kept in memory, and the scrub finds what a restart has dropped from it.
 */
public final class ObsoletePacks {
  private final ShardStore shard;
  private final SetMultimap<Long, Path> pathsByProject = HashMultimap.create();

  ObsoletePacks(ShardStore shard) {
    this.shard = shard;
  }

  public synchronized boolean isEmpty() {
    return pathsByProject.isEmpty();
  }

  /** Deletes the packs that nothing refers to, and that nobody has used since {@code cutoff}. */
  public void deleteUnusedSince(Instant cutoff) throws IOException {
    SetMultimap<Long, Path> paths = copyPaths();
    for (long projectId : paths.keySet()) {
      ProjectObjects project = shard.objects(projectId);
      if (hasBacklog(projectId, cutoff)
          || shard.getMaintenance().getRepacker().isRunning(project)) {
        continue;
      }
      List<Path> unused = new ArrayList<>();
      for (Path path : paths.get(projectId)) {
        if (Disk.findModificationTime(path)
            .map(time -> time.toInstant().isBefore(cutoff))
            .orElse(true)) {
          unused.add(path);
        }
      }
      FileCleanup.deleteObsoletePacks(project, unused, cutoff);
      removeAll(projectId, unused);
    }
  }

  synchronized void add(long projectId, String sha256) {
    pathsByProject.put(projectId, shard.objects(projectId).getSource().getPackPath(sha256));
  }

  /** Adds every pack of the shard, whose state is about to be replaced. */
  void addAllCurrent() {
    try (ShardSnapshot snapshot = shard.openSnapshot()) {
      for (long projectId : snapshot.listProjectIds()) {
        snapshot.listReferencedPacks(projectId).forEach(pack -> add(projectId, pack.getSha256()));
      }
    }
  }

  /** Returns whether a peer lacks a record from before {@code cutoff}. */
  private boolean hasBacklog(long projectId, Instant cutoff) {
    LogView log = new LogView(new Tables(shard.reader(), projectId));
    return log.state().getOutboxesMap().values().stream()
        .flatMap(outbox -> log.findOldestMissing(outbox.getAcknowledged()).stream())
        .anyMatch(oldest -> Instant.ofEpochMilli(oldest.record().getTimeMillis()).isBefore(cutoff));
  }

  private synchronized SetMultimap<Long, Path> copyPaths() {
    return ImmutableSetMultimap.copyOf(pathsByProject);
  }

  private synchronized void removeAll(long projectId, List<Path> paths) {
    paths.forEach(path -> pathsByProject.remove(projectId, path));
  }
}
