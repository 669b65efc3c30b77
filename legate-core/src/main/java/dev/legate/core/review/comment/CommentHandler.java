package dev.legate.core.review.comment;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.EditComment;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.ThreadSummary;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.AttentionSet;
import dev.legate.core.review.ReviewChanges;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.ReviewWriter;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.WriteStamps;
import dev.legate.core.review.vote.ReviewRegisters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Evaluates commands on the comments of one review. None needs the review's lease. */
public final class CommentHandler {
  private final CommandContext context;
  private final ReviewView view;
  private final Review review;
  private final ReviewUser actor;

  /** The users in the threads to which the command replies. */
  private final Set<ReviewUser> threadParticipants = new LinkedHashSet<>();

  /** The number of comments that each thread had before this command. */
  private final Map<Long, Integer> previousCommentCounts = new HashMap<>();

  public CommentHandler(CommandContext context, Review review) {
    this.context = context;
    this.view = new ReviewView(context.view());
    this.review = review;
    this.actor = Reviews.toUser(context.actor());
  }

  public void publish(PublishComments command) {
    if (command.getVerdict() != Verdict.NO_VERDICT
        && Drafts.getDraft(context.view(), review.getNumber(), actor.getId()).hasQueuedVote()) {
      throw Drafts.createConversionRefusal();
    }
    if (command.getVerdict() == Verdict.APPROVE) {
      requireNoLaterVote(view.getRevision(review, command.getRevision()).getNumber());
    }
    publish(command, vote -> ReviewRegisters.castVote(context, review, keepLaterRevision(vote)));
  }

  /** A late veto must not lower the revision that {@link #requireNoLaterVote} compares. */
  private Vote keepLaterRevision(Vote vote) {
    return Reviews.findVote(review, actor.getId())
        .filter(replaced ->
            vote.getVerdict() == Verdict.REQUEST_CHANGES
                && replaced.getVerdict() == Verdict.REQUEST_CHANGES
                && replaced.getRevision() > vote.getRevision())
        .flatMap(replaced ->
            view.findVotedRevision(review, replaced)
                .map(revision ->
                    vote.toBuilder()
                        .setRevision(revision.getNumber())
                        .setRevisionCreated(revision.getCreated())
                        .setBaseId(replaced.getBaseId())
                        .build()))
        .orElse(vote);
  }

  /** A user has one vote, so a late approval would lift their veto on a later revision. */
  private void requireNoLaterVote(int revision) {
    int votedRevision = Reviews.findVote(review, actor.getId()).map(Vote::getRevision).orElse(0);
    // A vote can name a revision that was lost with its site.
    if (revision < votedRevision && revision < review.getCurrentRevision().getNumber()) {
      throw new RefusedException(
          Code.CONFLICT,
          "an approval of revision %d cannot replace your vote on revision %d"
              .formatted(revision, votedRevision));
    }
  }

  /** Passes the vote of {@code command}, if any, to {@code voteWriter}. */
  public void publish(PublishComments command, Consumer<Vote> voteWriter) {
    checkLimits(command);
    boolean votes = command.getVerdict() != Verdict.NO_VERDICT;
    if (votes) {
      requireMayVote();
    }
    Revision shown = view.getRevision(review, command.getRevision());
    int revision = shown.getNumber();
    List<Long> createdIds = new ArrayList<>();
    long summaryId = 0;
    if (votes || command.getSummary()) {
      summaryId =
          emitComment(
              createComment(command.getBody(), revision)
                  .setKind(Comment.Kind.SUMMARY)
                  .setVerdict(command.getVerdict()));
      createdIds.add(summaryId);
    } else if (!command.getBody().isBlank()) {
      createdIds.add(emitComment(createComment(command.getBody(), revision)));
    }
    for (NewComment comment : command.getCommentsList()) {
      createdIds.add(addInlineComment(comment, revision, summaryId));
    }
    ReviewWriter.addResult(context, review).addAllCreatedIds(createdIds);
    updateAttention(command);
    if (votes) {
      voteWriter.accept(
          Vote.newBuilder()
              .setUser(actor)
              .setVerdict(command.getVerdict())
              .setRevision(revision)
              .setRevisionCreated(shown.getCreated())
              .setBaseId(command.getBaseId())
              .setSummaryId(summaryId)
              .build());
    }
  }

