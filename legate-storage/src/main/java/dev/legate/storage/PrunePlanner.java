package dev.legate.storage;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.review.ReviewRoots;
import dev.legate.core.stream.PruneWatches;
import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Finds the objects that a site may drop. The roots are all refs, {@link ReviewRoots} and
 * everything that a retained log record mentions, which pins the outbox and the history of the
 * retention window. A purge ignores the reviews' roots and the delivered records, and drops only
 * what reaches a purged object.
 */
final class PrunePlanner {
  private static final int MAX_CATCH_UP_ROUNDS = 10;

  private final ProjectObjects project;
  private final TieredObjectReader reader;
  private final Set<ObjectId> purgedIds;
  private final Reachability search;
  private final ObjectSet reachable;

  /** The candidates that the first walk did not reach. */
  private final ObjectSet visited;

  private long markedPosition;

  private PrunePlanner(ProjectObjects project, TieredObjectReader reader, Set<ObjectId> purgedIds)
      throws IOException {
    this.purgedIds = purgedIds;
    search = Reachability.withoutBitmaps(reader);
    reachable = search.newSet();
    visited = search.newSet();
    this.project = project;
    this.reader = reader;
  }

  static Optional<PruneObjects> plan(ProjectObjects project, int maxObjectCount)
      throws IOException {
    return plan(project, maxObjectCount, Set.of(), () -> {});
  }

  static Optional<PruneObjects> plan(
      ProjectObjects project, int maxObjectCount, Set<ObjectId> purgedIds, Runnable watchStarter)
      throws IOException {
    Inventory inventory;
    Iterable<ObjectId> candidates;
    // Listed before the roots, so that objects which arrive during the walk are never candidates.
    try (var _ = project.getShard().suspendFileDeletion()) {
      inventory = Inventory.take(project);
      candidates = inventory.listAllIds();
    }
    // The refs of an unfinished project snapshot are incomplete.
    if (inventory.log().getNextSnapshotChunk() > 0) {
      return Optional.empty();
    }
    try (TieredObjectReader reader = project.getSource().newReader()) {

      return new PrunePlanner(project, reader, purgedIds)
          .selectUnreachable(candidates, inventory, maxObjectCount, watchStarter);
    }
  }

