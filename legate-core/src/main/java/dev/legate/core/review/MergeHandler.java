package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Leases;
import dev.legate.core.proto.CommitMerge;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.Refs;
import java.util.List;

/** Commits a merge: the target, the review, its source branch and its lease in one record. */
final class MergeHandler {
  private MergeHandler() {}

  static void commitMerge(CommandContext context, Review review, CommitMerge merge) {
    ReviewView view = new ReviewView(context.view());
    String targetRef = Reviews.getTargetRef(review);
    String scope = Reviews.getScope(review);
    context.requireOwner(targetRef);
    if (!view.getOwner(review).equals(context.site())) {
      throw RefusedException.forRequiredLeases(
          List.of(scope),
          "review #%d is owned by %s".formatted(review.getNumber(), view.getOwner(review)));
    }
    // The tally was computed from this version and this target tip, outside the state machine.
    if (review.getVersion() != merge.getExpectedVersion()) {
      throw new RefusedException(
          Code.CONFLICT, "review #%d changed during the merge".formatted(review.getNumber()));
    }
    if (!merge.getAutoMergeSite().isEmpty()) {
      AutoMerges.requireActive(
          context, review, merge.getAutoMergeSite(), merge.getAutoMergeSequence());
    }
    MergeRules.requireNoBlockers(review, MergeRules.listBlockers(view, review, merge.getTally()));
    Refs.update(context, targetRef, merge.getOldTargetId(), merge.getNewTargetId());

    ReviewWriter writer = ReviewWriter.open(context, review);
    writer.markMerged(merge.getNewTargetId());
    writer.commit();
    BranchReviews.advance(
        context,
        review.getTargetBranch(),
        merge.getNewTargetId(),
        ReviewUpload.getDefaultInstance());
    if (merge.getDeleteSourceBranch() && isSourceDeletable(view, review)) {
      Refs.update(context, Reviews.getSourceRef(review), Reviews.getHeadId(review), "");
      BranchReviews.detachAll(context, review.getSourceBranch());
    }
    returnLease(context, scope, merge.getReturnLeaseTo());
  }

  private static boolean isSourceDeletable(ReviewView view, Review review) {
    return Reviews.followsBranch(review)
        && !view.project().isProtected(Reviews.getSourceRef(review))
        && view.listOpenBySource(review.getSourceBranch()).isEmpty();
  }

  private static void returnLease(CommandContext context, String scope, String site) {
    ProjectView project = context.view();
    if (site.equals(context.site())
        || project.findSite(site).map(SiteState::getRetired).orElse(true)) {
      return;
    }
    if (!project.isPrimary()) {
      Leases.release(context, scope);
    } else if (Protection.findPatternBlockingGrant(project, scope).isEmpty()) {
      Leases.grant(context, scope, site);
    }
  }
}
