package dev.legate.storage;

import com.google.common.collect.Comparators;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.io.Disk;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules a node's repacks, repairs and scrubs. It holds nothing for a project that needs none.
 */
final class Maintenance implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Maintenance.class);

  /** Lets a burst of pushes share one repack. */
  private static final Duration REPACK_DELAY = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(30);
  private static final Duration CLEANUP_DELAY = Duration.ofSeconds(2);
  private static final Duration MIN_DELAY_AFTER_START = Duration.ofMinutes(10);
  private static final Duration BLOB_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  /** A full repack must leave threads for the short tasks. */
  private static final int THREAD_COUNT = 3;

  private final NodeResources resources;
  private final Collection<ShardStore> shards;
  private final Path scrubMarker;
  private final Repacker repacker;
  private final Scrubber scrubber;
  private final RepackDeferral deferral = new RepackDeferral();
  private final Scheduler scheduler;
  private final Instant earliestScrub;

  /** Platform threads, because a repack would occupy a carrier of the request threads. */
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          THREAD_COUNT,
          Thread.ofPlatform().name("storage-maintenance-", 0).daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Projects with a queued or running task. Each has at most one. */
  private final Set<ProjectObjects> scheduledProjects = ConcurrentHashMap.newKeySet();

  private final Set<ProjectObjects> damagedProjects = ConcurrentHashMap.newKeySet();
  private final Set<ProjectObjects> projectsNeedingBitmaps = ConcurrentHashMap.newKeySet();

  /** The hot objects that each project had when its repack was last postponed. */
  private final Map<ProjectObjects, Long> accumulatedObjectCounts = new ConcurrentHashMap<>();

  /**
   * Starts the periodic scrub.
   *
   * @param shards a live view of the open shards
   * @param scrubMarker a file whose modification time is the end of the last scrub
   */
  Maintenance(
      NodeResources resources, DiskPacer pacer, Collection<ShardStore> shards, Path scrubMarker)
      throws IOException {
    this.resources = resources;
    this.shards = shards;
    this.scrubMarker = scrubMarker;

    this.repacker = new Repacker(resources, pacer::throttle);
    this.scrubber = new Scrubber(resources, pacer);

    if (!Files.exists(scrubMarker)) {
      MoreFiles.touch(scrubMarker);
    }
    Duration interval = resources.config().scrubInterval();
    earliestScrub = Instant.now().plus(Comparators.min(interval, MIN_DELAY_AFTER_START));
    scheduler = resources.scheduler().openScope();
    scheduler.repeat(
        "scrub",
        Comparators.min(interval, MIN_DELAY_AFTER_START),
        () -> tryRun("scrub", this::scrubIfDue));
    scheduler.repeat(
        "blob-garbage-check",
        BLOB_CHECK_INTERVAL,
        () -> tryRun("check for blob garbage", resources.database()::adjustBlobCollection));
  }

  Repacker getRepacker() {
    return repacker;
  }

  Scrubber getScrubber() {
    return scrubber;
  }

  void recordReceivedFile(StoredFile file) {
    deferral.recordPack(file.getSize(), System.nanoTime());
  }

  void scheduleRepackIfNeeded(ProjectObjects project, ObjectManifest manifest) {
    if (!scheduledProjects.contains(project)
        && !(choosePlan(project, manifest) instanceof RepackPlan.None)) {
      schedule(project, REPACK_DELAY);
    }
  }

  void scheduleBitmapsIfOutdated(ProjectObjects project) {
    if (hasOutdatedBitmaps(project)) {
      projectsNeedingBitmaps.add(project);
      schedule(project, REPACK_DELAY);
    }
  }

  /**
   * Deletes the files of a project that has moved away or was erased, without waiting for the next
   * scrub.
   */
  void scheduleCleanup(ProjectObjects project) {
    Instant cutoff = Instant.now();
    executor.execute(
        () -> tryRun("cleanup of " + project, () -> FileCleanup.deleteOrphans(project, cutoff)));
  }

  void deferCleanup(ProjectObjects project, Step cleanup) {
    var _ =
        executor.schedule(
            () -> tryRun("cleanup of " + project, cleanup),
            CLEANUP_DELAY.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  void scheduleRepair(ProjectObjects project) {
    damagedProjects.add(project);
    schedule(project, Duration.ZERO);
  }

  /** Verifies all data, deletes orphans, and finds the repacks that a restart has forgotten. */
  void scrub() throws IOException {
    for (ShardStore shard : shards) {
      for (long projectId : listProjectIds(shard)) {
        if (executor.isShutdown()) {
          return;
        }
        ProjectObjects project = shard.objects(projectId);
        tryRun("scrub of " + project, () -> scrubProject(project));
      }
    }
    MoreFiles.touch(scrubMarker);
    try {
      resources.database().verifyChecksums();
    } catch (UncheckedIOException e) {
      resources.meters().corruptions().increment();
      throw e;
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    scheduler.close();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT)) {
      logger.warn("Storage maintenance is still running after {}", CLOSE_TIMEOUT);
    }
  }

  private void scrubIfDue() throws IOException {
    Instant now = Instant.now();
    // The marker is in the future after the clock was set back.
    Duration markerAge =
        Duration.between(Files.getLastModifiedTime(scrubMarker).toInstant(), now).abs();
    if (!now.isBefore(earliestScrub)
        && markerAge.compareTo(resources.config().scrubInterval()) >= 0) {
      scrub();
    }
  }

  private boolean hasOutdatedBitmaps(ProjectObjects project) {
    ObjectManifest manifest = project.getSource().tables().getManifest();
    RepackPlan plan = choosePlan(manifest, /* needsBitmaps= */ true);
    return plan instanceof RepackPlan.Full || plan instanceof RepackPlan.Bitmaps;
  }

  private RepackPlan choosePlan(ProjectObjects project, ObjectManifest manifest) {
    return repacker.getSharing().isRequested(project, manifest)
        ? new RepackPlan.Full()
        : choosePlan(manifest, projectsNeedingBitmaps.contains(project));
  }

  private RepackPlan choosePlan(ObjectManifest manifest, boolean needsBitmaps) {
    return RepackPlan.choose(
        manifest,
        resources.config().repackObjectCount(),
        resources.getMaxRepackObjectCount(),
        needsBitmaps);
  }

  private void scrubProject(ProjectObjects project) throws IOException {
    List<StoredFile> damaged = scrubber.findDamagedFiles(project);
    if (!damaged.isEmpty()) {
      scheduleRepair(project);
    }
    if (!Scrubber.selectPacks(damaged).isEmpty()) {
      return;
    }
    FileCleanup.deleteOrphans(project, Instant.now().minus(resources.config().orphanGracePeriod()));
    scheduleRepackIfNeeded(project, project.getSource().tables().getManifest());
  }

  private void schedule(ProjectObjects project, Duration delay) {
    if (scheduledProjects.add(project)) {
      resources.meters().pendingProjects().incrementAndGet();
      submit(project, delay);
    }
  }

  private void submit(ProjectObjects project, Duration delay) {
    var _ = executor.schedule(() -> maintain(project), delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void maintain(ProjectObjects project) {
    boolean succeeded = tryRun("maintenance of " + project, () -> repairAndRepack(project));
    if (!succeeded) {
      submit(project, RETRY_DELAY);
      return;
    }
    scheduledProjects.remove(project);
    // Requests that arrived during the task were not queued.
    if (damagedProjects.contains(project)) {
      schedule(project, Duration.ZERO);
    }
    scheduleRepackIfNeeded(project, project.getSource().tables().getManifest());
    resources.meters().pendingProjects().decrementAndGet();
  }

  /** A repack reads no LFS object, so a lost one fails the task only after the repack. */
  private void repairAndRepack(ProjectObjects project) throws IOException {
    List<StoredFile> lostLfsObjects = List.of();
    if (damagedProjects.contains(project)) {
      try (var _ = resources.startTransfer()) {
        lostLfsObjects = scrubber.repair(project);
      }
      if (lostLfsObjects.isEmpty()) {
        damagedProjects.remove(project);
      }
    }
    ObjectManifest manifest = project.getSource().tables().getManifest();
    Optional<RepackPlan> interimPlan =
        deferral.findInterimPlan(
            manifest,
            resources.getMaxRepackObjectCount(),
            resources.background().hasBacklog(),
            System.nanoTime());
    try (var _ = resources.startMaintenance()) {
      RepackPlan plan = interimPlan.orElseGet(() -> choosePlan(project, manifest));
      if (!shouldAccumulate(project, manifest, plan)) {
        repacker.runPlan(project, plan);
      }
    }
    if (!hasOutdatedBitmaps(project)) {
      projectsNeedingBitmaps.remove(project);
    }
    Scrubber.requireRepaired(lostLfsObjects);
  }

  /** Lets a hot tier that is still growing reach a size at which a repack costs less per object. */
  private boolean shouldAccumulate(
      ProjectObjects project, ObjectManifest manifest, RepackPlan plan) {
    Long previousCount = accumulatedObjectCounts.remove(project);
    long hotObjectCount = manifest.getHotObjectCount();
    boolean accumulates =
        plan instanceof RepackPlan.Incremental
            && manifest.getPacksCount() <= RepackPlan.MAX_PACK_COUNT
            && RepackPlan.hasSmallHotTier(manifest, resources.config().repackObjectCount())
            && (previousCount == null || previousCount < hotObjectCount);
    if (accumulates) {
      accumulatedObjectCounts.put(project, hotObjectCount);
    }
    return accumulates;
  }

  @CanIgnoreReturnValue
  private boolean tryRun(String description, Step step) {
    try {
      step.run();
      return true;
    } catch (IOException | RuntimeException | Error e) {
      if (!executor.isShutdown()) {
        logger.error("Failed: {}", description, e);
        resources.meters().maintenanceFailures().increment();
      }
      return false;
    }
  }

  /** Includes projects of which only files are left. */
  private static Set<Long> listProjectIds(ShardStore shard) throws IOException {
    try (ShardSnapshot snapshot = shard.openSnapshot()) {
      Set<Long> projectIds = snapshot.listProjectIds();
      Disk.listDirectory(shard.getDirectory()).stream()
          .map(path -> Longs.tryParse(path.getFileName().toString()))
          .filter(Objects::nonNull)
          .forEach(projectIds::add);
      return projectIds;
    }
  }

  interface Step {
    void run() throws IOException;
  }
}
