package dev.legate.server.review;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.StampOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * What a head shares with a tip of its target. A parent review that merged by squash or rebase
 * counts as if it had merged with a merge commit, although the target has only rewritten commits.
 *
 * @param rewrittenIds the heads of such parents, where the head lacks the rewritten commits
 * @param supersededIds the heads of such parents, where it has them and so needs no further base
 */
public record TargetAncestry(
    RevisionChange change, List<ObjectId> rewrittenIds, List<ObjectId> supersededIds) {
  /** A review of one commit has that commit's parent as its base, whatever its target has. */
  static TargetAncestry ofSingleCommit(Revision revision) {
    return new TargetAncestry(
        RevisionChange.parse(revision.getParentId(), revision.getHeadId()), List.of(), List.of());
  }

  /** {@code parentNumbers} are those of {@link RevisionFacts#getParentReviewsList}. */
  public static TargetAncestry compute(
      ReviewView reviews,
      ObjectReader reader,
      List<Integer> parentNumbers,
      ObjectId head,
      List<ObjectId> targetIds)
      throws IOException {
    List<ObjectId> rewrittenIds = new ArrayList<>();
    List<ObjectId> supersededIds = new ArrayList<>();
    List<ObjectId> mergedIds = new ArrayList<>(targetIds);
    for (Review parent : listMergedParents(reviews, parentNumbers)) {
      ObjectId parentHead = ObjectId.fromString(Reviews.getHeadId(parent));
      ObjectId mergeId = ObjectId.fromString(parent.getMergeCommitId());
      if (reader.has(parentHead)
          && reader.has(mergeId)
          && !CommitGraph.isAncestor(reader, parentHead, mergeId)
          && CommitGraph.isReachable(reader, mergeId, mergedIds)) {
        mergedIds.add(parentHead);
        if (CommitGraph.isAncestor(reader, mergeId, head)) {
          supersededIds.add(parentHead);
        } else if (!CommitGraph.isAncestor(reader, head, parentHead)) {
          rewrittenIds.add(parentHead);
        }
      }
    }
    List<ObjectId> tipIds = Stream.concat(targetIds.stream(), rewrittenIds.stream()).toList();
    return new TargetAncestry(
        new RevisionChange(CommitGraph.listMergeBases(reader, head, tipIds), head),
        rewrittenIds,
        supersededIds);
  }

  /** Returns the commits whose ancestors are not part of the change. */
  public List<ObjectId> listExcludedIds() {
    return Stream.concat(change.bases().stream(), supersededIds.stream()).toList();
  }

  /** Returns whether the target has {@code commitId}, if that is an ancestor of the head. */
  public boolean isInTarget(ObjectReader reader, ObjectId commitId) throws IOException {
    return CommitGraph.isReachable(reader, commitId, listExcludedIds());
  }

  /** Returns the latest merge first, because an earlier one can have been into its branch. */
  private static List<Review> listMergedParents(ReviewView reviews, List<Integer> numbers) {
    return numbers.stream()
        .flatMap(number -> reviews.findReview(number).stream())
        .filter(parent -> parent.getState() == Review.State.MERGED)
        .sorted(Comparator.comparing(Review::getClosed, StampOrder.ASCENDING).reversed())
        .toList();
  }
}