  public void edit(EditComment command) {
    Comment comment = getEditableComment(command.getCommentId());
    ReviewLimits.checkNotBlank("comment", command.getBody());
    ReviewLimits.checkBody("comment", command.getBody());
    if (comment.getAuthor().getId() != actor.getId()) {
      throw new RefusedException(Code.FORBIDDEN, "only its author can edit a comment");
    }
    if (!comment.getBody().equals(command.getBody())) {
      emitComment(
          comment.toBuilder().setBody(command.getBody()).setEdited(WriteStamps.create(context)));
    }
  }

  public void delete(long commentId) {
    Comment comment = getEditableComment(commentId);
    if (comment.getAuthor().getId() != actor.getId() && !context.actor().getAdmin()) {
      throw new RefusedException(
          Code.FORBIDDEN, "only its author or a project administrator can delete a comment");
    }
    // The verdict stays in the timeline, because it may have decided a merge.
    emitComment(
        comment.toBuilder()
            .clearBody()
            .setDeleted(comment.getVerdict() == Verdict.NO_VERDICT)
            .setEdited(WriteStamps.create(context)));
  }

  public void resolveThread(ThreadResolution command) {
    long threadId = view.getThreadMember(review.getNumber(), command.getThreadId()).getThreadId();
    boolean hasUnseenComments =
        command.hasSeenCommentCount()
            && command.getSeenCommentCount() < getThreadSummary(threadId).getCommentCount();
    if (!command.getResolved() || !hasUnseenComments) {
      resolveThread(threadId, command.getResolved());
    }
  }

  /** Resolves or reopens the thread that has the comment {@code commentId}. */
  public void resolveThread(long commentId, boolean resolved) {
    long threadId = view.getThreadMember(review.getNumber(), commentId).getThreadId();
    ThreadResolution.Builder resolution =
        ThreadResolution.newBuilder()
            .setThreadId(threadId)
            .setCommentCount(getThreadSummary(threadId).getCommentCount())
            .setResolved(resolved)
            .setUser(actor)
            .setStamp(WriteStamps.create(context));
    ReviewEmitter.emit(
        context, review.getNumber(), ReviewChange.newBuilder().setResolution(resolution));
  }

  private void requireMayVote() {
    if (isAuthor()) {
      throw new RefusedException(
          Code.INVALID, "an author cannot approve or request changes on their own review");
    }
    Reviews.requireOpen(review);
    if (Reviews.findVote(review, actor.getId()).isEmpty()) {
      ReviewLimits.checkCount("voters", review.getVotesCount() + 1, ReviewLimits.MAX_VOTER_COUNT);
    }
  }

  private void checkLimits(PublishComments command) {
    if (command.getVerdict() == Verdict.NO_VERDICT && command.getCommentsCount() == 0) {
      ReviewLimits.checkNotBlank("comment", command.getBody());
    }
    ReviewLimits.checkBody("comment", command.getBody());
    ReviewLimits.checkCount(
        "comments in one batch", command.getCommentsCount(), ReviewLimits.MAX_BATCH_COMMENT_COUNT);
    ReviewLimits.checkCount(
        "bytes in one batch of comments",
        command.getSerializedSize(),
        ReviewLimits.MAX_BATCH_BYTES);
    // A review that is full of comments must still be able to get its approval.
    if (command.getVerdict() == Verdict.NO_VERDICT || command.getCommentsCount() > 0) {
      ReviewActivity activity = view.getActivity(review.getNumber());
      ReviewLimits.checkCount(
          "comments on one review",
          activity.getGeneralCommentCount()
              + activity.getInlineCommentCount()
              + Math.max(1, command.getCommentsCount()),
          ReviewLimits.MAX_REVIEW_COMMENT_COUNT);
    }
  }

