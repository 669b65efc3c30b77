package dev.legate.server.review;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewDraftOrBuilder;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.WriteDraft;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.review.Drafts;
import dev.legate.core.review.PublishedDrafts;
import dev.legate.core.review.ReviewLimits;
import dev.legate.server.auth.ProjectAccess;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each user's unpublished comments and vote. Only their user sees them, at this site. */
public final class DraftService {
  private static final Logger logger = LoggerFactory.getLogger(DraftService.class);
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** The largest integer that JavaScript represents exactly. */
  private static final long MAX_DRAFT_ID = 1L << 53;

  private final ReviewStore store;
  private final CommentAnchors anchors;

  private record DraftRow(ReviewDraft stored, ReviewDraft unpublished) {}

  public DraftService(ReviewStore store, CommentAnchors anchors) {
    this.store = store;
    this.anchors = anchors;
  }

  /** Returns the user's draft, which is empty if they have none. */
  public static ReviewDraft getDraft(ProjectView project, int number, long userId) {
    return new PublishedDrafts(project.tables(), number, userId)
        .removeFrom(Drafts.getStored(project, number, userId));
  }

  /** Returns the latest revision on which {@code draft} starts a thread, or 0. */
  public static int getCommentedRevision(ReviewDraftOrBuilder draft) {
    return draft.getCommentsList().stream()
        .filter(comment -> comment.getReplyToId() == 0)
        .mapToInt(comment -> comment.getAnchor().getRevision())
        .max()
        .orElse(0);
  }

  /** Gives a draft ID to the summary and to each comment that has none. */
  static PublishComments assignIds(PublishComments batch, String requestId) {
    PublishComments.Builder identified =
        batch.toBuilder().setDraftId(assignId(batch.getDraftId(), requestId));
    for (int index = 0; index < batch.getCommentsCount(); index++) {
      NewComment.Builder comment = identified.getCommentsBuilder(index);
      comment.setDraftId(assignId(comment.getDraftId(), requestId + "/" + index));
    }
    return identified.build();
  }

  /** Adds {@code comment} to the user's draft, and returns it with its draft ID. */
  @CanIgnoreReturnValue
  public NewComment addComment(
      ProjectAccess access, int number, NewComment comment, String requestId) {
    checkBody(comment.getBody());
    NewComment saved =
        store.read(
            access.projectId(),
            snapshot -> {
              Review review = snapshot.reviews().getReview(number);
              CommentAnchor anchor =
                  comment.getReplyToId() == 0
                      ? anchors.validateAnchor(snapshot, review, comment.getAnchor())
                      : snapshot
                          .reviews()
                          .getThreadMember(number, comment.getReplyToId())
                          .getAnchor();
              return comment.toBuilder()
                  .setSeenCommentCount(
                      comment.hasSeenCommentCount()
                          ? comment.getSeenCommentCount()
                          : snapshot.reviews().countThreadComments(number, comment.getReplyToId()))
                  .setAnchor(anchor)
                  .setDraftId(deriveId(requestId))
                  .build();
            });
    updateDraft(access, number, requestId, draft -> draft.addComments(saved));
    return saved;
  }

  public void editComment(
      ProjectAccess access, int number, long draftId, String body, String requestId) {
    checkBody(body);
    updateDraft(
        access,
        number,
        requestId,
        draft -> draft.getCommentsBuilder(findIndex(draft, draftId)).setBody(body));
  }

  public void deleteComment(ProjectAccess access, int number, long draftId, String requestId) {
    updateDraft(
        access, number, requestId, draft -> draft.removeComments(findIndex(draft, draftId)));
  }

  public void discardDraft(ProjectAccess access, int number, String requestId) {
    boolean hasUndeliveredVote =
        store.read(
            access.projectId(),
            snapshot ->
                snapshot
                    .reviews()
                    .findReview(number)
                    .filter(review ->
                        snapshot.reviews().hasUndeliveredVote(review, access.principal().id()))
                    .isPresent());
    updateDraft(
        access,
        number,
        requestId,
        draft -> {
          // The user can only mean the vote, and must not take it for withdrawn.
          if (hasUndeliveredVote && draft.getBody().isEmpty() && draft.getCommentsCount() == 0) {
            throw new RefusedException(
                Code.INVALID,
                "your queued vote is published and is not a draft; vote again to replace it");
          }
          draft.clear();
        });
  }

