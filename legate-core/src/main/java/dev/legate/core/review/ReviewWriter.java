package dev.legate.core.review;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewEvent.Kind;
import dev.legate.core.proto.ReviewLoan;
import dev.legate.core.proto.ReviewOrBuilder;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewResult.Outcome;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.Branches;
import dev.legate.core.review.branch.RecreatedSources;
import dev.legate.core.review.branch.ReviewBranches;
import dev.legate.core.review.branch.ReviewTargets;
import dev.legate.core.review.vote.RegisterEditor;
import java.util.ArrayList;
import java.util.List;

/** Builds the next version of one review at its owner, with the events that explain it. */
public final class ReviewWriter {
  private final CommandContext context;
  private final Review previous;
  private final Review.Builder review;
  private final ReviewUser actor;
  private final AttentionSet attention;
  private final List<ReviewEvent.Builder> events = new ArrayList<>();
  private final RegisterEditor registers;

  private ReviewWriter(CommandContext context, Review previous, Review.Builder review) {
    this.context = context;
    this.previous = previous;
    this.review = review;
    this.actor = Reviews.toUser(context.actor());
    this.attention = new AttentionSet(context, review.getNumber());
    this.registers = new RegisterEditor(context, review, attention, events);
  }

  /** Starts a change of {@code review}, or refuses with {@code NOT_OWNER}. */
  public static ReviewWriter open(CommandContext context, Review review) {
    context.requireOwner(Reviews.getScope(review));
    return new ReviewWriter(context, review, review.toBuilder());
  }

  /** Starts a review from {@code defaults}, which {@code properties} override. */
  public static ReviewWriter create(
      CommandContext context,
      Review.Builder defaults,
      ReviewEdit properties,
      Revision.Builder revision) {
    Review.Builder review =
        defaults
            .setNumber(ReviewNumbers.consumeNext(context))
            .setId(context.allocateId())
            .setAuthor(Reviews.toUser(context.actor()))
            .setCreated(WriteStamps.create(context))
            .setDraft(properties.getDraft());
    if (properties.hasTitle()) {
      review.setTitle(properties.getTitle().strip());
    }
    if (properties.hasDescription()) {
      review.setDescription(properties.getDescription());
    }
    if (properties.hasTargetBranch()) {
      review.setTargetBranch(properties.getTargetBranch());
    }
    if (!Reviews.followsBranch(review)) {
      LeaseRows.setRow(context, Reviews.getScope(review), context.site());
    }
    ReviewWriter writer = new ReviewWriter(context, Review.getDefaultInstance(), review);
    ReviewTargets.requireValid(context, review);
    writer.addRevision(revision);
    writer.applyEdit(properties);
    return writer;
  }

  public void addRevision(Revision.Builder revision) {
    Reviews.requireOpen(review);
    Reviews.requireNoLoan(review);
    int number = review.getCurrentRevision().getNumber() + 1;
    ReviewTargets.inheritTarget(context, review.build(), revision);
    if (Reviews.followsBranch(review)) {
      revision.setSource(
          Branches.getIdentity(context.view().refs().getState(Reviews.getSourceRef(review))));
    }
    revision.clearFacts().clearAppliedCommentIds().clearImported();
    if (context.command().getReview().getNumber() == review.getNumber()) {
      revision.addAllAppliedCommentIds(
          context.command().getReview().getAdvanceHead().getAppliedCommentIdsList());
    }
    review
        .setMergeEpoch(review.getMergeEpoch() + 1)
        .setCurrentRevision(
            revision.setNumber(number).setUploader(actor).setCreated(WriteStamps.create(context)));
    addEvent(number == 1 ? Kind.OPENED : Kind.REVISION_ADDED, "");
    attention.remove(actor);
    notifyReviewers(review.getReviewersList(), "uploaded revision " + number);
  }

  public void advanceToSourceTip() {
    String tipId = context.view().refs().getObjectId(Reviews.getSourceRef(review));
    if (tipId.isEmpty()) {
      throw new RefusedException(
          Code.INVALID,
          "the source branch %s was deleted; push it again, for example from %s"
              .formatted(review.getSourceBranch(), Reviews.formatHeadRef(review.getNumber())));
    }
    if (!tipId.equals(Reviews.getHeadId(review))) {
      addRevision(Revision.newBuilder().setHeadId(tipId));
    }
  }

  void closeWithRevision(Revision replacement) {
    review.setCurrentRevision(replacement);
    closeIfOpen();
  }

  public void setLoan(ReviewLoan.Builder loan) {
    review.setLoan(loan);
  }

  public void markPostdatedMerge() {
    review.setMergedPostdatedCommit(true);
  }

  public void renameBranch(String oldName, String newName) {
    if (review.getTargetBranch().equals(oldName)) {
      review.setTargetBranch(newName);
    }
    if (Reviews.followsBranch(review) && review.getSourceBranch().equals(oldName)) {
      review.setSourceBranch(newName);
    }
    addEvent(Kind.BRANCH_RENAMED, oldName);
  }

