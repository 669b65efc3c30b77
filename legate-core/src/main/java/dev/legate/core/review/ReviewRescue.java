package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RegisterWrite;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.Refs;
import dev.legate.core.status.MissedStatuses;
import dev.legate.core.status.RequiredStatuses;
import java.util.List;
import java.util.Optional;

/**
 * Keeps the reviews and comments of a retired site that returned, as changes of the primary.
 *
 * <p>The site was fenced, so nothing that could permit a merge is kept: no approval, successful
 * status, merge or request to merge when ready.
 */
final class ReviewRescue {
  private final CommandContext context;
  private final ReviewView view;
  private final ProjectRecord record;
  private final String retiredSite;

  ReviewRescue(CommandContext context, ProjectRecord record) {
    this.context = context;
    this.view = new ReviewView(context.view());
    this.record = record;
    this.retiredSite = record.getOrigin();
  }

  void rescueChange(ReviewChange change) {
    switch (change.getKindCase()) {
      case UPDATE -> {
        rescueReview(change.getUpdate().getReview());
        rescueOwnerVote(change.getUpdate().getReview());
      }
      case COMMENT -> rescueComment(change.getComment());
      case RESOLUTION, RELEASE, ASSET ->
          ReviewEmitter.emit(context, change.getNumber(), change.toBuilder());
      case STATUS -> {
        if (RequiredStatuses.isFailing(change.getStatus())) {
          ReviewEmitter.emit(context, 0, change.toBuilder());
          MissedStatuses.flagRescuedStatus(context, change.getStatus());
        }
      }
      case LATEST_VOTE -> rescueVeto(change.getNumber(), change.getLatestVote().getQueued());
      case REGISTER_WRITE -> rescueWrite(change.getNumber(), change.getRegisterWrite());
      case ATTENTION,
          AUTO_MERGE,
          QUEUE_ENTRY,
          PURGED_REVISION,
          COMPLETED_REVISION,
          MERGE_PREVIEW_ID,
          EVENT,
          KIND_NOT_SET -> {}
    }
  }

  private void rescueVeto(int number, Vote vote) {
    if (vote.getVerdict() == Verdict.REQUEST_CHANGES) {
      int revision = findSharedRevision(number, vote.getRevision());
      ReviewRegisters.addVeto(context, number, vote.toBuilder().setRevision(revision).build());
    }
  }

  private void rescueWrite(int number, RegisterWrite late) {
    RegisterWrite.Builder write = late.toBuilder();
    Vote vote = late.getValue().getVote();
    if (vote.getVerdict() == Verdict.REQUEST_CHANGES) {
      write
          .getValueBuilder()
          .getVoteBuilder()
          .setRevision(findSharedRevision(number, vote.getRevision()));
    } else if (late.getValue().hasVote() || late.getValue().hasDismissal()) {
      return;
    }
    ReviewRegisters.adoptWrite(context, number, write.build());
  }

  /** Keeps the vote that this record cast as the review's owner, before format 6. */
  private void rescueOwnerVote(Review late) {
    for (Vote vote : late.getVotesList()) {
      WriteStamp cast =
          LegacyVotes.getSummaryStamp(context.view().tables(), late.getNumber(), vote);
      if (cast.getSite().equals(retiredSite) && cast.getSequence() == record.getSequence()) {
        rescueVeto(late.getNumber(), vote);
      }
    }
  }

  private void rescueReview(Review late) {
    Optional<Review> current = view.findReview(late.getNumber());
    String notice = "recovered from the retired site " + retiredSite;
    if (current.isEmpty()) {
      LeaseRows.setRow(context, Scopes.ofReview(late.getNumber()), context.site());
      adoptVersion(late, Review.getDefaultInstance());
    } else if (isNextVersion(late, current.get())) {
      adoptVersion(late, current.get());
    } else if (view.hasRevisionWithHead(current.get(), Reviews.getHeadId(late))) {
      notice = "an edit made at the retired site %s was not applied".formatted(retiredSite);
    } else {
      notice = "a revision %s is at %s".formatted(notice, createRescueRef(late));
    }
    Review review = view.getReview(late.getNumber());
    ReviewEvents.emit(context, review, ReviewEvent.Kind.RESCUED, notice);
    notifyUsers(
        review.getNumber(), List.of(review.getAuthor(), Reviews.toUser(context.actor())), notice);
  }

  /** A review that follows a branch cannot take a revision that the branch did not get. */
  private boolean isNextVersion(Review late, Review current) {
    return late.getVersion() == current.getVersion() + 1
        && late.getPreviousUpdate().equals(current.getUpdated())
        && !Reviews.followsBranch(current)
        && current.getState() != Review.State.MERGED
        && view.getOwner(current).equals(context.site());
  }

