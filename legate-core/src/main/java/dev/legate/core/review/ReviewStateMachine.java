package dev.legate.core.review;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.mergequeue.AutoMerges;
import dev.legate.core.mergequeue.MergeQueueHandler;
import dev.legate.core.proto.AdvanceHead;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.Refs;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.core.review.branch.BranchReviews;
import dev.legate.core.review.branch.ShownReviews;
import dev.legate.core.review.branch.TargetSuccessors;
import dev.legate.core.review.comment.CommentHandler;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.review.merge.MergeHandler;
import dev.legate.core.review.vote.QueuedVoteConverter;
import dev.legate.core.review.vote.RegisterEditor;
import dev.legate.core.status.MissedStatuses;
import dev.legate.core.status.StatusHandler;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The entry points through which the project state machine reaches reviews. */
public final class ReviewStateMachine {
  private ReviewStateMachine() {}

  public static void handle(CommandContext context, ReviewCommand command) {
    Supplier<Review> review = () -> new ReviewView(context.view()).getReview(command.getNumber());
    Supplier<CommentHandler> comments = () -> new CommentHandler(context, review.get());
    switch (command.getKindCase()) {
      case CREATE -> BranchReviews.create(context, command.getCreate());
      case EDIT -> editReview(context, review.get(), command.getEdit());
      case PUBLISH -> {
        if (command.hasWriteDraft()) {
          Drafts.writeDraft(context, command.getWriteDraft());
        }
        comments.get().publish(command.getPublish());
      }
      case CONVERT_QUEUED_VOTE ->
          QueuedVoteConverter.convertQueuedVote(
              context, review.get(), command.getConvertQueuedVote());
      case EDIT_COMMENT -> comments.get().edit(command.getEditComment());
      case DELETE_COMMENT_ID -> comments.get().delete(command.getDeleteCommentId());
      case RESOLVE_THREAD -> comments.get().resolveThread(command.getResolveThread());
      case SET_ATTENTION -> setAttention(context, review.get(), command.getSetAttention());
      case ADD_STATUS -> StatusHandler.addStatus(context, command.getAddStatus());
      case EDIT_CHECK_RUN -> StatusHandler.editCheckRun(context, command.getEditCheckRun());
      case PUT_RELEASE -> Releases.putRelease(context, command.getPutRelease());
      case PUT_ASSET -> ReleaseAssets.putAsset(context, command.getPutAsset());
      case ADVANCE_HEAD -> advanceHead(context, review.get(), command.getAdvanceHead());
      case MERGE -> MergeHandler.commitMerge(context, review.get(), command.getMerge());
      case RECORD_DIRECT_MERGE ->
          MergeHandler.recordDirectMerge(context, review.get(), command.getRecordDirectMerge());
      case PUBLISH_FACTS ->
          FactsHandler.publishFacts(context, review.get(), command.getPublishFacts());
      case FOLLOW_TARGET -> TargetSuccessors.followTarget(context, review.get());
      case ENABLE_AUTO_MERGE ->
          AutoMerges.enable(context, review.get(), command.getEnableAutoMerge());
      case CANCEL_AUTO_MERGE ->
          AutoMerges.cancel(context, review.get(), command.getCancelAutoMerge());
      case SUBMIT_AUTO_MERGE ->
          AutoMerges.submit(context, review.get(), command.getSubmitAutoMerge());
      case CANCEL_ALL_AUTO_MERGES -> AutoMerges.cancelAll(context, review.get());
      case PURGE_REVISION ->
          RevisionPurges.replaceHead(context, review.get(), command.getPurgeRevision());
      case ENQUEUE -> MergeQueueHandler.enqueueReview(context, review.get(), command.getEnqueue());
      case REPLACE_QUEUE_ENTRY ->
          MergeQueueHandler.replaceEntry(context, review.get(), command.getReplaceQueueEntry());
      case STORE_MERGE_PREVIEW_ID ->
          ReviewEmitter.emit(
              context,
              review.get().getNumber(),
              ReviewChange.newBuilder().setMergePreviewId(command.getStoreMergePreviewId()));
      case KIND_NOT_SET ->
          throw new RefusedException(Code.INVALID, "the review command is of an unknown kind");
    }
  }

  /** Returns the site that must evaluate a push to {@code refs/for/}. */
  public static String findUploadOwner(CommandContext context, RefUpdate update) {
    return new UploadHandler(context, update.getReviewUpload()).findOwner();
  }

  /** Creates or updates the reviews of a push to {@code refs/for/}. */
  public static void handleUpload(CommandContext context, RefUpdate update) {
    new UploadHandler(context, update.getReviewUpload()).writeReviews();
  }

