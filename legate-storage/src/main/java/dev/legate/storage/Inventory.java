package dev.legate.storage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.LogState;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Where a project's objects were at one moment.
 *
 * @param replacementCount see {@link ShardStore#updateManifest}
 * @param log the state of the project's log
 * @param tips what the branches and tags pointed to
 */
record Inventory(
    ProjectObjects project,
    long replacementCount,
    LogState log,
    ObjectManifest manifest,
    List<ObjectId> hotIds,
    List<ObjectId> tombstones,
    Set<ObjectId> tips) {
  static Inventory take(ProjectObjects project) {
    long replacementCount = project.getShard().getReplacementCount();
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      ObjectTables tables = snapshot.getObjectTables(project.getProjectId());
      ProjectView view = snapshot.getProjectView(project.getProjectId());
      Set<ObjectId> tips =
          Stream.of(RefNames.BRANCH_PREFIX, RefNames.TAG_PREFIX)
              .flatMap(view.refs()::stream)
              .map(ref -> ObjectId.fromString(ref.getObjectId()))
              .collect(Collectors.toSet());
      return new Inventory(
          project,
          replacementCount,
          view.log().state(),
          tables.getManifest(),
          tables.listHotIds(),
          tables.listTombstones(),
          tips);
    }
  }

  /** Returns the IDs in {@code packs} and in the hot tier, with duplicates and pruned objects. */
  Iterable<ObjectId> listIds(List<PackInfo> packs) throws IOException {
    project.getSource().verifyIndexes(packs);
    List<List<ObjectId>> parts = new ArrayList<>(List.of(hotIds));
    for (PackInfo pack : packs) {
      parts.add(project.getSource().listIds(pack));
    }
    return Iterables.concat(parts);
  }

  /** Omits the tips that are missing, so that a damaged ref does not prevent repacks. */
  Set<ObjectId> listStoredTips() throws IOException {
    return Sets.difference(
        tips, Set.copyOf(project.findMissing(tips.stream().map(RawIds::encode).toList())));
  }

  /** Returns whether objects have been pruned, brought back or replaced since. */
  boolean isOutdated() {
    return hasChanged(project, replacementCount, manifest);
  }

  /** Returns what {@link #isOutdated} would for an inventory taken now. */
  static BooleanSupplier watchForChange(ProjectObjects project) {
    long replacementCount = project.getShard().getReplacementCount();
    ObjectManifest manifest = project.getSource().tables().getManifest();
    return () -> hasChanged(project, replacementCount, manifest);
  }

  private static boolean hasChanged(
      ProjectObjects project, long replacementCount, ObjectManifest manifest) {
    return project.getShard().getReplacementCount() != replacementCount
        || project.getSource().tables().getManifest().getTombstoneVersion()
            != manifest.getTombstoneVersion();
  }

  /** Returns false, having changed nothing, if this is outdated or a required pack is gone. */
  boolean updateManifest(List<PackInfo> requiredPacks, Consumer<ObjectMutation> update) {
    return project
        .getShard()
        .updateManifest(
            project,
            replacementCount,
            mutation -> {
              if (isOutdated()
                  || !mutation.getManifest().getPacksList().containsAll(requiredPacks)) {
                return false;
              }
              update.accept(mutation);
              return true;
            });
  }

  Iterable<ObjectId> listAllIds() throws IOException {
    return listIds(manifest.getPacksList());
  }
}
