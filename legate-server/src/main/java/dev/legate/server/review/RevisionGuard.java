package dev.legate.server.review;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.merge.TreeMerger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Keeps an upload from undoing a colleague's edit of a review. A rebase gives an outdated commit a
 * new ID, so only its content shows that it is outdated.
 */
record RevisionGuard(ReviewView reviews, ObjectReader reader, DiffService diffs, long pusherId) {
  /** An uploaded commit in whose place review {@code number} merges, or has merged, a later one. */
  private record OutdatedCommit(String id, int number) {}

  /**
   * Checks the commits of {@code upload}, and adds the heads with which it compared them.
   *
   * @param storedTarget the target as reviews name it, whereas {@code upload} can have an alias
   */
  void checkUpload(ReviewUpload.Builder upload, String storedTarget) throws IOException {
    List<OutdatedCommit> outdatedCommits = new ArrayList<>();
    Set<Integer> uploadedNumbers = new HashSet<>();
    for (int index = 0; index < upload.getCommitsCount(); index++) {
      UploadedCommit.Builder commit = upload.getCommitsBuilder(index);
      List<OutdatedCommit> outdatedAncestors = List.copyOf(outdatedCommits);
      for (Review review : reviews.listByChangeId(commit.getChangeId())) {
        if (review.getState() == Review.State.CLOSED
            || !review.getTargetBranch().equals(storedTarget)) {
          continue;
        }
        String headId = Reviews.getHeadId(review);
        if (Reviews.isOpen(review)) {
          checkCommit(review, commit, index == upload.getCommitsCount() - 1, uploadedNumbers);
          upload.addCheckedHeadIds(headId);
        }
        if (commit.getId().equals(headId)) {
          uploadedNumbers.add(review.getNumber());
        } else if (commit.getOutdated() || reviews.hasRevisionWithHead(review, commit.getId())) {
          outdatedCommits.add(new OutdatedCommit(commit.getId(), review.getNumber()));
        } else if (Reviews.isOpen(review)) {
          requireCurrentAncestors(review, commit.getId(), outdatedAncestors);
          uploadedNumbers.add(review.getNumber());
        }
      }
    }
  }

  /**
   * An outdated ancestor does not merge, and its review's later revision may have moved a part of
   * it to {@code review}. Replacing that review's revision by {@code commitId} would drop the part.
   */
  private void requireCurrentAncestors(
      Review review, String commitId, List<OutdatedCommit> outdatedAncestors) throws IOException {
    for (OutdatedCommit ancestor : outdatedAncestors) {
      if (!isBasedOn(review.getCurrentRevision(), ancestor.id())) {
        throw new RefusedException(
            Code.CONFLICT,
            "commit %.10s would drop revision %d of review #%d for a stack in which %.10s is an outdated commit of #%d; continue from %s"
                .formatted(
                    commitId,
                    review.getCurrentRevision().getNumber(),
                    review.getNumber(),
                    ancestor.id(),
                    ancestor.number(),
                    Reviews.formatHeadRef(review.getNumber())));
      }
    }
  }

  /** A revision above {@code commitId}, or directly above its rebase, has none of its edits. */
  private boolean isBasedOn(Revision revision, String commitId) throws IOException {
    String parentId = revision.getParentId();
    return !parentId.isEmpty()
        && (CommitGraph.isAncestor(
                reader, ObjectId.fromString(commitId), ObjectId.fromString(parentId))
            || isSameChange(parentId, commitId));
  }

  /**
   * Marks {@code commit} as outdated, or refuses it, if it would undo a colleague's revision.
   *
   * @param uploadedNumbers the reviews whose heads will be the ancestors of {@code commit}
   */
  private void checkCommit(
      Review review, UploadedCommit.Builder commit, boolean tip, Set<Integer> uploadedNumbers)
      throws IOException {
    List<Revision> revisions = reviews.listRevisions(review.getNumber());
    if (revisions.stream().skip(1).allMatch(this::isOwn)
        || revisions.stream().anyMatch(known -> known.getHeadId().equals(commit.getId()))
        || isSameChange(Reviews.getHeadId(review), commit.getId())) {
      return;
    }
    boolean editedSince = false;
    for (int index = revisions.size() - 1; index > 0; index--) {
      Revision edit = revisions.get(index);
      if (isSameChange(revisions.get(index - 1).getHeadId(), edit.getHeadId())) {
        if (!isOwn(edit)
            && !uploadedNumbers.contains(edit.getParentReview())
            && undoesSplit(commit.build(), revisions.get(index - 1), edit)) {
          throw refuseReplacement(review, commit.getId(), edit, /* needsNewMessage= */ true);
        }
        continue;
      }
      if (!isOwn(edit)) {
        checkAgainstEdit(review, commit, tip, revisions.subList(0, index + 1), editedSince);
        return;
      }
      editedSince = true;
    }
  }

