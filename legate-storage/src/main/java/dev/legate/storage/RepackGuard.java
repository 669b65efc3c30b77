package dev.legate.storage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a repack omit only pruned objects, and only those that this copy has found unneeded. */
final class RepackGuard {
  private static final Logger logger = LoggerFactory.getLogger(RepackGuard.class);

  /** A failed repack is retried often, and each repair copies the whole project. */
  private final Cache<ProjectObjects, Boolean> recentlyReported =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

  /** Returns an inventory without whose pruned objects every ref is complete. */
  Inventory takeVerifiedInventory(ProjectObjects project) throws IOException {
    Inventory inventory = Inventory.take(project);
    if (inventory.tombstones().isEmpty()) {
      return inventory;
    }
    RefCheck.Result check;
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      check = RefCheck.checkRefsBeforeDrop(project, snapshot, Set.copyOf(inventory.tombstones()));
    }
    if (!check.neededIds().isEmpty()) {
      // The manifest is outdated if a push has brought the objects back.
      if (inventory.updateManifest(
          List.of(), mutation -> check.neededIds().forEach(mutation::removeTombstone))) {
        logger.error(
            "Kept {} pruned objects that refs reach: {}", check.neededIds().size(), project);
        project.getShard().getResources().meters().corruptions().increment();
      }
      return takeVerifiedInventory(project);
    }
    if (!check.isComplete() && recentlyReported.asMap().putIfAbsent(project, true) == null) {
      project.reportMissingObjects();
    }
    check.requireComplete();
    return inventory;
  }

  /** Throws if {@code pack} would add an object to this copy, or bring a pruned one back. */
  static void requireStored(ObjectSource source, PackInfo pack) throws IOException {
    try (ObjectReader reader = source.newReader()) {
      for (ObjectId id : source.listIds(pack)) {
        source.getTask().checkpoint();
        if (!reader.has(id)) {
          throw new IOException(
              "Pack %s has an object that this copy lacks: objectId=%s"
                  .formatted(pack.getSha256(), id.name()));
        }
      }
    }
  }

  /** Throws unless each hot object and each object of {@code inputs} is copied or pruned. */
  static void requireCopied(Inventory inventory, List<PackInfo> inputs, List<PackInfo> outputs)
      throws IOException {
    ProjectObjects project = inventory.project();
    List<Collection<ObjectId>> accounted = new ArrayList<>();
    for (PackInfo output : outputs) {
      accounted.add(project.getSource().listIds(output));
    }
    accounted.add(Set.copyOf(inventory.tombstones()));
    for (ObjectId id : inventory.listIds(inputs)) {
      if (accounted.stream().noneMatch(ids -> ids.contains(id))) {
        if (inventory.isOutdated()) {
          // The outputs will be discarded.
          return;
        }
        project.getSource().corruptionListener().run();
        throw new IOException(
            "A repack omitted an object: %s, objectId=%s".formatted(project, id.name()));
      }
    }
  }
}
