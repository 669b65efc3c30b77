package dev.legate.storage;

import com.google.common.collect.Lists;
import dev.legate.storage.RepackSharing.Decision;
import dev.legate.storage.pack.BitmapWriter;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.PackBuilder;
import dev.legate.storage.pack.PackImport;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import dev.legate.storage.scheduler.BackgroundWork;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a project's packs on this node, without blocking pushes, fetches or snapshots. It never
 * changes which objects the project has: only a replicated prune does that.
 */
final class Repacker {
  private static final Logger logger = LoggerFactory.getLogger(Repacker.class);

  private static final int DELETION_BATCH_SIZE = 128;

  private final NodeResources resources;
  private final UnaryOperator<OutputStream> throttle;
  private final RepackSharing sharing;
  private final RepackGuard guard = new RepackGuard();
  private final Set<ProjectObjects> runningProjects = ConcurrentHashMap.newKeySet();

  /** Leaves a thread for incremental repacks. */
  private final Semaphore longRepackPermit = new Semaphore(1);

  Repacker(NodeResources resources, UnaryOperator<OutputStream> throttle) {
    this.resources = resources;
    this.throttle = throttle;
    this.sharing = new RepackSharing(resources);
  }

  RepackSharing getSharing() {
    return sharing;
  }

  /** Calls for one project must not overlap. */
  void runPlan(ProjectObjects project, RepackPlan plan) throws IOException {
    if (!(plan instanceof RepackPlan.Full)) {
      sharing.cancelWait(project);
    }
    BooleanSupplier isOutdated = Inventory.watchForChange(project);
    runningProjects.add(project);
    try (var _ = BackgroundWork.markThread()) {
      switch (plan) {
        case RepackPlan.None _ -> {}
        case RepackPlan.Incremental(List<PackInfo> packs) -> repackIncrementally(project, packs);
        case RepackPlan.Full _ -> obtainFullRepack(project);
        case RepackPlan.Purge _ -> runUnlessBusy(() -> purgeObjects(project));
        case RepackPlan.Bitmaps _ -> runUnlessBusy(() -> extendBitmaps(project));
      }
    } catch (IOException e) {
      // A prune, a move or the deletion of the shard's copy can remove what the repack was reading.
      if (!isOutdated.getAsBoolean()) {
        throw e;
      }
      logger.debug("Abandoned an outdated repack: {}", project, e);
    } finally {
      runningProjects.remove(project);
    }
  }

  /** Returns whether the project may have new packs that its manifest does not name yet. */
  boolean isRunning(ProjectObjects project) {
    return runningProjects.contains(project);
  }

  void purgeObjects(ProjectObjects project) throws IOException {
    Inventory inventory = guard.takeVerifiedInventory(project);
    ObjectSource source = project.getSource();
    List<PackInfo> inputs = new ArrayList<>();
    for (PackInfo pack : inventory.manifest().getPacksList()) {
      if (inventory.tombstones().stream().anyMatch(source.listIds(pack)::contains)) {
        inputs.add(pack);
      }
    }
    List<PackInfo> outputs = new ArrayList<>();
    try (TieredObjectReader reader = source.newReader()) {
      OutgoingPack pack = OutgoingPack.ofUnpruned(reader, inventory.listIds(inputs));
      if (pack.countObjects() > 0) {
        outputs.add(pack.publish(PackInfo.Kind.INCREMENTAL, throttle));
      }
    } catch (MissingObjectException e) {
      discardOutputs(inventory, outputs, e);
      return;
    }
    install(inventory, inputs, outputs, inventory.tombstones());
  }

  void extendBitmaps(ProjectObjects project) throws IOException {
    Timer.Sample sample = Timer.start();
    Inventory inventory = guard.takeVerifiedInventory(project);
    PackInfo bitmaps =
        BitmapWriter.publish(project.getSource(), inventory.listStoredTips(), throttle);
    project.getSource().verifyIndexes(inventory.manifest().getPacksList());
    List<PackInfo> earlier =
        inventory.manifest().getPacksList().stream()
            .filter(pack -> pack.getKind() == PackInfo.Kind.BITMAPS)
            .toList();
    boolean installed =
        inventory.updateManifest(
            earlier, mutation -> mutation.replacePacks(earlier, List.of(bitmaps)));
    FileCleanup.deleteReplacedPacks(project, installed ? earlier : List.of(bitmaps));
    sample.stop(resources.meters().bitmapRepacks());
  }

