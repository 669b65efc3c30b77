package dev.legate.core.review.rescue;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.legate.core.CommandContext;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.OrphanReview;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.RegisterWrite;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewEvent.Kind;
import dev.legate.core.proto.ReviewerState;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.rescue.RescueMarkers;
import dev.legate.core.review.ReviewChanges;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.vote.RegisterRows;
import dev.legate.core.review.vote.ReviewRegisters;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps an orphan's votes, dismissals, labels and reviewers. They need no lease, and count as
 * concurrent with the writes that the orphan's site had not received.
 */
final class RegisterRescue {
  /** The events that accompany a write of a register. */
  static final Set<Kind> EVENTS =
      Sets.immutableEnumSet(
          Kind.LABEL_ADDED,
          Kind.LABEL_REMOVED,
          Kind.REVIEWER_ADDED,
          Kind.REVIEWER_REMOVED,
          Kind.VOTE_DISMISSED);

  private final RescueContext rescue;
  private final CommandContext context;
  private final ReviewView view;
  private final Review review;
  private final OrphanReview lateReview;

  RegisterRescue(RescueContext rescue, Review review, OrphanReview lateReview) {
    this.rescue = rescue;
    this.context = rescue.context();
    this.view = new ReviewView(context.view());
    this.review = review;
    this.lateReview = lateReview;
  }

  void rescueWrite(RegisterWrite late) {
    RegisterValue value = late.getValue();
    // A later write can replace the value, so the register does not show an earlier rescue.
    String markerId =
        "register/%d/%s"
            .formatted(review.getNumber(), Hashing.sha256().hashBytes(value.toByteArray()));
    if (!isPermitted(value)
        || RescueMarkers.contains(context.view(), markerId)
        || RegisterRows.listValues(context.view().tables(), review.getNumber()).contains(value)) {
      return;
    }
    RegisterWrite.Builder write = late.toBuilder();
    if (value.hasVote()) {
      Optional<Vote> vote = adaptVote(value.getVote(), value.getStamp());
      if (vote.isEmpty()) {
        return;
      }
      write.getValueBuilder().setVote(vote.get());
    }
    RescueMarkers.emit(context, markerId, /* copyId= */ 0);
    ReviewRegisters.adoptWrite(context, review.getNumber(), write.build());
  }

  /** Keeps the event of a register. The primary derives the other events from its own state. */
  void rescueEvent(ReviewEvent late) {
    if (!EVENTS.contains(late.getKind())
        || ReviewChanges.hasEvent(view, review.getNumber(), late)) {
      return;
    }
    if (rescue.isWritePermitted()
        && (late.getKind() != Kind.VOTE_DISMISSED || rescue.hasRole(Role.ADMIN))) {
      ReviewEmitter.emit(
          context,
          review.getNumber(),
          ReviewChange.newBuilder()
              .setEvent(late.toBuilder().setRevision(review.getCurrentRevision().getNumber())));
    } else {
      RescuedReviews.addNotice(rescue, review, RescuedReviews.describeUnappliedEvent(late));
    }
  }

  private boolean isPermitted(RegisterValue value) {
    if (value.hasVote()) {
      return value.getVote().getVerdict() != Verdict.APPROVE || rescue.hasRole(Role.WRITE);
    }
    return value.getReviewer().getState() == ReviewerState.State.VOTED
        || (rescue.isWritePermitted() && (!value.hasDismissal() || rescue.hasRole(Role.ADMIN)));
  }

  /** A request for changes counts against any revision, and an approval only for its own. */
  private Optional<Vote> adaptVote(Vote late, WriteStamp stamp) {
    String summaryMarkerId = RescuedReviews.formatMarkerId("comment", late.getSummaryId(), stamp);
    return RescuedReviews.findRevision(view, review, lateReview, late.getRevision())
        .map(number -> view.getRevision(review, number))
        .or(() ->
            Optional.of(review.getCurrentRevision())
                .filter(_ -> late.getVerdict() == Verdict.REQUEST_CHANGES))
        .map(revision ->
            late.toBuilder()
                .setRevision(revision.getNumber())
                .setRevisionCreated(revision.getCreated())
                .setSummaryId(
                    RescueMarkers.findCopyId(context.view(), summaryMarkerId)
                        .orElse(late.getSummaryId()))
                .build());
  }
}