  public void clearLoan() {
    review.clearLoan();
  }

  public void applyEdit(ReviewEdit edit) {
    boolean reopened = edit.hasClosed() && !edit.getClosed() && !Reviews.isOpen(review);
    if (reopened) {
      reopen();
    }
    if (edit.hasTargetBranch() && isOtherTarget(edit.getTargetBranch())) {
      retarget(edit.getTargetBranch());
    } else if (reopened) {
      ReviewTargets.requireValid(context, review);
    }
    editText(edit);
    if (edit.hasDraft() && edit.getDraft() != review.getDraft()) {
      setDraft(edit.getDraft());
    }
    if (edit.hasDeleteSourceBranch()) {
      review.setDeleteSourceBranch(edit.getDeleteSourceBranch());
    }
    registers.applyEdit(edit);
    if (edit.getClosed() && review.getState() != Review.State.CLOSED) {
      close(Review.State.CLOSED);
      addEvent(Kind.CLOSED, "");
    }
  }

  public void cancelAutoMerges() {
    review.setMergeEpoch(review.getMergeEpoch() + 1);
    addEvent(Kind.AUTO_MERGE_CANCELED, "");
  }

  public void markMerged(String oldTargetId, String commitId, String baseId) {
    if (review.getClosedByDeletion()) {
      review.clearClosedByDeletion().setState(Review.State.OPEN);
    }
    close(Review.State.MERGED);
    review
        .setMergeCommitId(commitId)
        .setMergedOntoId(oldTargetId.equals(commitId) ? "" : oldTargetId)
        .setMergedBaseId(oldTargetId.equals(commitId) ? "" : baseId);
    addEvent(Kind.MERGED, commitId);
  }

  /** The review stays under the lease of the branch's name, so it can follow a restored branch. */
  public void recordSourceDeletion() {
    addEvent(Kind.SOURCE_DELETED, review.getSourceBranch());
    if (Reviews.isOpen(review)) {
      review.setClosedByDeletion(true);
    }
    closeIfOpen();
  }

  private void closeIfOpen() {
    if (Reviews.isOpen(review)) {
      applyEdit(ReviewEdit.newBuilder().setClosed(true).build());
    }
  }

  /** Emits the new version, if anything changed, and returns its entry in the command's result. */
  @CanIgnoreReturnValue
  public ReviewResult.Builder commit() {
    Outcome outcome = classifyOutcome();
    if (outcome != Outcome.UNCHANGED) {
      checkLimits();
      if (review.getCurrentRevision().getNumber() != previous.getCurrentRevision().getNumber()) {
        FactsPredictions.findFacts(context, review)
            .ifPresent(review.getCurrentRevisionBuilder()::setFacts);
      }
      ReviewUpdate.Builder update =
          ReviewUpdate.newBuilder()
              .setReview(
                  review
                      .setVersion(previous.getVersion() + 1)
                      .setPreviousUpdate(previous.getUpdated())
                      .setUpdated(WriteStamps.create(context)));
      for (ReviewEvent.Builder event : events) {
        update.addEvents(ReviewEvents.complete(context, event, update.getEventsCount()));
      }
      ReviewEmitter.emit(context, review.getNumber(), ReviewChange.newBuilder().setUpdate(update));
    }
    registers.emitWrites();
    attention.emitChanges();
    return addResult(context, review).setOutcome(outcome);
  }

  /** Reports {@code review} as unchanged in the command's result. */
  @CanIgnoreReturnValue
  public static ReviewResult.Builder addResult(CommandContext context, ReviewOrBuilder review) {
    return context
        .result()
        .addReviewsBuilder()
        .setNumber(review.getNumber())
        .setTitle(review.getTitle())
        .setRevision(review.getCurrentRevision().getNumber())
        .setDraft(review.getDraft());
  }

  private Outcome classifyOutcome() {
    if (previous.getVersion() == 0) {
      return Outcome.CREATED;
    }
    if (review.getState() != previous.getState() && !Reviews.isOpen(review)) {
      return review.getState() == Review.State.MERGED ? Outcome.MERGED : Outcome.CLOSED;
    }
    if (review.getCurrentRevision().getNumber() != previous.getCurrentRevision().getNumber()) {
      return Outcome.REVISION_ADDED;
    }
    return events.isEmpty() && review.build().equals(previous)
        ? Outcome.UNCHANGED
        : Outcome.UPDATED;
  }

  private void checkLimits() {
    ReviewLimits.checkNotBlank("title", review.getTitle());
    ReviewLimits.checkLine("title", review.getTitle(), ReviewLimits.MAX_TITLE_LENGTH);
    ReviewLimits.checkLine("topic", review.getTopic(), ReviewLimits.MAX_NAME_LENGTH);
    ReviewLimits.checkBody("description", review.getDescription());
  }