  private Optional<PruneObjects> selectUnreachable(
      Iterable<ObjectId> candidates, Inventory initial, int maxObjectCount, Runnable watchStarter)
      throws IOException {
    long purgedPosition = purgedIds.isEmpty() ? 0 : readDeliveredPosition();
    markedPosition = purgedPosition;
    Deque<ObjectId> unreachable;
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      markRoots(snapshot, /* includeRefs= */ true);
      unreachable = sortReferrersFirst(candidates, maxObjectCount);
      if (unreachable.isEmpty()) {
        return Optional.empty();
      }
      requireUnneeded(snapshot, Set.copyOf(unreachable));
    }
    Inventory inventory = initial;
    // Each round is shorter than the last, so that the watch has few records to list.
    for (int round = 0; round < MAX_CATCH_UP_ROUNDS; round++) {
      long previousPosition = markedPosition;
      inventory = catchUp(inventory);
      if (markedPosition == previousPosition) {
        break;
      }
    }
    watchStarter.run();
    inventory = catchUp(inventory);
    List<ByteString> ids =
        unreachable.stream()
            .filter(id -> !reachable.contains(id))
            .limit(maxObjectCount)
            .map(RawIds::encode)
            .toList();
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(
            PruneObjects.newBuilder()
                .setExpectedLogPosition(markedPosition)
                .setExpectedPruneEpoch(initial.log().getPruneEpoch())
                .setExpectedLocalPayloadCount(inventory.log().getLocalPayloadCount())
                .setPurgedPosition(purgedPosition)
                .addAllObjectIds(ids)
                .build());
  }

  /** Marks what has arrived since {@code previous}, and returns the current inventory. */
  private Inventory catchUp(Inventory previous) throws IOException {
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      markRoots(snapshot, /* includeRefs= */ false);
    }
    return markNewObjects(previous);
  }

  private void requireUnneeded(ShardSnapshot snapshot, Set<ObjectId> ids) throws IOException {
    RefCheck.Result check = RefCheck.checkRefsBeforeDrop(project, snapshot, ids);
    if (!check.isComplete()) {
      project.reportMissingObjects();
    }
    check.requireComplete();
    if (!check.neededIds().isEmpty()) {
      project.getSource().corruptionListener().run();
      throw new IOException(
          "A prune would drop %d objects that refs reach: %s"
              .formatted(check.neededIds().size(), project));
    }
  }

  /**
   * Marks the objects that were stored after {@code previous}, and returns the current inventory. A
   * push can bring objects that no record reaches, and they may point to candidates.
   */
  private Inventory markNewObjects(Inventory previous) throws IOException {
    Inventory current;
    Iterable<ObjectId> ids;
    try (var _ = project.getShard().suspendFileDeletion()) {
      current = Inventory.take(project);
      List<PackInfo> newPacks = new ArrayList<>(current.manifest().getPacksList());
      newPacks.removeAll(previous.manifest().getPacksList());
      ids = current.listIds(newPacks);
    }
    mark(Iterables.filter(ids, id -> !visited.contains(id)));
    return current;
  }

  private long readDeliveredPosition() {
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      return snapshot.getProjectView(project.getProjectId()).log().getDeliveredPosition();
    }
  }

  /** Marks what the log entries after {@link #markedPosition} reach. */
  private void markRoots(ShardSnapshot snapshot, boolean includeRefs) throws IOException {
    ObjectSet pending = search.newSet();
    ObjectSet mentioned = search.newSet();
    List<StoredFile> files = new ArrayList<>();
    ProjectView view = snapshot.getProjectView(project.getProjectId());
    // A record that was trimmed before it was marked may have changed any ref.
    if (includeRefs || view.log().state().getTrimmedPosition() > markedPosition) {
      view.refs().forEachRef(ref -> mentioned.add(ObjectId.fromString(ref.getObjectId())));
      if (purgedIds.isEmpty()) {
        ReviewRoots.forEachCommitId(view, id -> mentioned.add(ObjectId.fromString(id)));
      }
    }
    view.log()
        .scan(
            markedPosition + 1,
            logged -> {
              ObjectPayload payload = view.log().getPayload(logged);
              addRoots(logged.record(), payload, mentioned);
              files.addAll(payload.getFilesList());
              return true;
            });
    for (ObjectId id : mentioned.listIds()) {
      // A retained record can name a purged commit. RefCheck finds a ref's missing tip.
      if (!reachable.contains(id) && reader.has(id)) {
        // The walk trusts a root's stored type.
        var _ = reader.openVerified(id);
        pending.add(id);
      }
    }
    mark(pending.listIds());
    for (StoredFile file : files) {
      if (file.getKind() == StoredFile.Kind.PACK) {
        mark(project.getSource().listIds(PackFiles.fromStoredFile(file)));
      }
    }
    markedPosition = view.log().state().getPosition();
  }

  static void addRoots(ProjectRecord record, ObjectPayload payload, ObjectSet roots) {
    PruneWatches.streamRootIds(record, payload).forEach(id -> roots.add(RawIds.decode(id)));
  }

  private void mark(Iterable<ObjectId> roots) throws IOException {
    search.addReachable(roots, Set.of(), null, reachable);
  }

  /**
   * Returns the first {@code maxCount} in topological order, so that pruning any prefix leaves the
   * store closed under reachability.
   */
  private Deque<ObjectId> sortReferrersFirst(Iterable<ObjectId> candidates, int maxCount)
      throws IOException {
    Referrers referrers = new Referrers(project, reader, purgedIds);
    Deque<ObjectId> sorted = new ArrayDeque<>();
    new PostOrderWalk(project, reader)
        .visitAll(
            candidates,
            id ->
                !reachable.contains(id)
                    && visited.add(id)
                    && reader.has(id)
                    && (purgedIds.isEmpty() || referrers.reachesTarget(id)),
            (id, _) -> {
              sorted.addFirst(id);
              if (sorted.size() > maxCount) {
                sorted.removeLast();
              }
            });
    return sorted;
  }
}