  void repackIncrementally(ProjectObjects project, List<PackInfo> inputs) throws IOException {
    Timer.Sample sample = Timer.start();
    Inventory inventory = guard.takeVerifiedInventory(project);
    List<PackInfo> outputs = new ArrayList<>();
    try (var builder = new PackBuilder(preloadHotObjects(project))) {
      for (ObjectId id : inventory.listIds(inputs)) {
        builder.add(id);
      }
      publishUnlessEmpty(builder, PackInfo.Kind.INCREMENTAL, outputs);
    } catch (MissingObjectException e) {
      discardOutputs(inventory, outputs, e);
      return;
    }
    // Other packs may hold copies of pruned objects, so the tombstones stay.
    install(inventory, inputs, outputs, List.of());
    sample.stop(resources.meters().incrementalRepacks());
  }

  void repackFully(ProjectObjects project) throws IOException {
    Timer.Sample sample = Timer.start();
    Inventory inventory = guard.takeVerifiedInventory(project);
    ObjectSource source = preloadHotObjects(project);
    List<PackInfo> outputs = new ArrayList<>();
    // Review refs stay out of this pack, so that a default clone can be served as a copy of it.
    try (var builder = new PackBuilder(source)) {
      builder.optimizeForFetches();
      builder.addReachable(inventory.listStoredTips());
      publishUnlessEmpty(builder, PackInfo.Kind.REACHABLE, outputs);
    } catch (CorruptObjectException e) {
      // JGit's walk refuses some objects that Git accepts. The remainder then gets all objects.
      logger.warn("Repacking without bitmaps: {}: {}", project, e.toString());
    }
    completeFullRepack(inventory, source, outputs, PackInfo.Kind.REMAINDER);
    sample.stop(resources.meters().fullRepacks());
  }

  /** Replaces all packs with another node's {@code packs}, and one for the newer objects. */
  void copyFullRepack(ProjectObjects project, RepackSource.Peer peer, List<PackInfo> packs)
      throws IOException {
    Timer.Sample sample = Timer.start();
    Inventory inventory = guard.takeVerifiedInventory(project);
    ObjectSource source = preloadHotObjects(project);
    List<PackInfo> outputs = new ArrayList<>();
    try {
      for (PackInfo pack : packs) {
        try (InputStream content = peer.openPack(pack)) {
          PackImport.publishPack(source, pack, content, throttle);
        }
        outputs.add(pack);
        RepackGuard.requireStored(source, pack);
        PackImport.verifyPack(source, pack);
      }
    } catch (IOException | RuntimeException e) {
      FileCleanup.deleteReplacedPacks(project, outputs);
      throw e;
    }
    completeFullRepack(inventory, source, outputs, PackInfo.Kind.INCREMENTAL);
    sample.stop(resources.meters().copiedRepacks());
  }

  private void obtainFullRepack(ProjectObjects project) throws IOException {
    switch (sharing.decideFullRepack(project)) {
      case Decision.RepackLocally _ -> runUnlessBusy(() -> repackFully(project));
      case Decision.PollAgain _ -> repackWhileWaiting(project);
      case Decision.CopyPacks(RepackSource.Peer peer, List<PackInfo> packs) ->
          runUnlessBusy(() -> copyOrRepackFully(project, peer, packs));
    }
  }

  private void copyOrRepackFully(
      ProjectObjects project, RepackSource.Peer peer, List<PackInfo> packs) throws IOException {
    try {
      copyFullRepack(project, peer, packs);
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      logger.info("Cannot copy another node's repack: {}: {}", project, e.toString());
      repackFully(project);
    }
  }

  /** Bounds the hot tier, however long another node takes for its repack. */
  private void repackWhileWaiting(ProjectObjects project) throws IOException {
    ObjectManifest manifest = project.getSource().tables().getManifest();
    int threshold = resources.config().repackObjectCount();
    if (!RepackPlan.hasSmallHotTier(manifest, threshold)
        && RepackPlan.chooseIncremental(manifest, threshold, resources.getMaxRepackObjectCount())
            instanceof RepackPlan.Incremental(List<PackInfo> packs)) {
      repackIncrementally(project, packs);
    }
  }