  private long addInlineComment(NewComment input, int revision, long summaryId) {
    ReviewLimits.checkNotBlank("comment", input.getBody());
    ReviewLimits.checkBody("comment", input.getBody());
    Comment.Builder comment =
        createComment(input.getBody(), revision)
            .setKind(Comment.Kind.INLINE)
            .setSummaryId(summaryId);
    if (input.getReplyToId() != 0) {
      Comment parent = view.getThreadMember(review.getNumber(), input.getReplyToId());
      comment.setThreadId(parent.getThreadId()).setAnchor(parent.getAnchor());
      threadParticipants.add(parent.getAuthor());
      threadParticipants.addAll(getThreadSummary(parent.getThreadId()).getParticipantsList());
    } else {
      CommentAnchor anchor = input.getAnchor();
      ReviewLimits.checkNotBlank("path", anchor.getPath());
      int anchorRevision =
          anchor.getRevision() == 0
              ? revision
              : view.getRevision(review, anchor.getRevision()).getNumber();
      comment
          .setThreadId(comment.getId())
          .setAnchor(anchor.toBuilder().setRevision(anchorRevision));
    }
    int previousCount =
        previousCommentCounts.computeIfAbsent(
            comment.getThreadId(), threadId -> getThreadSummary(threadId).getCommentCount());
    boolean hasUnseenComments =
        input.hasSeenCommentCount() && input.getSeenCommentCount() < previousCount;
    long commentId = emitComment(comment);
    if (input.hasResolved() && !hasUnseenComments) {
      resolveThread(commentId, input.getResolved());
    }
    return commentId;
  }

  private void updateAttention(PublishComments command) {
    AttentionSet attention = new AttentionSet(context, review.getNumber());
    // A vote on an earlier revision leaves the current one unreviewed.
    if (command.getVerdict() == Verdict.NO_VERDICT
        || view.getRevision(review, command.getRevision()).getNumber()
            == review.getCurrentRevision().getNumber()) {
      attention.remove(actor);
    }
    if (Reviews.isOpen(review)) {
      attention.addOthers(List.of(review.getAuthor()), describeVerdict(command.getVerdict()));
      if (isAuthor() && !review.getDraft() && !command.getBody().isBlank()) {
        attention.addOthers(review.getReviewersList(), "commented");
      }
    }
    attention.addOthers(
        threadParticipants.stream().limit(ReviewLimits.MAX_REVIEWER_COUNT).toList(), "replied");
    attention.addOthers(command.getMentionedUsersList(), "mentioned you");
    attention.emitChanges();
  }

  private ThreadSummary getThreadSummary(long threadId) {
    return ThreadSummaries.getSummary(context.view().tables(), review.getNumber(), threadId);
  }

  private static String describeVerdict(Verdict verdict) {
    return switch (verdict) {
      case APPROVE -> "approved";
      case REQUEST_CHANGES -> "requested changes";
      case NO_VERDICT, UNRECOGNIZED -> "commented";
    };
  }

  private Comment getEditableComment(long commentId) {
    Comment comment = view.getComment(commentId);
    String owner = ReviewChanges.getCommentOwner(context.view(), comment);
    if (!owner.equals(context.site())) {
      throw RefusedException.forOtherOwner("comment " + commentId, owner);
    }
    return comment;
  }

  private boolean isAuthor() {
    return actor.getId() == review.getAuthor().getId();
  }

  private Comment.Builder createComment(String body, int revision) {
    return Comment.newBuilder()
        .setId(context.allocateId())
        .setReviewNumber(review.getNumber())
        .setAuthor(actor)
        .setBody(body)
        .setOwnerSite(context.writerSite())
        .setRevision(revision)
        .setCreated(WriteStamps.create(context));
  }

  @CanIgnoreReturnValue
  private long emitComment(Comment.Builder comment) {
    ReviewEmitter.emit(
        context, comment.getReviewNumber(), ReviewChange.newBuilder().setComment(comment));
    return comment.getId();
  }
}
