package dev.legate.core.review.rescue;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.CommandContext;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.OrphanReview;
import dev.legate.core.proto.OrphanReviewChange;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewEvent.Kind;
import dev.legate.core.proto.ReviewOrBuilder;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.rescue.RescueMarkers;
import dev.legate.core.review.ReviewChanges;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.WriteStamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Merges one orphaned version of a review into the primary's. Each event is a compare-and-set of
 * the fields that it concerns: it applies if both histories have the same last event for those
 * fields.
 */
final class ReviewUpdateRescue {
  private static final Set<Kind> CODE_EVENTS =
      Sets.immutableEnumSet(Kind.REVISION_ADDED, Kind.RETARGETED, Kind.REVISION_PURGED);
  private static final Set<Kind> STATE_EVENTS =
      Sets.immutableEnumSet(Kind.CLOSED, Kind.REOPENED, Kind.MERGED);
  private static final Set<Kind> DRAFT_EVENTS =
      Sets.immutableEnumSet(Kind.MARKED_DRAFT, Kind.MARKED_READY);

  private final RescueContext rescue;
  private final CommandContext context;
  private final ReviewView view;
  private final OrphanReview identity;
  private final Review late;
  private final List<ReviewEvent> lateEvents;
  private final boolean refsReplayed;

  ReviewUpdateRescue(RescueContext rescue, OrphanReviewChange change, boolean refsReplayed) {
    this.rescue = rescue;
    this.context = rescue.context();
    this.view = new ReviewView(context.view());
    this.identity = change.getReview();
    this.late = change.getChange().getUpdate().getReview();
    this.lateEvents = change.getChange().getUpdate().getEventsList();
    this.refsReplayed = refsReplayed;
  }

  void rescueUpdate(Optional<Review> current) {
    current.ifPresentOrElse(this::mergeInto, this::createReview);
  }

  /** Returns whether {@code current} would no longer need its source branch after the update. */
  boolean releasesSourceBranch(Review current) {
    Review.Builder next = current.toBuilder();
    lateEvents.forEach(event -> {
      var _ = isWritable(current) && applyEvent(current, next, event);
    });
    return !Reviews.isOpen(next) || !next.getSourceBranch().equals(current.getSourceBranch());
  }

  private void createReview() {
    Review.Builder review = late.toBuilder().setVersion(1).clearLoan().clearVotes();
    List<String> notices = new ArrayList<>();
    if (view.findReview(late.getNumber()).isPresent()) {
      // A site that was rolled back without its witness noticing has issued the number again.
      review.setNumber(ReviewNumbers.consumeNext(context)).setId(context.allocateId());
      RescueMarkers.emit(context, RescuedReviews.formatMarkerId(identity), review.getNumber());
      notices.add("its number there was %d".formatted(late.getNumber()));
    }
    if (late.getState() == Review.State.MERGED && !isMergeKept()) {
      reopen(review);
      notices.add(describeLostMerge());
    }
    review.setCurrentRevision(adaptRevision(1));
    if (Reviews.followsBranch(review) && !canFollowBranch(review)) {
      review.setDetached(true);
      notices.add("the review no longer follows " + late.getSourceBranch());
    }
    if (!Reviews.followsBranch(review)) {
      LeaseRows.setRow(context, Scopes.ofReview(review.getNumber()), context.site());
    }
    emitUpdate(
        review,
        lateEvents.stream()
            .filter(event -> event.getKind() != Kind.MERGED || isMergeKept())
            .map(event -> event.toBuilder().setRevision(1).build())
            .toList());
    notices.forEach(notice -> RescuedReviews.addNotice(rescue, review.build(), notice));
  }

