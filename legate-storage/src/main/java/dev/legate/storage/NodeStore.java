package dev.legate.storage;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.Task;
import dev.legate.storage.db.Database;
import dev.legate.storage.db.DeletedValueEraser;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.ObjectCaches;
import dev.legate.storage.scheduler.BackgroundWork;
import dev.legate.storage.scheduler.MonotonicClock;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.ObjectId;

/** All persistent state of one node, except its Raft logs. */
public final class NodeStore implements AutoCloseable {

  private static final String DATABASE_DIRECTORY = "database";

  private final Path directory;
  private final NodeResources resources;
  private final Map<Integer, ShardStore> shards = new ConcurrentHashMap<>();
  private final DiskPacer pacer;
  private final Maintenance maintenance;
  private final PeriodicTask compaction;
  private final PeriodicTask unmapping;
  private final ObjectEraser eraser;

  private NodeStore(Path directory, NodeResources resources) throws IOException {
    this.directory = directory;
    this.resources = resources;
    this.pacer = new DiskPacer(resources, directory.resolve(DATABASE_DIRECTORY, "sync-probe"));
    this.maintenance =
        new Maintenance(resources, pacer, shards.values(), directory.resolve("last-scrub"));
    var backlogCompactor = new BacklogCompactor(resources, shards.values());
    var valueEraser =
        new DeletedValueEraser(resources.database(), directory.resolve(DATABASE_DIRECTORY));
    this.compaction =
        resources
            .scheduler()
            .createWorker(
                "backlog-compaction",
                Duration.ofSeconds(1),
                () -> {
                  valueEraser.advanceErasure();
                  backlogCompactor.compactIfDelivered();
                  return false;
                });
    compaction.start();
    this.eraser =
        new ObjectEraser(resources.database(), shards.values(), valueEraser, compaction::signal);
    this.unmapping =
        resources
            .scheduler()
            .repeat(
                "unmap-deleted-packs",
                Duration.ofSeconds(10),
                resources.caches().getMappedIndexes()::unmapDeletedPacks);
  }

  /** Opens or creates the store and starts its background maintenance. It reads no project. */
  public static NodeStore open(
      Path directory,
      StorageConfig config,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters)
      throws IOException {
    Path root = directory.toAbsolutePath().normalize();
    // Opened first, because its lock keeps a second process out of the directory.
    var database = new Database(root.resolve(DATABASE_DIRECTORY), config.databaseCacheBytes());
    try {
      var format = new StoreFormat(database, root);
      var background =
          new BackgroundWork(
              MonotonicClock.SYSTEM, config.backgroundShare(), admission::hasIdleProcessors);
      background.registerGauges(meters);
      var disk = new Disk(root, config.minimumFreeBytes(), admission, background);
      disk.syncParents(root.resolve(DATABASE_DIRECTORY));
      return new NodeStore(
          root,
          new NodeResources(
              config,
              database,
              format,
              disk,
              new ObjectCaches(config.objectCacheBytes()),
              admission,
              scheduler,
              admission.newJob("maintenance", config.maintenanceProcessors()),
              admission.newJob("replication", Double.MAX_VALUE),
              StorageMeters.register(meters, database, disk),
              new AtomicReference<>(_ -> Set.of()),
              Caffeine.newBuilder()
                  .executor(Runnable::run)
                  .expireAfterAccess(Duration.ofHours(1))
                  .build(_ -> new TipFindings()),
              new CopyOnWriteArrayList<>()));
    } catch (IOException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Returns the shard's store, which is empty on first use. */
  public ShardStore openShard(int shardId) {
    return shards.computeIfAbsent(
        shardId,
        _ ->
            new ShardStore(
                shardId,
                directory.resolve("shards", Integer.toString(shardId)),
                resources,
                maintenance));
  }

  public int getFormatVersion() {
    return resources.format().getVersion();
  }

  /** Makes the releases that cannot read {@code version} refuse the store. */
  public void raiseFormatVersion(int version) throws IOException {
    resources.format().raiseVersion("The upgrade", version);
  }

  public ObjectEraser getEraser() {
    return eraser;
  }

  public BackgroundWork getBackgroundWork() {
    return resources.background();
  }

  public Task getCurrentTask() {
    return resources.admission().getCurrentTask();
  }

  public StorageConfig config() {
    return resources.config();
  }

  /** Makes readers refuse the objects that {@code purgeList} returns for their project's ID. */
  public void setPurgeList(LongFunction<Set<ObjectId>> purgeList) {
    resources.purgeList().set(purgeList);
  }

  /** Enables the repair of damaged files. Without a source, damage is only reported. */
  public void setRepairSource(RepairSource repairSource) {
    maintenance.getScrubber().setRepairSource(repairSource);
  }

  /** Lets this node copy the results of full repacks. Without a source, it computes them. */
  public void setRepackSource(RepackSource repackSource) {
    maintenance.getRepacker().getSharing().setSource(repackSource);
  }

  /** Lets packs contain the malformed or dangerous objects that match {@code isAllowed}. */
  public void addAllowList(Predicate<ObjectId> isAllowed) {
    resources.allowLists().add(isAllowed);
  }

  /** Returns the space until uploads are refused, which is negative if they are. */
  public long getUnreservedBytes() {
    return resources.disk().getFreeBytes() - config().minimumFreeBytes();
  }

  public boolean hasSpaceForUpload() {
    return resources.disk().hasSpaceForUpload();
  }

  /** Throws a refusal if the disk is nearly full. */
  public void requireFreeSpace() {
    resources.disk().requireSpaceForUpload();
  }

  /**
   * Returns whether writes arrive faster than the disk absorbs them. Those that can wait should.
   */
  public boolean isDiskBehind() {
    return pacer.isBehind();
  }

  /** Returns whether the database has failed a checksum, after which it cannot be opened again. */
  public boolean isDatabaseCorrupt() {
    return resources.database().isCorrupt();
  }

  /** Returns whether the database takes no writes although its disk works again. */
  public boolean needsReopening() {
    return resources.database().hasWriteFailure()
        && !isDatabaseCorrupt()
        && resources.disk().isWritable(directory.resolve(DATABASE_DIRECTORY));
  }

  Maintenance getMaintenance() {
    return maintenance;
  }

  @Override
  public void close() {
    maintenance.close();
    unmapping.close();
    pacer.close();
    // Only closing the database ends a running compaction.
    compaction.interrupt();
    resources.database().close();
    compaction.close();
  }
}
