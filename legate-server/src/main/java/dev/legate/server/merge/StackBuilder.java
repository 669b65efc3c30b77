package dev.legate.server.merge;

import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.merge.ReviewStack;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevWalk;

/** Merges reviews into a commit one after another, without moving a ref. */
final class StackBuilder {
  private final ReviewSnapshot snapshot;
  private final ObjectInserter inserter;
  private final PersonIdent committer;
  private ObjectId tipId;
  private boolean lastReviewBehind;

  StackBuilder(
      ReviewSnapshot snapshot, ObjectInserter inserter, PersonIdent committer, ObjectId targetId) {
    this.snapshot = snapshot;
    this.inserter = inserter;
    this.committer = committer;
    this.tipId = targetId;
  }

  /** Returns what a stack merge of {@code review} adds to its target, ending with the review. */
  static List<Review> listMembers(ReviewView reviews, Review review) {
    List<Review> stack = new ArrayList<>(new ReviewStack(reviews).listOpenDependencies(review));
    stack.add(review);
    stack.removeIf(member -> !member.getTargetBranch().equals(review.getTargetBranch()));
    return stack;
  }

  /** Merges {@code review} into the tip, or returns its conflict. */
  Optional<MergeConflictException> tryAddReview(Review review) {
    return snapshot.runTransientStep(_ -> tryMerge(review));
  }

  ObjectId getTipId() {
    return tipId;
  }

  /** Returns whether the head of the last added review lacked changes of the tip before it. */
  boolean isLastReviewBehind() {
    return lastReviewBehind;
  }

  private Optional<MergeConflictException> tryMerge(Review review) throws IOException {
    try (MergeBuilder builder = new MergeBuilder(snapshot, inserter, review, tipId);
        ObjectReader reader = inserter.newReader();
        RevWalk walk = new RevWalk(reader)) {
      tipId = builder.buildCommits(MergeOptions.getDefaultInstance(), committer);
      lastReviewBehind = !builder.isHeadTree(walk.parseTree(tipId));
      return Optional.empty();
    } catch (MergeConflictException e) {
      return Optional.of(e);
    }
  }
}