  private void mergeInto(Review current) {
    if (lateEvents.stream()
        .anyMatch(event -> ReviewChanges.hasEvent(view, current.getNumber(), event))) {
      return;
    }
    Review.Builder next = current.toBuilder();
    List<ReviewEvent> appliedEvents = new ArrayList<>();
    List<ReviewEvent> refusedEvents = new ArrayList<>();
    for (ReviewEvent event : lateEvents) {
      if (isWritable(current) && applyEvent(current, next, event)) {
        appliedEvents.add(
            event.toBuilder().setRevision(next.getCurrentRevision().getNumber()).build());
      } else {
        refusedEvents.add(event);
      }
    }
    boolean isNextVersion = late.getPreviousUpdate().equals(current.getUpdated());
    if (isNextVersion && isWritable(current)) {
      next.setTopic(late.getTopic()).setDeleteSourceBranch(late.getDeleteSourceBranch());
    }
    if (!appliedEvents.isEmpty() || !next.build().equals(current)) {
      emitUpdate(
          next.setVersion(current.getVersion() + 1)
              .setPreviousUpdate(current.getUpdated())
              .setUpdated(isNextVersion ? late.getUpdated() : WriteStamps.create(context)),
          appliedEvents);
    }
    refusedEvents.forEach(event -> keepRefusedEvent(next.build(), event));
  }

  private boolean isWritable(Review current) {
    return rescue.isWritePermitted()
        && !current.hasLoan()
        && view.getOwner(current).equals(context.site());
  }

  /** Changes {@code next} as {@code event} changed the orphan's review, unless they conflict. */
  private boolean applyEvent(Review current, Review.Builder next, ReviewEvent event) {
    boolean open = Reviews.isOpen(next);
    return switch (event.getKind()) {
      case OPENED, REVISION_ADDED, RETARGETED -> addRevision(current, next);
      case RENAMED ->
          runIf(isUnchanged(current, Set.of(Kind.RENAMED)), () -> next.setTitle(late.getTitle()));
      case DESCRIPTION_EDITED ->
          runIf(
              isUnchanged(current, Set.of(Kind.DESCRIPTION_EDITED)),
              () -> next.setDescription(late.getDescription()));
      case MARKED_DRAFT -> runIf(open, () -> next.setDraft(true));
      case MARKED_READY ->
          runIf(open && isUnchanged(current, DRAFT_EVENTS), () -> next.setDraft(false));
      case CLOSED ->
          runIf(
              open
                  && isUnchanged(current, Sets.union(CODE_EVENTS, STATE_EVENTS))
                  && (!hasEvent(Kind.SOURCE_DELETED) || isSourceDeletionKept(current)),
              () ->
                  close(next, Review.State.CLOSED, event)
                      .setClosedByDeletion(hasEvent(Kind.SOURCE_DELETED)));
      case REOPENED ->
          runIf(
              next.getState() == Review.State.CLOSED
                  && isUnchanged(current, STATE_EVENTS)
                  && (!Reviews.followsBranch(next)
                      || canFollowBranch(
                          reopen(next.clone()).setCurrentRevision(late.getCurrentRevision()))),
              () -> reopen(next));
      case MERGED ->
          runIf(
              Reviews.acceptsDirectMerge(next)
                  && isMergeKept()
                  && Reviews.getHeadId(next).equals(Reviews.getHeadId(late)),
              () ->
                  close(next, Review.State.MERGED, event)
                      .clearClosedByDeletion()
                      .setMergeCommitId(late.getMergeCommitId())
                      .setMergedOntoId(late.getMergedOntoId())
                      .setMergedBaseId(late.getMergedBaseId())
                      .setMergedPostdatedCommit(late.getMergedPostdatedCommit()));
      case SOURCE_DELETED -> isSourceDeletionKept(current);
      case BRANCH_RENAMED -> runIf(refsReplayed, () -> renameBranch(next, event.getDetail()));
      case LABEL_ADDED, LABEL_REMOVED -> runIf(true, () -> copyLabel(next, event.getDetail()));
      case REVIEWER_ADDED, REVIEWER_REMOVED ->
          runIf(true, () -> copyReviewer(next, event.getDetail()));
      case AUTO_MERGE_CANCELED -> runIf(true, () -> next.setMergeEpoch(next.getMergeEpoch() + 1));
      // From format 6 on, the dismissal itself is the write of a register.
      case VOTE_DISMISSED -> event.getDismissedSummaryId() != 0;
      case AUTO_MERGE_ENABLED, REVISION_PURGED, RESCUED, STATUS_MISSED, UNRECOGNIZED -> false;
    };
  }

