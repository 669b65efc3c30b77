package dev.legate.core.review.vote;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.RegisterWrite;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewEvent.Kind;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.ReviewerState.State;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.AttentionSet;
import dev.legate.core.review.ReviewEvents;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns an edit of labels and reviewers, or a dismissal, into writes of a review's registers. */
public final class RegisterEditor {
  private final CommandContext context;
  private final Review.Builder review;
  private final AttentionSet attention;
  private final List<ReviewEvent.Builder> events;
  private final List<RegisterWrite> writes = new ArrayList<>();

  /** The stored values with {@link #writes} applied, or null before the first read. */
  private @Nullable List<RegisterValue> editedValues;

  /** Edits also update {@code review}, {@code attention} and {@code events}. */
  public RegisterEditor(
      CommandContext context,
      Review.Builder review,
      AttentionSet attention,
      List<ReviewEvent.Builder> events) {
    this.context = context;
    this.review = review;
    this.attention = attention;
    this.events = events;
  }

  /** Returns whether {@code edit} changes a field that only the review's owner writes. */
  public static boolean needsLease(ReviewEdit edit) {
    return !edit.toBuilder()
        .clearAddedReviewers()
        .clearRemovedReviewers()
        .clearAddedLabels()
        .clearRemovedLabels()
        .clearReplaceLabels()
        .clearDismissedSummaryId()
        .clearDismissalMessage()
        .build()
        .equals(ReviewEdit.getDefaultInstance());
  }

  /** Handles an edit for which {@link #needsLease} is false. */
  public static ReviewResult.Outcome editWithoutLease(
      CommandContext context, Review review, ReviewEdit edit) {
    AttentionSet attention = new AttentionSet(context, review.getNumber());
    List<ReviewEvent.Builder> events = new ArrayList<>();
    RegisterEditor editor = new RegisterEditor(context, review.toBuilder(), attention, events);
    editor.applyEdit(edit);
    editor.emitWrites();
    events.forEach(event -> ReviewEvents.emit(context, review.getNumber(), event));
    attention.emitChanges();
    return events.isEmpty() ? ReviewResult.Outcome.UNCHANGED : ReviewResult.Outcome.UPDATED;
  }

  public void applyEdit(ReviewEdit edit) {
    edit.getRemovedReviewersList().forEach(this::removeReviewer);
    edit.getAddedReviewersList().stream().distinct().forEach(this::requestReviewer);
    editLabels(edit);
    if (edit.getDismissedSummaryId() != 0) {
      dismissVote(edit.getDismissedSummaryId(), edit.getDismissalMessage());
    }
  }

  /** The review must exist. */
  public void emitWrites() {
    writes.forEach(write -> ReviewRegisters.emitWrite(context, review.getNumber(), write));
  }

  /** Also writes a present request, which then outlasts a concurrent removal. */
  private void requestReviewer(ReviewUser user) {
    // Scripts pass a team's whole list, which includes whoever is pushing.
    if (user.getId() == review.getAuthor().getId()) {
      return;
    }
    if (!isReviewer(user)) {
      ReviewLimits.checkCount(
          "reviewers", review.getReviewersCount() + 1, ReviewLimits.MAX_REVIEWER_COUNT);
    }
    if (Reviews.listRequestedReviewers(review).stream()
        .noneMatch(other -> Reviews.isSameUser(other, user))) {
      addEvent(Kind.REVIEWER_ADDED, user.getLogin()).setReviewer(user);
    }
    setReviewerState(user, State.REQUESTED);
    if (Reviews.isOpen(review) && !review.getDraft()) {
      attention.addOthers(List.of(user), "requested a review");
    }
  }

  /** Leaves the user's vote, so that an author cannot remove an objection. */
  private void removeReviewer(ReviewUser user) {
    if (isReviewer(user)) {
      addEvent(Kind.REVIEWER_REMOVED, user.getLogin()).setReviewer(user);
      setReviewerState(user, State.REMOVED);
      attention.remove(user);
    }
  }

  private boolean isReviewer(ReviewUser user) {
    return review.getReviewersList().stream().anyMatch(other -> other.getId() == user.getId());
  }

  private void setReviewerState(ReviewUser user, State state) {
    RegisterValue.Builder value = RegisterValue.newBuilder();
    value.getReviewerBuilder().setUser(user).setState(state);
    replaceValue(value);
    RegisterRows.resolveReviewers(review, List.of(value.build()));
  }