  /** Replaces the draft's summary and vote, and adds the comments that it does not have yet. */
  void saveBatch(
      ProjectAccess access,
      int number,
      PublishComments batch,
      int ambiguousRevision,
      String requestId) {
    batch.getCommentsList().forEach(comment -> checkBody(comment.getBody()));
    PublishComments identified = assignIds(batch, requestId);
    updateDraft(
        access,
        number,
        requestId,
        draft -> {
          if (draft.hasQueuedVote()) {
            throw new RefusedException(
                Code.UNAVAILABLE, "your queued vote is being published; try again");
          }
          if (batch.getUnconfirmed() && !draft.getBody().isEmpty() && !hasSummary(draft, batch)) {
            throw new RefusedException(Code.INVALID, "your draft has another summary");
          }
          // An unconfirmed request for changes does not tell which revision its voter has read.
          boolean keepsAmbiguity =
              batch.getVerdict() == Verdict.REQUEST_CHANGES
                  && batch.getRevision() == draft.getRevision();
          draft
              .setAmbiguousRevision(
                  keepsAmbiguity ? draft.getAmbiguousRevision() : ambiguousRevision)
              .setBody(batch.getBody())
              .setVerdict(batch.getVerdict())
              .setRevision(batch.getRevision())
              .setDraftId(identified.getDraftId())
              .setUnconfirmed(draft.getUnconfirmed() || batch.getUnconfirmed())
              .addAllComments(
                  subtractComments(identified.getCommentsList(), draft.getCommentsList()));
        });
  }

  /** Returns the write that turns a queued vote back into an ordinary draft. */
  static WriteDraft planDequeue(ProjectView project, int number, long userId) {
    ReviewDraft stored = Drafts.getStored(project, number, userId);
    return planWrite(number, userId, stored, stored.toBuilder().clearQueuedVote().build());
  }

  private static WriteDraft planWrite(
      int number, long userId, ReviewDraft expected, ReviewDraft next) {
    return WriteDraft.newBuilder()
        .setNumber(number)
        .setUserId(userId)
        .setExpected(expected)
        .setDraft(next)
        .build();
  }

  /**
   * Removes the parts of {@code batch} that are in {@code published}, whose first comment is the
   * summary. The result of a repeated request lacks what the user has drafted since.
   */
  void removePublished(
      ProjectAccess access, int number, PublishComments batch, List<Comment> published) {
    Set<Long> draftKeys = published.stream().map(Comment::getDraftKey).collect(Collectors.toSet());
    List<NewComment> publishedComments =
        batch.getCommentsList().stream()
            .filter(comment -> draftKeys.contains(PublishedDrafts.computeKey(comment)))
            .toList();
    try {
      updateDraft(
          access,
          number,
          /* requestId= */ "",
          draft -> {
            List<NewComment> remaining =
                subtractComments(draft.getCommentsList(), publishedComments);
            draft.clearComments().addAllComments(remaining);
            if (PublishedDrafts.isSummaryOf(published.getFirst(), batch)) {
              removeSummary(draft, batch);
            }
          });
    } catch (RefusedException | OutcomeUnknownException e) {
      // The comments are published, so the request must not be reported as refused.
      logger.warn(
          "A published draft was not removed: projectId={}, number={}",
          access.projectId(),
          number,
          e);
    }
  }

