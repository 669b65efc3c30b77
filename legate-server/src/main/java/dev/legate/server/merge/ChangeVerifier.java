package dev.legate.server.merge;

import static java.util.Objects.requireNonNull;

import dev.legate.server.merge.threeway.ThreeWayMerge;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.review.TargetAncestry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Decides whether the difference between a target and a merged tree is a change that a reviewer
 * saw. The uploader chooses the base of that change, so the base only defines its edits: renames
 * and attributes must be the target's. See journal/approved-change.md.
 *
 * @param parentMergeIds the commits with which the review's parents merged
 */
record ChangeVerifier(TreeMerger merger, AncestryLookup ancestries, List<ObjectId> parentMergeIds) {
  /** Returns what a head shares with a target by ancestry, also for a review of one commit. */
  interface AncestryLookup {
    TargetAncestry computeAncestry(ObjectId head, ObjectId target) throws IOException;
  }

  /** Returns whether {@code treeId} is {@code target} with all of {@code change} and no more. */
  boolean isResultOf(RevisionChange change, ObjectId target, ObjectId treeId) throws IOException {
    if (change.bases().isEmpty()) {
      return false;
    }
    try {
      ThreeWayMerge.Result replay = merger.replayChange(change, target);
      return replay.treeId().equals(treeId)
          && areRenamesOfTarget(replay.followedRenames(), change, target);
    } catch (MergeConflictException _) {
      return false;
    }
  }

  /**
   * Returns whether an approval of {@code approved} holds for {@code treeId}, which is {@code
   * target} with {@code shown}.
   */
  boolean isApproved(
      RevisionChange approved, RevisionChange shown, ObjectId target, ObjectId treeId)
      throws IOException {
    return isResultOf(approved, target, treeId)
        || isResultOfRemainder(approved, target, treeId)
        || isCompleteRebase(approved, shown, target);
  }

  /** The target can gain commits of the approved change, and then edit or revert them. */
  private boolean isResultOfRemainder(RevisionChange approved, ObjectId target, ObjectId treeId)
      throws IOException {
    TargetAncestry ancestry = ancestries.computeAncestry(approved.head(), target);
    return hasBasesInTarget(approved, ancestry)
        && merger.isReplay(approved, ancestry.change())
        && isResultOf(ancestry.change(), target, treeId);
  }

  /**
   * A change can replay in two steps where one fails, as over two edits of a renamed file. The
   * reverse replay shows that the intermediate base has absorbed no part of it.
   */
  private boolean isCompleteRebase(RevisionChange approved, RevisionChange shown, ObjectId target)
      throws IOException {
    try {
      return hasBasesInTarget(shown, ancestries.computeAncestry(shown.head(), target))
          && merger.isReplay(shown, approved)
          && isResultOf(approved, resolveBase(shown), merger.readTreeId(shown.head()));
    } catch (MergeConflictException _) {
      return false;
    }
  }

  /** A move in a base that never reached the target looks like the target's move back. */
  private boolean areRenamesOfTarget(
      List<ThreeWayMerge.Rename> renames, RevisionChange change, ObjectId target)
      throws IOException, MergeConflictException {
    if (renames.isEmpty()) {
      return true;
    }
    TargetAncestry ancestry = ancestries.computeAncestry(change.head(), target);
    if (hasBasesInTarget(change, ancestry)) {
      return true;
    }
    List<ObjectId> formerTipIds = new ArrayList<>();
    if (!ancestry.change().bases().isEmpty()) {
      formerTipIds.add(resolveBase(ancestry.change()));
    }
    for (ObjectId mergeId : parentMergeIds) {
      if (CommitGraph.isAncestor(merger.reader(), mergeId, target)) {
        formerTipIds.add(mergeId);
      }
    }
    Set<ThreeWayMerge.Rename> targetRenames = new HashSet<>();
    for (ObjectId tipId : formerTipIds) {
      targetRenames.addAll(merger.listFollowedRenames(tipId, change.head(), target));
    }
    return targetRenames.containsAll(renames);
  }

  private boolean hasBasesInTarget(RevisionChange change, TargetAncestry ancestry)
      throws IOException {
    for (ObjectId baseId : change.bases()) {
      if (!ancestry.isInTarget(merger.reader(), baseId)) {
        return false;
      }
    }
    return true;
  }

  private ObjectId resolveBase(RevisionChange change) throws IOException, MergeConflictException {
    return requireNonNull(merger.resolveBase(change).base());
  }
}