  /** Also writes an added label that is present, which then outlasts a concurrent removal. */
  private void editLabels(ReviewEdit edit) {
    List<String> oldLabels = List.copyOf(review.getLabelsList());
    Set<String> labels =
        RegisterRows.createLabelSet(edit.getReplaceLabels() ? List.of() : oldLabels);
    edit.getRemovedLabelsList().forEach(label -> labels.remove(label.strip()));
    Set<String> addedLabels = RegisterRows.createLabelSet(List.of());
    for (String label : edit.getAddedLabelsList()) {
      ReviewLimits.checkNotBlank("label", label);
      ReviewLimits.checkLine("label", label, ReviewLimits.MAX_NAME_LENGTH);
      addedLabels.add(label.strip());
    }
    // Concurrent additions can exceed the limit, which must not prevent a removal.
    if (labels.addAll(addedLabels)) {
      ReviewLimits.checkCount("labels", labels.size(), ReviewLimits.MAX_LABEL_COUNT);
    }
    for (String label : Iterables.filter(oldLabels, name -> !labels.contains(name))) {
      setLabelState(label, /* present= */ false);
      addEvent(Kind.LABEL_REMOVED, label);
    }
    for (String label : Iterables.filter(labels, addedLabels::contains)) {
      setLabelState(label, /* present= */ true);
      if (!oldLabels.contains(label)) {
        addEvent(Kind.LABEL_ADDED, label);
      }
    }
    review.clearLabels().addAllLabels(labels);
  }

  private void setLabelState(String name, boolean present) {
    RegisterValue.Builder value = RegisterValue.newBuilder();
    value.getLabelBuilder().setName(name).setPresent(present);
    replaceValue(value);
  }

  private void dismissVote(long summaryId, String message) {
    Reviews.requireOpen(review);
    ReviewLimits.checkBody("dismissal's message", message);
    ReviewUser voter = new ReviewView(context.view()).getComment(summaryId).getAuthor();
    if (!Votes.isLive(review.build(), listValues(), summaryId) && !mayDismissAgain(summaryId)) {
      Optional<Vote> counted = Reviews.findVote(review, voter.getId());
      if (counted.isEmpty()) {
        return;
      }
      throw new RefusedException(
          Code.CONFLICT,
          "%s has replaced vote %d with vote %d"
              .formatted(voter.getLogin(), summaryId, counted.get().getSummaryId()));
    }
    RegisterValue.Builder value = RegisterValue.newBuilder();
    value
        .getDismissalBuilder()
        .setVoterId(voter.getId())
        .setSummaryId(summaryId)
        .setAdministratorId(context.actor().getUserId());
    review.getVotesList().stream()
        .filter(vote ->
            vote.getSummaryId() == summaryId && Votes.isVeto(vote) && !vote.hasRevisionCreated())
        .findFirst()
        .ifPresent(value.getDismissalBuilder()::setLegacyVeto);
    writes.add(ReviewRegisters.createWrite(context, value, List.of()));
    addEvent(Kind.VOTE_DISMISSED, voter.getLogin())
        .setDismissedSummaryId(summaryId)
        .setDismissalMessage(message);
  }

  /** Another administrator's dismissal of a veto may have missed a revocation, and not count. */
  private boolean mayDismissAgain(long summaryId) {
    return Votes.listDismissedVetoes(listValues()).stream()
            .anyMatch(veto -> veto.getSummaryId() == summaryId)
        && Votes.listDismissals(listValues(), summaryId).stream()
            .noneMatch(
                value -> value.getDismissal().getAdministratorId() == context.actor().getUserId());
  }

  /** A removed label or reviewer keeps its register, so the limit applies to new registers. */
  private void replaceValue(RegisterValue.Builder value) {
    List<RegisterValue> values = listValues();
    RegisterWrite write = ReviewRegisters.createWrite(context, value, values);
    boolean isAddition =
        value.getLabel().getPresent() || value.getReviewer().getState() == State.REQUESTED;
    if (isAddition && write.getReplacedCount() == 0) {
      ReviewLimits.checkCount(
          "votes, and labels and reviewers that the review has ever had",
          values.size() + 1,
          ReviewLimits.MAX_REGISTER_VALUE_COUNT);
    }
    writes.add(write);
    editedValues = RegisterRows.addWrite(values, write);
  }

  /** Reads the registers only for an edit of them. */
  private List<RegisterValue> listValues() {
    if (editedValues == null) {
      editedValues = RegisterRows.listValues(context.view().tables(), review.getNumber());
    }
    return editedValues;
  }

  @CanIgnoreReturnValue
  private ReviewEvent.Builder addEvent(Kind kind, String detail) {
    events.add(ReviewEvents.describe(review, kind, detail));
    return events.getLast();
  }
}