  /**
   * Marks {@code commit} as outdated, or refuses it, if it would undo the last of {@code
   * revisions}.
   *
   * @param revisions those up to the last edit by a colleague
   * @param editedSince whether the pusher has edited the review after that
   */
  private void checkAgainstEdit(
      Review review,
      UploadedCommit.Builder commit,
      boolean tip,
      List<Revision> revisions,
      boolean editedSince)
      throws IOException {
    Revision lastEdit = revisions.getLast();
    boolean outdated = isRebaseOfAny(commit.build(), revisions.subList(0, revisions.size() - 1));
    // The pusher means the tip, but carries the commits below it along, also through conflicts.
    if (outdated && !tip) {
      commit.setOutdated(true);
    } else if (outdated || (!tip && !editedSince)) {
      throw refuseReplacement(review, commit.getId(), lastEdit, /* needsNewMessage= */ tip);
    }
  }

  /**
   * Returns whether {@code commit} restores what {@code rebase} has moved to an open parent review.
   * Such a commit is never marked as outdated, because it can be a deliberate new partition.
   */
  private boolean undoesSplit(UploadedCommit commit, Revision previous, Revision rebase)
      throws IOException {
    return reviews.findReview(rebase.getParentReview()).filter(Reviews::isOpen).isPresent()
        && isRebaseOfAny(commit, List.of(previous))
        && !isSameChange(rebase.getHeadId(), commit.getId());
  }

  private static RefusedException refuseReplacement(
      Review review, String commitId, Revision revision, boolean needsNewMessage) {
    return new RefusedException(
        Code.CONFLICT,
        "commit %.10s would replace revision %d of review #%d by %s; rebase onto %s, or push that commit as the tip%s"
            .formatted(
                commitId,
                revision.getNumber(),
                review.getNumber(),
                revision.getUploader().getLogin(),
                Reviews.formatHeadRef(review.getNumber()),
                needsNewMessage ? " with another message" : ""));
  }

  private boolean isRebaseOfAny(UploadedCommit commit, List<Revision> revisions)
      throws IOException {
    for (Revision revision : revisions) {
      if (!revision.getParentId().equals(commit.getParentId())
          && isSameChange(revision.getHeadId(), commit.getId())) {
        return true;
      }
    }
    return false;
  }

  private boolean isOwn(Revision revision) {
    return revision.getUploader().getId() == pusherId;
  }

  /** Returns whether two commits have the same message, and differ only by a rebase. */
  private boolean isSameChange(String oldId, String newId) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      RevCommit oldCommit = walk.parseCommit(ObjectId.fromString(oldId));
      RevCommit newCommit = walk.parseCommit(ObjectId.fromString(newId));
      return oldCommit.getFullMessage().equals(newCommit.getFullMessage())
          && (diffs.diffRevisions(reader, toRange(oldCommit), toRange(newCommit)).fileCount() == 0
              // The comparison also shows edits that the target has gained.
              || isReplay(oldCommit, newCommit));
    } catch (MissingObjectException _) {
      // A retired site can have had the only copy of a revision.
      return false;
    }
  }

  private boolean isReplay(RevCommit original, RevCommit copy) throws IOException {
    return TreeMerger.withoutStorage(reader)
        .isReplay(RevisionChange.ofCommit(original), RevisionChange.ofCommit(copy));
  }

  private static CommitRange toRange(RevCommit commit) {
    return new CommitRange(commit.getParentCount() == 0 ? null : commit.getParent(0), commit);
  }
}
