package dev.legate.storage;

import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.Task;
import dev.legate.storage.db.Database;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.ObjectCaches;
import dev.legate.storage.pack.PackBuilder;
import dev.legate.storage.scheduler.BackgroundWork;
import dev.legate.storage.scheduler.Scheduler;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.ObjectId;

/** What the shards of a node share. */
record NodeResources(
    StorageConfig config,
    Database database,
    StoreFormat format,
    Disk disk,
    ObjectCaches caches,
    Admission admission,
    Scheduler scheduler,
    Admission.Job maintenanceJob,
    Admission.Job transferJob,
    StorageMeters meters,
    AtomicReference<LongFunction<Set<ObjectId>>> purgeList,
    LoadingCache<ProjectObjects, TipFindings> tipFindings,
    List<Predicate<ObjectId>> allowLists) {
  boolean isAllowedObject(ObjectId id) {
    return allowLists.stream().anyMatch(list -> list.test(id));
  }

  BackgroundWork background() {
    return disk.getBackgroundWork();
  }

  Task startMaintenance() {
    return startStreamingTask(maintenanceJob);
  }

  /** Starts work for another node or site, which unlike maintenance has no limit on processors. */
  Task startTransfer() {
    return startStreamingTask(transferJob);
  }

  private static Task startStreamingTask(Admission.Job job) {
    Task task = job.startTask();
    task.getWorkingSet().assumeStreaming();
    return task;
  }

  /**
   * Returns the most objects that a repack may hold on the heap, in half of what a job can reserve.
   */
  long getMaxRepackObjectCount() {
    return admission.getMaxJobBytes() / 2 / PackBuilder.HEAP_BYTES_PER_OBJECT;
  }
}
