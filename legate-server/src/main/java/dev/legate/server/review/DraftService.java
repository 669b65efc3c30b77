package dev.legate.server.review;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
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
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.comment.Drafts;
import dev.legate.server.auth.ProjectAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Keeps each user's unpublished comments and vote. Only their user sees them, at this site. */
public final class DraftService {
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** The largest integer that JavaScript represents exactly. */
  private static final long MAX_DRAFT_ID = 1L << 53;

  private final ReviewStore store;
  private final CommentAnchors anchors;

  public DraftService(ReviewStore store, CommentAnchors anchors) {
    this.store = store;
    this.anchors = anchors;
  }

  /** Returns the latest revision on which {@code draft} starts a thread, or 0. */
  public static int getCommentedRevision(ReviewDraftOrBuilder draft) {
    return draft.getCommentsList().stream()
        .filter(comment -> comment.getReplyToId() == 0)
        .mapToInt(comment -> comment.getAnchor().getRevision())
        .max()
        .orElse(0);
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
    updateDraft(access, number, requestId, ReviewDraft.Builder::clear);
  }

  /** Replaces the draft's summary and vote, and adds the comments that it does not have yet. */
  void saveBatch(
      ProjectAccess access,
      int number,
      PublishComments batch,
      int ambiguousRevision,
      String requestId) {
    List<NewComment> comments = new ArrayList<>();
    for (NewComment comment : batch.getCommentsList()) {
      checkBody(comment.getBody());
      comments.add(
          comment.toBuilder().setDraftId(deriveId(requestId + "/" + comments.size())).build());
    }
    updateDraft(
        access,
        number,
        requestId,
        draft ->
            draft
                .setAmbiguousRevision(ambiguousRevision)
                .setBody(batch.getBody())
                .setVerdict(batch.getVerdict())
                .setRevision(batch.getRevision())
                .clearDraftId()
                .addAllComments(subtractComments(comments, draft.getCommentsList())));
  }

  /** Returns what remains of {@code draft} once its user has published {@code batch} separately. */
  static ReviewDraft subtractBatch(ReviewDraft draft, PublishComments batch) {
    ReviewDraft.Builder remaining =
        draft.toBuilder()
            .clearComments()
            .addAllComments(subtractComments(draft.getCommentsList(), batch.getCommentsList()));
    if (batch.getVerdict() != Verdict.NO_VERDICT) {
      remaining.clearVerdict();
    } else if (draft.getBody().isEmpty()) {
      // A separate review without a vote leaves a pending review, and its revision, unchanged.
      return remaining.build();
    }
    if (batch.getBody().equals(draft.getBody())) {
      remaining.clearBody();
    }
    return remaining.getVerdict() == Verdict.NO_VERDICT
            && remaining.getBody().isEmpty()
            && remaining.getCommentsCount() == 0
        ? ReviewDraft.getDefaultInstance()
        : remaining.build();
  }

  /** Returns the write that replaces the user's draft with {@code next}, unless they are equal. */
  static Optional<WriteDraft> planWrite(
      ReviewSnapshot snapshot, ProjectAccess access, int number, ReviewDraft next) {
    return Optional.of(createWrite(snapshot, access, number, next))
        .filter(write -> !write.getExpected().equals(next));
  }

  private static WriteDraft createWrite(
      ReviewSnapshot snapshot, ProjectAccess access, int number, ReviewDraft next) {
    long userId = access.principal().id();
    return WriteDraft.newBuilder()
        .setNumber(number)
        .setUserId(userId)
        .setExpected(Drafts.getStored(snapshot.project(), number, userId))
        .setDraft(next)
        .build();
  }

  private void updateDraft(
      ProjectAccess access, int number, String requestId, Consumer<ReviewDraft.Builder> update) {
    boolean isRepeatable = RepeatableIds.isRepeatable(requestId);
    for (int attempt = 1; ; attempt++) {
      Optional<WriteDraft> write =
          store.read(
              access.projectId(),
              snapshot -> {
                if (isRepeatable && snapshot.project().requests().hasEffect(requestId)) {
                  return Optional.empty();
                }
                ReviewDraft.Builder next =
                    Drafts.getDraft(snapshot.project(), number, access.principal().id())
                        .toBuilder();
                update.accept(next);
                // An unchanged draft is written too if that stops a later attempt of the request.
                return isRepeatable
                    ? Optional.of(createWrite(snapshot, access, number, next.build()))
                    : planWrite(snapshot, access, number, next.build());
              });
      try {
        write.ifPresent(planned -> executeWrite(access, planned, requestId));
        return;
      } catch (RefusedException e) {
        if (e.getCode() != Code.CONFLICT || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void executeWrite(ProjectAccess access, WriteDraft write, String requestId) {
    ReviewDraft next = write.getDraft();
    ReviewLimits.checkCount(
        "comments in one draft", next.getCommentsCount(), ReviewLimits.MAX_BATCH_COMMENT_COUNT);
    ReviewLimits.checkCount(
        "bytes in one draft", next.getSerializedSize(), ReviewLimits.MAX_BATCH_BYTES);
    store.execute(access, access.newCommand(requestId).setWriteDraft(write));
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