  /** Runs after a push has created, updated or deleted a branch, while this site still owns it. */
  public static void handleBranchUpdate(CommandContext context, RefUpdate update) {
    String branch = RefNames.shortenBranch(update.getName());
    if (!update.getRenamedTo().isEmpty()) {
      BranchReviews.renameBranch(context, branch, RefNames.shortenBranch(update.getRenamedTo()));
    } else if (update.getNewId().isEmpty()) {
      ShownReviews.requireNoOthers(context.view(), branch, update.getReviewUpload());
      BranchReviews.closeAll(context, branch);
    } else {
      BranchReviews.advance(context, branch, update.getNewId(), update.getReviewUpload());
    }
  }

  /** Indexes the row of a snapshot with {@code key}, if it has a merge or can lead to one. */
  public static void indexSnapshotRow(MutableTables project, String site, byte[] key) {
    ReviewTables.REVIEWS
        .findLeadingNumber(key)
        .ifPresent(number ->
            MissedStatuses.deferSnapshotMerge(
                project, site, project.find(ReviewTables.REVIEWS, Key.of(number)).orElseThrow()));
    Stream.of(ReviewTables.AUTO_MERGES, ReviewTables.QUEUE_ENTRIES)
        .flatMapToLong(table -> table.findLeadingNumber(key).stream())
        .forEach(number -> {
          // Reviews sort before their requests, so this one is installed.
          ReviewView view =
              new ReviewView(new ProjectView(project.reader(), site, project.projectId()));
          ReviewChanges.indexLocalAutoMerge(project, view, view.getReview((int) number));
        });
  }

  public static void apply(ChangeContext context, ReviewChange change) {
    new ReviewChanges(context, change.getNumber()).apply(change);
  }

  private static void editReview(CommandContext context, Review review, ReviewEdit edit) {
    if (!RegisterEditor.needsLease(edit)) {
      ReviewWriter.addResult(context, review)
          .setOutcome(RegisterEditor.editWithoutLease(context, review, edit));
      return;
    }
    ReviewWriter writer = ReviewWriter.open(context, review);
    ExpectedFields.requireExpectedValues(review, edit);
    writer.applyEdit(edit);
    writer.commit();
  }

  private static void setAttention(CommandContext context, Review review, Attention entry) {
    AttentionSet attention = new AttentionSet(context, review.getNumber());
    if (entry.getRequired()) {
      attention.add(
          entry.getUser(),
          entry.getReason().isEmpty()
              ? context.actor().getLogin() + " asked for your attention"
              : entry.getReason());
    } else {
      attention.remove(entry.getUser());
    }
    attention.emitChanges();
  }

  private static void advanceHead(CommandContext context, Review review, AdvanceHead command) {
    ReviewWriter writer = ReviewWriter.open(context, review);
    Reviews.requireOpen(review);
    Reviews.requireNoLoan(review);
    Reviews.requireHead(review, command.getOldHeadId());
    if (Reviews.followsBranch(review)) {
      String sourceRef = Reviews.getSourceRef(review);
      if (context.view().isProtected(sourceRef)) {
        throw new RefusedException(
            Code.FORBIDDEN,
            "the source branch %s is protected".formatted(review.getSourceBranch()));
      }
      Refs.update(context, sourceRef, command.getOldHeadId(), command.getNewHeadId());
      BranchReviews.advance(
          context,
          review.getSourceBranch(),
          command.getNewHeadId(),
          ReviewUpload.getDefaultInstance());
    } else {
      Revision.Builder revision = review.getCurrentRevision().toBuilder();
      if (!command.getNewParentId().isEmpty()) {
        revision.setParentId(command.getNewParentId()).clearParentReview();
      }
      writer.addRevision(revision.setHeadId(command.getNewHeadId()));
      writer.commit();
    }
    CommentHandler comments = new CommentHandler(context, review);
    for (long threadId : command.getResolvedThreadIdsList()) {
      comments.resolveThread(
          ThreadResolution.newBuilder()
              .setThreadId(threadId)
              .setResolved(true)
              .setSeenCommentCount(
                  command.getSeenCommentCountsOrDefault(threadId, Integer.MAX_VALUE))
              .build());
    }
  }

  /** Lets a new primary find the entries of the merge queues, and a former one forget them. */
  public static void indexMergeQueues(ChangeContext context) {
    ReviewView view = new ReviewView(context.view());
    for (MergeQueueEntry entry : context.tables().list(ReviewTables.QUEUE_ENTRIES, Key.EMPTY)) {
      ReviewChanges.indexLocalAutoMerge(context.tables(), view, view.getReview(entry.getNumber()));
    }
  }
}