  private static void removeSummary(ReviewDraft.Builder draft, PublishComments published) {
    if (published.getVerdict() != Verdict.NO_VERDICT) {
      draft.clearVerdict();
    } else if (draft.getBody().isEmpty() && published.getDraftId() == 0) {
      // A separate review without a vote leaves a pending review, and its revision, unchanged.
      return;
    }
    if (hasSummary(draft, published)) {
      draft.clearBody();
    }
    if (draft.getVerdict() == Verdict.NO_VERDICT && draft.getBody().isEmpty()) {
      ReviewDraft previous = draft.build();
      draft.clear();
      if (previous.getCommentsCount() > 0) {
        draft
            .addAllComments(previous.getCommentsList())
            .setRevision(previous.getRevision())
            .setAmbiguousRevision(previous.getAmbiguousRevision());
      }
    }
  }

  private static boolean hasSummary(ReviewDraftOrBuilder draft, PublishComments batch) {
    return (draft.getDraftId() != 0 && batch.getDraftId() == draft.getDraftId())
        || batch.getBody().equals(draft.getBody());
  }

  private void updateDraft(
      ProjectAccess access, int number, String requestId, Consumer<ReviewDraft.Builder> update) {
    long userId = access.principal().id();
    for (int attempt = 1; ; attempt++) {
      Optional<DraftRow> current =
          store.read(
              access.projectId(),
              snapshot ->
                  RepeatableIds.isRepeatable(requestId)
                          && snapshot.project().requests().hasEffect(requestId)
                      ? Optional.empty()
                      : Optional.of(
                          new DraftRow(
                              Drafts.getStored(snapshot.project(), number, userId),
                              getDraft(snapshot.project(), number, userId))));
      if (current.isEmpty()) {
        return;
      }
      ReviewDraft previous = current.get().stored();
      ReviewDraft.Builder next = current.get().unpublished().toBuilder();
      update.accept(next);
      try {
        replaceDraft(access, number, previous, next.build(), requestId);
        return;
      } catch (RefusedException e) {
        if (e.getCode() != Code.CONFLICT || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void replaceDraft(
      ProjectAccess access, int number, ReviewDraft previous, ReviewDraft next, String requestId) {
    if (next.equals(previous) && !RepeatableIds.isRepeatable(requestId)) {
      return;
    }
    ReviewLimits.checkCount(
        "comments in one draft", next.getCommentsCount(), ReviewLimits.MAX_BATCH_COMMENT_COUNT);
    ReviewLimits.checkCount(
        "bytes in one draft", next.getSerializedSize(), ReviewLimits.MAX_BATCH_BYTES);
    store.execute(
        access,
        access
            .newCommand(requestId)
            .setWriteDraft(planWrite(number, access.principal().id(), previous, next)));
  }

  /** Returns those of {@code comments} that are not in {@code others}, whatever their draft IDs. */
  private static List<NewComment> subtractComments(
      List<NewComment> comments, List<NewComment> others) {
    Set<NewComment> excluded =
        others.stream().map(DraftService::clearId).collect(Collectors.toSet());
    return comments.stream().filter(comment -> !excluded.contains(clearId(comment))).toList();
  }

  private static NewComment clearId(NewComment comment) {
    return comment.toBuilder().clearDraftId().clearSeenCommentCount().build();
  }

  private static long assignId(long draftId, String requestId) {
    return draftId == 0 ? deriveId(requestId) : draftId;
  }

  /** A repeat of a request must get the same draft ID. */
  private static long deriveId(String requestId) {
    long hash = Hashing.sha256().hashUnencodedChars(requestId).asLong();
    return 1 + Math.floorMod(hash, MAX_DRAFT_ID - 1);
  }

  /** Returns the index of the comment {@code draftId}, or refuses with {@code NOT_FOUND}. */
  public static int findIndex(ReviewDraftOrBuilder draft, long draftId) {
    int index =
        Iterables.indexOf(draft.getCommentsList(), comment -> comment.getDraftId() == draftId);
    if (index < 0) {
      throw new RefusedException(
          Code.NOT_FOUND, "draft comment %d does not exist".formatted(draftId));
    }
    return index;
  }

  private static void checkBody(String body) {
    ReviewLimits.checkNotBlank("comment", body);
    ReviewLimits.checkBody("comment", body);
  }
}
