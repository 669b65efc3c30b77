package dev.legate.server.merge;

import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.RevisionChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commits had their content in a target. Ancestry does not prove it: a review shows
 * its total change, so {@code git merge -s ours} brings any commit unseen. Not thread-safe.
 */
final class TargetHistory {
  /** Bounds the merges of one question. Past it, a commit is not trusted. */
  private static final int MAX_VISITED_COUNT = 100;

  /**
   * A move of the target from one tip to the next.
   *
   * @param oldId null for the first tip
   * @param firstTipId set if the update precedes that first recorded tip, and is only inferred from
   *     its first parents
   */
  record Update(@Nullable ObjectId oldId, ObjectId newId, @Nullable ObjectId firstTipId) {
    Update(@Nullable ObjectId oldId, ObjectId newId) {
      this(oldId, newId, null);
    }
  }

  /** Returns the merges of reviews into the target that can have brought {@code commitId}. */
  interface MergeLookup {
    List<Update> listMerges(ObjectId commitId) throws IOException;
  }

  private final TreeMerger merger;
  private final MergeLookup merges;
  private final TipSequence tips;
  private final List<TipSequence> origins;

  /**
   * @param tips the present tip and then the former ones, back to the creation of the branch
   * @param origins the tips of protected branches, from which the target can have been created
   */
  TargetHistory(
      TreeMerger merger, TipSequence tips, List<TipSequence> origins, MergeLookup merges) {
    this.merger = merger;
    this.tips = tips;
    this.origins = origins;
    this.merges = merges;
  }

  /**
   * Returns whether each of {@code commitIds} was a tip, or had its edits in the tips that brought
   * them. The ancestors of {@code trustedIds} need no proof.
   */
  boolean hadContent(List<ObjectId> commitIds, List<ObjectId> trustedIds) throws IOException {
    return hadContent(commitIds, trustedIds, new HashMap<>());
  }

  /** Returns the updates that can have brought {@code commitId}, or a rewritten copy of it. */
  List<Update> listUpdates(ObjectId commitId) throws IOException {
    List<Update> updates = new ArrayList<>();
    findUpdate(commitId).ifPresent(updates::add);
    for (Update merge : merges.listMerges(commitId)) {
      if (!updates.contains(merge)
          && (merge.oldId() == null || !isAncestor(commitId, merge.oldId()))) {
        updates.add(merge);
      }
    }
    return updates;
  }

  /**
   * Returns the update that made {@code commitId} an ancestor of the tip. For a commit that the
   * target had at its creation, that is an update of its origin, or else an inferred one.
   */
  Optional<Update> findUpdate(ObjectId commitId) throws IOException {
    Optional<Update> update = tips.findUpdate(commitId);
    if (update.isEmpty() || update.get().oldId() != null || update.get().newId().equals(commitId)) {
      return update;
    }
    ObjectId firstTipId = update.get().newId();
    for (TipSequence origin : origins) {
      Optional<Update> inherited = origin.findUpdate(commitId);
      if (inherited.isPresent()
          && inherited.get().oldId() != null
          && isAncestor(inherited.get().newId(), firstTipId)) {
        return inherited;
      }
    }
    return TipSequence.ofFirstParents(merger.reader(), firstTipId)
        .findUpdate(commitId)
        .map(inferred -> new Update(inferred.oldId(), inferred.newId(), firstTipId));
  }

  private boolean hadContent(
      List<ObjectId> commitIds, List<ObjectId> trustedIds, Map<ObjectId, Boolean> results)
      throws IOException {
    for (ObjectId commitId : commitIds) {
      if (results.putIfAbsent(commitId, false) == null && results.size() <= MAX_VISITED_COUNT) {
        results.put(commitId, verifyCommit(commitId, trustedIds, results));
      }
      if (!results.getOrDefault(commitId, false)) {
        return false;
      }
    }
    return true;
  }

  private boolean verifyCommit(
      ObjectId commitId, List<ObjectId> trustedIds, Map<ObjectId, Boolean> results)
      throws IOException {
    if (CommitGraph.isReachable(merger.reader(), commitId, trustedIds)) {
      return true;
    }
    for (Update update : listUpdates(commitId)) {
      // The author of a merge chooses its first parent, so that proves no approved edit.
      if (update.firstTipId() != null && !trustedIds.isEmpty()) {
        if (hasEdits(update.firstTipId(), commitId, trustedIds)) {
          return true;
        }
        continue;
      }
      ObjectId oldId = update.oldId();
      if (oldId == null || update.newId().equals(commitId)) {
        return true;
      }
      RevisionChange gained =
          new RevisionChange(
              CommitGraph.listMergeBases(merger.reader(), commitId, oldId), commitId);
      // A union can repeat lines on the new tip, and then only the old one gives the proof.
      if ((isReplayTo(gained, update.newId(), update.newId())
              || isReplayTo(gained, oldId, update.newId()))
          && hadContent(gained.bases(), trustedIds, results)) {
        return true;
      }
    }
    return false;
  }

  private boolean isReplayTo(RevisionChange change, ObjectId ontoId, ObjectId expectedId)
      throws IOException {
    return merger.isReplay(change, new RevisionChange(List.of(ontoId), expectedId));
  }

  /** Returns whether {@code tipId} has what {@code commitId} changed since {@code baseIds}. */
  private boolean hasEdits(ObjectId tipId, ObjectId commitId, List<ObjectId> baseIds)
      throws IOException {
    return isReplayTo(new RevisionChange(baseIds, commitId), tipId, tipId);
  }

  private boolean isAncestor(ObjectId ancestorId, ObjectId descendantId) throws IOException {
    return CommitGraph.isAncestor(merger.reader(), ancestorId, descendantId);
  }
}