  private boolean addRevision(Review current, Review.Builder next) {
    if (next.getCurrentRevision().getCreated().equals(late.getCurrentRevision().getCreated())) {
      // A new target and its revision are two events.
      return true;
    }
    Revision revision = adaptRevision(next.getCurrentRevision().getNumber() + 1);
    Review.Builder advanced =
        next.clone().setCurrentRevision(revision).setTargetBranch(late.getTargetBranch());
    if (!hasEvent(Kind.RETARGETED) && !late.getTargetBranch().equals(next.getTargetBranch())) {
      return false;
    }
    return runIf(
        Reviews.isOpen(next)
            && isUnchanged(current, CODE_EVENTS)
            && (!Reviews.followsBranch(next) || canFollowBranch(advanced)),
        () ->
            next.setCurrentRevision(revision)
                .setTargetBranch(late.getTargetBranch())
                .setMergeEpoch(next.getMergeEpoch() + 1));
  }

  /**
   * The orphan's history can have other branches, versions of the target and reviews, so the
   * primary publishes the revision's facts again.
   */
  private Revision adaptRevision(int number) {
    Revision.Builder revision =
        late.getCurrentRevision().toBuilder()
            .setNumber(number)
            .clearFacts()
            .clearTarget()
            .clearSource();
    if (context
        .view()
        .refs()
        .listHistory(
            RefNames.BRANCH_PREFIX + revision.getTargetBranch(), revision.getTargetVersion(), 1)
        .stream()
        .noneMatch(update -> update.getNewId().equals(revision.getTargetTipId()))) {
      revision.clearTargetVersion();
    }
    if (view.findReview(revision.getParentReview())
        .filter(parent -> view.hasRevisionWithHead(parent, revision.getParentId()))
        .isEmpty()) {
      revision.clearParentReview();
    }
    return revision.build();
  }

  /** An open review must have its branch's tip, and be the branch's only one for its target. */
  private boolean canFollowBranch(ReviewOrBuilder review) {
    String sourceRef = Reviews.getSourceRef(review);
    return context.view().leases().getOwner(sourceRef).equals(context.site())
        && (!Reviews.isOpen(review)
            || (context.view().refs().getObjectId(sourceRef).equals(Reviews.getHeadId(review))
                && view.listOpenBySource(review.getSourceBranch()).stream()
                    .noneMatch(other ->
                        other.getNumber() != review.getNumber()
                            && other.getTargetBranch().equals(review.getTargetBranch()))));
  }

  /** Returns whether the last event among {@code kinds} is the one that preceded the orphan. */
  private boolean isUnchanged(Review current, Set<Kind> kinds) {
    Function<List<ReviewEvent>, Set<WriteStamp>> selectStamps =
        events ->
            events.stream()
                .filter(event -> kinds.contains(event.getKind()))
                .map(ReviewEvent::getStamp)
                .collect(toSet());
    return selectStamps
        .apply(OrphanReviews.listLastEvents(view, current.getNumber(), Long.MAX_VALUE))
        .equals(selectStamps.apply(identity.getPreviousEventsList()));
  }

  private boolean hasEvent(Kind kind) {
    return lateEvents.stream().anyMatch(event -> event.getKind() == kind);
  }

  private boolean isSourceDeletionKept(Review current) {
    return Reviews.followsBranch(current)
        && (refsReplayed || context.view().refs().find(Reviews.getSourceRef(current)).isEmpty());
  }