  private void adoptVersion(Review late, Review current) {
    Review.Builder review = detachReview(late).addAllVotes(current.getVotesList());
    ReviewEmitter.emit(
        context,
        late.getNumber(),
        ReviewChange.newBuilder().setUpdate(ReviewUpdate.newBuilder().setReview(review)));
  }

  /** Returns {@code late} without its branch, its votes and its merge. */
  static Review.Builder detachReview(Review late) {
    Review.Builder review =
        late.toBuilder().setDetached(!late.getSourceBranch().isEmpty()).clearLoan().clearVotes();
    // The merge moved only a rescue ref.
    if (late.getState() == Review.State.MERGED) {
      review.setState(Review.State.OPEN).clearClosed().clearClosedBy().clearMergeCommitId();
    }
    return review.clearMergedBaseId();
  }

  private String createRescueRef(Review late) {
    String name =
        formatRescueRef(retiredSite, late.getNumber(), late.getCurrentRevision().getNumber());
    Refs.update(context, name, context.view().refs().getObjectId(name), Reviews.getHeadId(late));
    return name;
  }

  /** Users cannot write refs/changes/, so no rescued ref has this name. */
  private static String formatRescueRef(String site, int number, int revision) {
    return RefNames.RESCUE_PREFIX
        + site
        + Reviews.formatRevisionRef(number, revision).substring("refs".length());
  }

  private void rescueComment(Comment late) {
    Optional<Comment> current = view.findComment(late.getId());
    if (current.isPresent()
        && (current.get().getDeleted()
            || StampOrder.ASCENDING.compare(current.get().getEdited(), late.getEdited()) > 0)) {
      return;
    }
    ReviewEmitter.emit(
        context,
        late.getReviewNumber(),
        ReviewChange.newBuilder().setComment(adaptToRevisions(late).setOwnerSite(context.site())));
    notifyUsers(
        late.getReviewNumber(),
        List.of(late.getAuthor()),
        "your comment was recovered from the retired site " + retiredSite);
  }

  /** A revision that became only a rescue ref leaves its number to another commit. */
  private Comment.Builder adaptToRevisions(Comment late) {
    int number = late.getReviewNumber();
    int revision = late.hasAnchor() ? late.getAnchor().getRevision() : late.getRevision();
    Comment.Builder comment =
        findSharedRevision(number, revision) == revision
            ? late.toBuilder()
            : toGeneralComment(late, formatRescueRef(retiredSite, number, revision));
    // The vote refers to its summary.
    if (late.getVerdict() == Verdict.REQUEST_CHANGES) {
      comment.setKind(late.getKind()).setVerdict(late.getVerdict());
    }
    return comment.setRevision(findSharedRevision(number, late.getRevision()));
  }

  /** Returns the latest revision up to {@code maxRevision} that the retired site had too. */
  private int findSharedRevision(int number, int maxRevision) {
    return view.listRevisions(number).stream()
        .filter(revision ->
            revision.getNumber() <= maxRevision && precedesRecord(revision.getCreated()))
        .mapToInt(Revision::getNumber)
        .max()
        .orElse(Math.min(1, maxRevision));
  }

  private boolean precedesRecord(WriteStamp stamp) {
    return stamp.getSite().equals(retiredSite)
        || stamp.getSequence() <= record.getDependenciesOrDefault(stamp.getSite(), 0);
  }

  /**
   * Replaces the anchor, the thread and the verdict with a line of text that names {@code commit}.
   */
  static Comment.Builder toGeneralComment(Comment comment, String commit) {
    CommentAnchor anchor = comment.getAnchor();
    String subject =
        switch (comment.getVerdict()) {
          case APPROVE -> "Approval of";
          case REQUEST_CHANGES -> "Request for changes to";
          default ->
              comment.hasAnchor()
                  ? "Comment on `%s%s` in"
                      .formatted(
                          anchor.getPath(), anchor.getLine() > 0 ? ":" + anchor.getLine() : "")
                  : "Comment on";
        };
    return comment.toBuilder()
        .setKind(Comment.Kind.GENERAL)
        .setBody(
            comment.getDeleted()
                ? ""
                : "%s `%s`:\n\n%s".formatted(subject, commit, comment.getBody()))
        .clearAnchor()
        .clearThreadId()
        .clearSummaryId()
        .clearVerdict();
  }

  private void notifyUsers(int number, List<ReviewUser> users, String notice) {
    AttentionSet attention = new AttentionSet(context, number);
    users.stream().filter(user -> user.getId() != 0).forEach(user -> attention.add(user, notice));
    attention.emitChanges();
  }
}
