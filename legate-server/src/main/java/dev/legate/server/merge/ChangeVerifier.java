package dev.legate.server.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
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
import org.eclipse.jgit.treewalk.TreeWalk;

/**
 * Decides whether the difference between a target and a merged tree is a change that a reviewer
 * saw. The uploader chooses the base of that change, so the base only defines its edits: renames
 * and attributes must be the target's. See journal/approved-change.md.
 *
 * @param parentMergeIds the commits with which the review's parents merged
 */
record ChangeVerifier(
    TreeMerger merger,
    AncestryLookup ancestries,
    TargetHistory history,
    List<ObjectId> parentMergeIds) {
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
        && history.hadContent(ancestry.change().bases(), approved.bases())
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
          && history.hadContent(shown.bases(), List.of())
          && isResultOf(approved, resolveBase(shown), merger.readTreeId(shown.head()));
    } catch (MergeConflictException _) {
      return false;
    }
  }

  /** A move in a base whose content never reached the target looks like the target's move back. */
  private boolean areRenamesOfTarget(
      List<ThreeWayMerge.Rename> renames, RevisionChange change, ObjectId target)
      throws IOException, MergeConflictException {
    if (renames.isEmpty()) {
      return true;
    }
    TargetAncestry ancestry = ancestries.computeAncestry(change.head(), target);
    if (hasBasesInTarget(change, ancestry)
        && (history.hadContent(change.bases(), List.of()) || areFilesNew(renames, change))) {
      return true;
    }
    Set<ObjectId> formerTipIds = listFormerTips(ancestry.change());
    for (ObjectId mergeId : parentMergeIds) {
      if (CommitGraph.isAncestor(merger.reader(), mergeId, target)
          && history.hadContent(List.of(mergeId), List.of())) {
        formerTipIds.add(mergeId);
      }
    }
    Set<ThreeWayMerge.Rename> targetRenames = new HashSet<>();
    for (ObjectId tipId : formerTipIds) {
      targetRenames.addAll(merger.listFollowedRenames(tipId, change.head(), target));
    }
    return targetRenames.containsAll(renames);
  }

  /** Returns the states of the target that are closest to the bases of {@code change}. */
  private Set<ObjectId> listFormerTips(RevisionChange change)
      throws IOException, MergeConflictException {
    Set<ObjectId> tipIds = new HashSet<>();
    if (!change.bases().isEmpty() && history.hadContent(change.bases(), List.of())) {
      tipIds.add(resolveBase(change));
      return tipIds;
    }
    for (ObjectId baseId : change.bases()) {
      for (TargetHistory.Update update : history.listUpdates(baseId)) {
        tipIds.add(update.newId());
        if (update.oldId() != null) {
          for (ObjectId forkId :
              CommitGraph.listMergeBases(merger.reader(), baseId, update.oldId())) {
            if (history.hadContent(List.of(forkId), List.of())) {
              tipIds.add(forkId);
            }
          }
        }
      }
    }
    return tipIds;
  }

  /**
   * A branch can add a file and rename it before it merges, so that no tip has the first name. An
   * edit then follows only to a path that the target lacked before that merge.
   */
  private boolean areFilesNew(List<ThreeWayMerge.Rename> renames, RevisionChange change)
      throws IOException, MergeConflictException {
    List<TargetHistory.Update> updates = new ArrayList<>();
    for (ObjectId baseId : change.bases()) {
      updates.addAll(history.listUpdates(baseId));
    }
    for (TargetHistory.Update update : updates) {
      for (ThreeWayMerge.Rename rename :
          Iterables.concat(
              renames,
              merger.listFollowedRenames(resolveBase(change), change.head(), update.newId()))) {
        if (update.oldId() != null && mayHavePath(update.oldId(), rename.destination())) {
          return false;
        }
      }
    }
    return !updates.isEmpty();
  }

  /** JGit finds only paths that are valid UTF-8. {@code rawPath} has one character a byte. */
  private boolean mayHavePath(ObjectId commitId, String rawPath) throws IOException {
    byte[] bytes = rawPath.getBytes(ISO_8859_1);
    if (!Utf8.isWellFormed(bytes)) {
      return true;
    }
    try (TreeWalk walk =
        TreeWalk.forPath(merger.reader(), new String(bytes, UTF_8), merger.readTreeId(commitId))) {
      return walk != null;
    }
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
