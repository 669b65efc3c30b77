package dev.legate.server.merge;

import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.RevisionChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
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
   * @param oldId null for the creation of the branch
   */
  record Update(@Nullable ObjectId oldId, ObjectId newId) {}

  /** Returns the merges of reviews into the target that can have brought {@code commitId}. */
  interface MergeLookup {
    List<Update> listMerges(ObjectId commitId) throws IOException;
  }

  private final TreeMerger merger;
  private final MergeLookup merges;
  private final Iterator<ObjectId> unreadTipIds;

  /** Newest first, and a prefix of the branch's history. */
  private final List<ObjectId> tipIds = new ArrayList<>();

  /**
   * @param tipIds the present tip and then the former ones, back to the creation of the branch
   */
  TargetHistory(TreeMerger merger, Iterator<ObjectId> tipIds, MergeLookup merges) {
    this.merger = merger;
    this.unreadTipIds = tipIds;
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

  /** Returns the update of the branch that made {@code commitId} an ancestor of its tip. */
  Optional<Update> findUpdate(ObjectId commitId) throws IOException {
    if (!isInTip(commitId, 0)) {
      return Optional.empty();
    }
    int containingIndex = 0;
    int lackingIndex = 1;
    while (isInTip(commitId, lackingIndex)) {
      containingIndex = lackingIndex;
      lackingIndex *= 2;
    }
    while (lackingIndex - containingIndex > 1) {
      int middleIndex = (containingIndex + lackingIndex) / 2;
      if (isInTip(commitId, middleIndex)) {
        containingIndex = middleIndex;
      } else {
        lackingIndex = middleIndex;
      }
    }
    return Optional.of(
        new Update(
            lackingIndex < tipIds.size() ? tipIds.get(lackingIndex) : null,
            tipIds.get(containingIndex)));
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

  private boolean isInTip(ObjectId commitId, int index) throws IOException {
    while (tipIds.size() <= index && unreadTipIds.hasNext()) {
      ObjectId tipId = unreadTipIds.next();
      // A purge can remove a tip that a force push has dropped.
      if (merger.reader().has(tipId)) {
        tipIds.add(tipId);
      }
    }
    return index < tipIds.size() && isAncestor(commitId, tipIds.get(index));
  }

  private boolean isAncestor(ObjectId ancestorId, ObjectId descendantId) throws IOException {
    return CommitGraph.isAncestor(merger.reader(), ancestorId, descendantId);
  }
}