  /** Writes the objects that {@code outputs} lack to a pack of {@code kind}, and installs all. */
  private void completeFullRepack(
      Inventory inventory, ObjectSource source, List<PackInfo> outputs, PackInfo.Kind kind)
      throws IOException {
    Predicate<ObjectId> isPacked = _ -> false;
    for (PackInfo output : outputs) {
      isPacked = isPacked.or(source.listIds(output)::contains);
    }
    try (var builder = new PackBuilder(source)) {
      for (ObjectId id : inventory.listAllIds()) {
        if (!isPacked.test(id)) {
          builder.add(id);
        }
      }
      publishUnlessEmpty(builder, kind, outputs);
    } catch (MissingObjectException e) {
      discardOutputs(inventory, outputs, e);
      return;
    }
    install(inventory, inventory.manifest().getPacksList(), outputs, inventory.tombstones());
  }

  /** Rethrows {@code failure} unless a concurrent prune or snapshot explains it. */
  private static void discardOutputs(
      Inventory inventory, List<PackInfo> outputs, MissingObjectException failure)
      throws IOException {
    FileCleanup.deleteReplacedPacks(inventory.project(), outputs);
    if (!inventory.isOutdated()) {
      throw failure;
    }
  }

  private void runUnlessBusy(Maintenance.Step repack) throws IOException {
    if (longRepackPermit.tryAcquire()) {
      try {
        repack.run();
      } finally {
        longRepackPermit.release();
      }
    }
  }

  /** One scan replaces about five database lookups for each hot object. */
  private static ObjectSource preloadHotObjects(ProjectObjects project) {
    ObjectSource source = project.getSource();
    return source.withTables(source.tables().preloadHotObjects(RepackPlan.MAX_HOT_BYTES));
  }

  private void publishUnlessEmpty(PackBuilder builder, PackInfo.Kind kind, List<PackInfo> outputs)
      throws IOException {
    if (!builder.isEmpty()) {
      outputs.add(builder.publish(kind, throttle));
    }
  }

  /** Replaces {@code inputs} and the inventory's hot objects with {@code outputs}. */
  private static void install(
      Inventory inventory,
      List<PackInfo> inputs,
      List<PackInfo> outputs,
      List<ObjectId> obsoleteTombstones)
      throws IOException {
    try {
      RepackGuard.requireCopied(inventory, inputs, outputs);
    } catch (IOException e) {
      FileCleanup.deleteReplacedPacks(inventory.project(), outputs);
      throw e;
    }
    // A pruned hot object is in no output, so it must go with its tombstone and its dependents.
    boolean hasPrunedObjects = inventory.manifest().getTombstoneCount() > 0;
    boolean installed =
        inventory.updateManifest(
            inputs,
            mutation -> {
              mutation.replacePacks(inputs, outputs);
              if (hasPrunedObjects) {
                mutation.removeHotObjects(inventory.hotIds(), inventory.manifest().getHotBytes());
                obsoleteTombstones.forEach(mutation::removeTombstone);
              }
            });
    if (installed && !hasPrunedObjects) {
      removeHotCopies(inventory, outputs);
    }
    FileCleanup.deleteReplacedPacks(inventory.project(), installed ? inputs : outputs);
  }

  /** Uses small writes, because commits wait for each. The next repack removes any remainder. */
  private static void removeHotCopies(Inventory inventory, List<PackInfo> outputs) {
    List<List<ObjectId>> batches = Lists.partition(inventory.hotIds(), DELETION_BATCH_SIZE);
    long remainingBytes = inventory.manifest().getHotBytes();
    for (int index = 0; index < batches.size(); index++) {
      List<ObjectId> ids = batches.get(index);
      long estimatedBytes = remainingBytes / (batches.size() - index);
      if (!inventory.updateManifest(
          outputs, mutation -> mutation.removeHotObjects(ids, estimatedBytes))) {
        return;
      }
      remainingBytes -= estimatedBytes;
    }
  }
}
