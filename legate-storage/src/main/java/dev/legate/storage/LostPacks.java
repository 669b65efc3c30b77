package dev.legate.storage;

import static dev.legate.storage.ProjectObjects.MAX_PRUNED_OBJECT_COUNT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.HotObject;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a store under reachability again, after every node has lost some of its packs. */
public final class LostPacks {
  private static final Logger logger = LoggerFactory.getLogger(LostPacks.class);

  private LostPacks() {}

  /** Returns the packs that this node's manifest lists, and its disk lacks. */
  public static List<StoredFile> listAbsentPacks(ProjectObjects project) {
    List<StoredFile> absent = new ArrayList<>(listPacks(project));
    absent.removeIf(pack -> !project.files().isAbsent(pack));
    // A repack deletes a pack after it has left the manifest.
    absent.retainAll(listPacks(project));
    return absent;
  }

  /** Like {@link #listAbsentPacks}, after a repair from the shard's other nodes. */
  public static List<StoredFile> listUnrepairablePacks(ProjectObjects project) {
    if (!listAbsentPacks(project).isEmpty()) {
      try (var _ = project.getShard().getResources().startTransfer()) {
        project.getShard().getMaintenance().getScrubber().repair(project);
      } catch (IOException e) {
        logger.info("Cannot repair the absent packs: {}: {}", project, e.toString());
      }
    }
    return listAbsentPacks(project);
  }

  /**
   * Returns the commands that drop {@code lost} and all that is incomplete without it, in order.
   * The last one must carry {@code supplied}, whose files this node has.
   */
  public static List<PruneObjects> planRemoval(
      ProjectObjects project, List<StoredFile> lost, List<StoredFile> supplied) throws IOException {
    try (var _ = project.getShard().getResources().startTransfer();
        var _ = project.getShard().suspendFileDeletion();
        ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      ObjectTables tables = snapshot.getObjectTables(project.getProjectId());
      ObjectSource source =
          RedundancyCheck.replacePacks(
              project.getSource(),
              tables,
              tables.getManifest().getPacksList().stream()
                  .filter(pack -> lost.contains(PackFiles.toStoredFile(pack)))
                  .toList(),
              Lists.transform(supplied, PackFiles::fromStoredFile));
      List<List<ObjectId>> packedIds = new ArrayList<>();
      for (PackInfo pack : source.tables().getManifest().getPacksList()) {
        packedIds.add(source.listIds(pack));
      }
      Set<ObjectId> unreadableIds = new LinkedHashSet<>();
      for (ObjectId id : tables.listHotIds()) {
        if (!hasDeltaChain(tables, packedIds, id)) {
          unreadableIds.add(id);
        }
      }
      return createCommands(
          snapshot.getProjectView(project.getProjectId()).log().state(),
          lost,
          List.copyOf(unreadableIds),
          listIncompleteIds(project, source, packedIds, unreadableIds));
    }
  }

  /** Follows the reader's order, in which a pack precedes the hot tier. */
  private static boolean hasDeltaChain(
      ObjectTables tables, List<List<ObjectId>> packedIds, ObjectId id) {
    Set<ObjectId> chain = new HashSet<>();
    for (ObjectId link = id; chain.add(link); ) {
      for (List<ObjectId> ids : packedIds) {
        if (ids.contains(link)) {
          return true;
        }
      }
      HotObject object = tables.findHotObject(link);
      if (object == null || object.getBaseId().isEmpty()) {
        return object != null;
      }
      link = RawIds.decode(object.getBaseId());
    }
    return false;
  }

  private static List<ObjectId> listIncompleteIds(
      ProjectObjects project,
      ObjectSource source,
      List<List<ObjectId>> packedIds,
      Set<ObjectId> unreadableIds)
      throws IOException {
    Set<ObjectId> incompleteIds = new LinkedHashSet<>();
    Set<ObjectId> missingIds = new HashSet<>(unreadableIds);
    try (TieredObjectReader reader = source.newReader()) {
      ObjectSet visited = Reachability.withoutBitmaps(reader).newSet();
      new PostOrderWalk(project, reader)
          .visitAll(
              Iterables.concat(source.tables().listHotIds(), Iterables.concat(packedIds)),
              id -> {
                if (!reader.has(id)) {
                  missingIds.add(id);
                }
                return !missingIds.contains(id) && visited.add(id);
              },
              (id, referents) -> {
                if (referents.stream()
                    .anyMatch(referent ->
                        missingIds.contains(referent) || incompleteIds.contains(referent))) {
                  incompleteIds.add(id);
                }
              });
    }
    return List.copyOf(incompleteIds);
  }

  private static List<PruneObjects> createCommands(
      LogState log,
      List<StoredFile> lost,
      List<ObjectId> unreadableIds,
      List<ObjectId> incompleteIds) {
    List<PruneObjects.Builder> steps = new ArrayList<>();
    for (List<ObjectId> ids : Lists.partition(incompleteIds, MAX_PRUNED_OBJECT_COUNT)) {
      steps.add(PruneObjects.newBuilder().addAllObjectIds(Lists.transform(ids, RawIds::encode)));
    }
    for (List<ObjectId> ids : Lists.partition(unreadableIds, MAX_PRUNED_OBJECT_COUNT)) {
      steps.add(
          PruneObjects.newBuilder().addAllUnreadableIds(Lists.transform(ids, RawIds::encode)));
    }
    steps.add(PruneObjects.newBuilder().setDropsLostPacks(true));
    return IntStream.range(0, steps.size())
        .mapToObj(index ->
            steps
                .get(index)
                .addAllLostPacks(lost)
                .setExpectedLogPosition(log.getPosition())
                .setExpectedPruneEpoch(log.getPruneEpoch() + index)
                .build())
        .toList();
  }

  private static List<StoredFile> listPacks(ProjectObjects project) {
    return Lists.transform(
        project.getSource().tables().getManifest().getPacksList(), PackFiles::toStoredFile);
  }
}
