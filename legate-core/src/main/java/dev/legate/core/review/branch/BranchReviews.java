package dev.legate.core.review.branch;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.mergequeue.AutoMerges;
import dev.legate.core.proto.CreateReview;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.core.ref.Branches;
import dev.legate.core.ref.Refs;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.ReviewWriter;
import dev.legate.core.review.Reviews;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Keeps the reviews of a source branch in step with the branch. */
public final class BranchReviews {
  private BranchReviews() {}

  public static void create(CommandContext context, CreateReview command) {
    Review.Builder review = Review.newBuilder().setSourceBranch(command.getSourceBranch());
    String headId = context.view().refs().getObjectId(Reviews.getSourceRef(review));
    if (headId.isEmpty()) {
      throw new RefusedException(
          Code.INVALID, "the source branch %s does not exist".formatted(command.getSourceBranch()));
    }
    context.requireOwner(Reviews.getSourceRef(review));
    ReviewWriter.create(
            context, review, command.getProperties(), Revision.newBuilder().setHeadId(headId))
        .commit();
  }

  /** Adds a revision to each open review of {@code branch}, and opens one if asked to. */
  public static void advance(
      CommandContext context, String branch, String headId, ReviewUpload upload) {
    List<Review> reviews = new ReviewView(context.view()).listOpenBySource(branch);
    ReviewEdit edit = upload.getEdit();
    // A target retargets the only review. With `create` or several reviews, it selects one.
    boolean selectsByTarget = edit.hasTargetBranch() && (upload.getCreate() || reviews.size() > 1);
    boolean anySelected = false;
    for (Review review : reviews) {
      boolean selected =
          !selectsByTarget || edit.getTargetBranch().equals(review.getTargetBranch());
      anySelected |= selected;
      if (review.hasLoan()) {
        ReviewWriter.addResult(context, review).setOutcome(ReviewResult.Outcome.MERGE_PENDING);
        continue;
      }
      ReviewWriter writer = ReviewWriter.open(context, review);
      if (!headId.equals(Reviews.getHeadId(review))) {
        writer.addRevision(Revision.newBuilder().setHeadId(headId));
      }
      if (!selected) {
        writer.commit();
      } else {
        writer.applyEdit(edit);
        AutoMerges.enableIfRequested(context, writer.commit().getNumber(), upload);
      }
    }
    if (upload.getCreate() && !anySelected) {
      UploadedCommit tip =
          upload.getCommitsCount() == 0
              ? UploadedCommit.newBuilder().setSubject(branch).build()
              : upload.getCommitsList().getLast();
      Review.Builder defaults =
          Review.newBuilder()
              .setSourceBranch(branch)
              .setTargetBranch(upload.getTargetBranch())
              .setTitle(tip.getSubject())
              .setDescription(tip.getBody());
      ReviewWriter writer =
          ReviewWriter.create(context, defaults, edit, Revision.newBuilder().setHeadId(headId));
      AutoMerges.enableIfRequested(context, writer.commit().getNumber(), upload);
    }
  }

  /** Moves the open reviews from and to a branch. Their revisions and votes stay as they are. */
  public static void renameBranch(CommandContext context, String oldName, String newName) {
    ReviewView view = new ReviewView(context.view());
    // An earlier release could give a review the same source and target.
    Set<Review> reviews = new LinkedHashSet<>(view.listOpenBySource(oldName));
    reviews.forEach(Reviews::requireNoLoan);
    view.listOpenByTarget(oldName).stream()
        .filter(review -> targetsLatestBranch(view, review))
        .forEach(reviews::add);
    List<String> foreignScopes =
        reviews.stream()
            .filter(review -> !view.getOwner(review).equals(context.site()))
            .map(review -> Scopes.ofReview(review.getNumber()))
            .toList();
    if (!foreignScopes.isEmpty()) {
      throw RefusedException.forRequiredLeases(
          foreignScopes,
          "another site owns %s, which targets %s".formatted(foreignScopes.getFirst(), oldName));
    }
    for (Review review : reviews) {
      requireValidAfterRename(view, review, oldName, newName);
      ReviewWriter writer = ReviewWriter.open(context, review);
      writer.renameBranch(oldName, newName);
      writer.commit();
    }
  }

  /** Returns false if {@code review} targets an earlier branch with its target's name. */
  private static boolean targetsLatestBranch(ReviewView view, Review review) {
    RefState target = view.project().refs().getState(Reviews.getTargetRef(review));
    return new ReviewBranches(view).getTarget(review).hasIdentity(Branches.getIdentity(target));
  }

  /** Open reviews can still target {@code newName}, from the time before it was deleted. */
  private static void requireValidAfterRename(
      ReviewView view, Review review, String oldName, String newName) {
    if (!Reviews.followsBranch(review)) {
      return;
    }
    // The source must have no review to the new name if it, or its review's target, gets that name.
    for (Review other : view.listOpenBySource(review.getSourceBranch())) {
      if (other.getTargetBranch().equals(newName)) {
        throw new RefusedException(
            Code.INVALID,
            "review #%d targets a deleted branch named %s; retarget or close it before renaming %s"
                .formatted(other.getNumber(), newName, oldName));
      }
    }
  }

  /** Deletes the source branch of a merged review, unless it is protected or has open reviews. */
  public static void deleteMergedSource(CommandContext context, Review review) {
    String sourceRef = Reviews.getSourceRef(review);
    if (Reviews.followsBranch(review)
        && !context.view().isProtected(sourceRef)
        && new ReviewView(context.view()).listOpenBySource(review.getSourceBranch()).isEmpty()) {
      Refs.update(context, sourceRef, Reviews.getHeadId(review), "");
      recordSourceDeletion(context, new ReviewView(context.view()).getReview(review.getNumber()));
    }
  }

  /** Closes the open reviews of a deleted branch. One on loan follows when it returns. */
  public static void closeAll(CommandContext context, String branch) {
    new ReviewView(context.view())
        .listOpenBySource(branch).stream()
            .filter(review -> !review.hasLoan())
            .forEach(review -> recordSourceDeletion(context, review));
  }

  private static void recordSourceDeletion(CommandContext context, Review review) {
    ReviewWriter writer = ReviewWriter.open(context, review);
    writer.recordSourceDeletion();
    writer.commit();
  }
}