  private void editText(ReviewEdit edit) {
    if (edit.hasTitle() && !edit.getTitle().strip().equals(review.getTitle())) {
      addEvent(Kind.RENAMED, review.getTitle());
      review.setTitle(edit.getTitle().strip());
    }
    if (edit.hasDescription() && !edit.getDescription().equals(review.getDescription())) {
      addEvent(Kind.DESCRIPTION_EDITED, "");
      review.setDescription(edit.getDescription());
    }
    if (edit.hasTopic()) {
      review.setTopic(edit.getTopic());
    }
  }

  private boolean isOtherTarget(String branch) {
    return !branch.equals(review.getTargetBranch())
        || (Reviews.isOpen(review) && getBranches().isTargetReplaced(review.build()));
  }

  private void retarget(String branch) {
    Reviews.requireOpen(review);
    addEvent(Kind.RETARGETED, review.getTargetBranch());
    review.setTargetBranch(branch);
    ReviewTargets.requireValid(context, review);
    // The same head is a different change against another target, so it is a new revision.
    Revision.Builder revision = review.getCurrentRevision().toBuilder();
    if (revision.getNumber() == previous.getCurrentRevision().getNumber()) {
      addRevision(revision);
    }
    ReviewTargets.bindTarget(context, review, revision);
    review.setCurrentRevision(revision);
  }

  private void setDraft(boolean draft) {
    Reviews.requireOpen(review);
    review.setDraft(draft);
    addEvent(draft ? Kind.MARKED_DRAFT : Kind.MARKED_READY, "");
    if (draft) {
      review.getReviewersList().forEach(attention::remove);
    }
    notifyReviewers(review.getReviewersList(), "marked the review as ready");
  }

  private void close(Review.State state) {
    Reviews.requireOpen(review);
    review
        .setState(state)
        .setMergeEpoch(review.getMergeEpoch() + 1)
        .setClosed(WriteStamps.create(context))
        .setClosedBy(actor);
  }

  private void reopen() {
    if (review.getState() == Review.State.MERGED) {
      throw new RefusedException(
          Code.INVALID,
          "review #%d is merged and cannot be reopened".formatted(review.getNumber()));
    }
    if (review.getDetached() && !canReattach()) {
      throw new RefusedException(
          Code.INVALID,
          "review #%d no longer follows %s; open a new review"
              .formatted(review.getNumber(), review.getSourceBranch()));
    }
    attention.removeUpTo(review.getClosed());
    review
        .setState(Review.State.OPEN)
        .clearClosed()
        .clearClosedBy()
        .clearDetached()
        .clearClosedByDeletion();
    addEvent(Kind.REOPENED, "");
    followRenames();
    notifyReviewers(review.getReviewersList(), "reopened the review");
    if (Reviews.followsBranch(review)) {
      advanceToSourceTip();
    }
    // The review returns to its branch's lease, so one site must own both.
    String sourceRef = Reviews.getSourceRef(review);
    if ((previous.getDetached() || !sourceRef.equals(Reviews.getSourceRef(previous)))
        && !context.view().leases().getOwner(sourceRef).equals(context.site())) {
      throw RefusedException.forRequiredLeases(
          List.of(sourceRef), "another site owns " + sourceRef);
    }
  }

  /** A rename moves only the open reviews, so a reopened one must catch up. */
  private void followRenames() {
    Branch target = getBranches().getTarget(previous);
    if (target.exists() && !target.getName().equals(review.getTargetBranch())) {
      addEvent(Kind.BRANCH_RENAMED, review.getTargetBranch());
      review.setTargetBranch(target.getName());
    }
    if (Reviews.followsBranch(review)) {
      Branch source = getBranches().getSource(previous, previous.getCurrentRevision());
      String name =
          source.exists()
              ? source.getName()
              : RecreatedSources.selectBranch(context.view(), review, source);
      if (!name.equals(review.getSourceBranch())) {
        addEvent(Kind.BRANCH_RENAMED, review.getSourceBranch());
        review.setSourceBranch(name);
      }
    }
  }

  private ReviewBranches getBranches() {
    return new ReviewBranches(new ReviewView(context.view()));
  }

  /** Format 3 detached a review when its branch was deleted. A rescued review stays detached. */
  private boolean canReattach() {
    return new ReviewView(context.view())
        .streamEvents(review.getNumber())
        .anyMatch(event -> event.getKind() == Kind.SOURCE_DELETED);
  }

  private void notifyReviewers(List<ReviewUser> reviewers, String action) {
    if (Reviews.isOpen(review) && !review.getDraft()) {
      attention.addOthers(reviewers, action);
    }
  }

  private void addEvent(Kind kind, String detail) {
    events.add(ReviewEvents.describe(review, kind, detail));
  }
}