  /** The merges of a stack share one update of their target. */
  private boolean isMergeKept() {
    String targetRef = Reviews.getTargetRef(late);
    return context.view().refs().getObjectId(targetRef).equals(late.getMergeCommitId())
        || (refsReplayed
            && rescue.orphan().getRefChangesList().stream()
                .anyMatch(change -> change.getName().equals(targetRef)));
  }

  private String describeLostMerge() {
    return "the merge into %s as %s was not applied"
        .formatted(late.getTargetBranch(), late.getMergeCommitId());
  }

  private void keepRefusedEvent(Review review, ReviewEvent event) {
    String notice =
        switch (event.getKind()) {
          case OPENED, REVISION_ADDED -> "a revision is at " + saveRevision(review);
          case MERGED -> describeLostMerge();
          case RENAMED -> "the title \"%s\" was not applied".formatted(late.getTitle());
          case DESCRIPTION_EDITED -> {
            new CommentRescue(rescue, review, identity)
                .addComment("Description that was not applied:\n\n" + late.getDescription());
            yield "a new description was kept as a comment";
          }
          case SOURCE_DELETED, AUTO_MERGE_ENABLED, REVISION_PURGED, RESCUED, STATUS_MISSED -> "";
          default -> RescuedReviews.describeUnappliedEvent(event);
        };
    if (!notice.isEmpty()) {
      RescuedReviews.addNotice(rescue, review, notice);
    }
  }

  /** Users cannot write refs/changes/, so no rescued ref has this name. */
  private String saveRevision(Review review) {
    return rescue.saveCommit(
        Reviews.formatRevisionRef(review.getNumber(), late.getCurrentRevision().getNumber()),
        /* oldId= */ "",
        Reviews.getHeadId(late));
  }

  private void emitUpdate(Review.Builder review, List<ReviewEvent> events) {
    ReviewEmitter.emit(
        context,
        review.getNumber(),
        ReviewChange.newBuilder()
            .setUpdate(ReviewUpdate.newBuilder().setReview(review).addAllEvents(events)));
  }

  private void copyLabel(Review.Builder next, String label) {
    Set<String> labels = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    labels.addAll(next.getLabelsList());
    labels.remove(label);
    late.getLabelsList().stream().filter(label::equalsIgnoreCase).forEach(labels::add);
    next.clearLabels().addAllLabels(labels);
  }

  private void copyReviewer(Review.Builder next, String login) {
    Predicate<ReviewUser> hasLogin = user -> user.getLogin().equals(login);
    List<ReviewUser> reviewers =
        Stream.concat(
                next.getReviewersList().stream().filter(hasLogin.negate()),
                late.getReviewersList().stream().filter(hasLogin))
            .toList();
    next.clearReviewers().addAllReviewers(reviewers);
  }

  private void renameBranch(Review.Builder next, String oldName) {
    if (next.getTargetBranch().equals(oldName)) {
      next.setTargetBranch(late.getTargetBranch());
    }
    if (Reviews.followsBranch(next) && next.getSourceBranch().equals(oldName)) {
      next.setSourceBranch(late.getSourceBranch());
    }
  }

  @CanIgnoreReturnValue
  private static Review.Builder close(Review.Builder next, Review.State state, ReviewEvent event) {
    return next.setState(state)
        .setMergeEpoch(next.getMergeEpoch() + 1)
        .setClosed(event.getStamp())
        .setClosedBy(event.getActor());
  }

  @CanIgnoreReturnValue
  private static Review.Builder reopen(Review.Builder review) {
    return review
        .setState(Review.State.OPEN)
        .clearClosed()
        .clearClosedBy()
        .clearClosedByDeletion()
        .clearMergeCommitId()
        .clearMergedOntoId()
        .clearMergedBaseId()
        .clearMergedPostdatedCommit();
  }

  private static boolean runIf(boolean condition, Runnable action) {
    if (condition) {
      action.run();
    }
    return condition;
  }
}
