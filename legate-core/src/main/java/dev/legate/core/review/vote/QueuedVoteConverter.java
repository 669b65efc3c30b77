package dev.legate.core.review.vote;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.ConvertQueuedVote;
import dev.legate.core.proto.LatestVote;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.AttentionSet;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.comment.CommentHandler;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.site.Incarnations;
import java.util.Set;
import java.util.stream.Collectors;

/** Publishes a vote that format 4 queued in its user's draft. */
public final class QueuedVoteConverter {
  private QueuedVoteConverter() {}

  /** Comments that were drafted after the vote stay private. */
  public static void convertQueuedVote(
      CommandContext context, Review review, ConvertQueuedVote command) {
    int number = review.getNumber();
    ReviewUser voter = Reviews.toUser(context.actor());
    ReviewDraft draft = Drafts.getDraft(context.view(), number, voter.getId());
    if (!draft.hasQueuedVote()) {
      return;
    }
    String refusal = command.getRefusal();
    // Format 4 kept no record of a withdrawal, which a backup's draft can therefore precede.
    if (refusal.isEmpty()
        && draft.getQueuedVote().getVerdict() == Verdict.APPROVE
        && context.command().getIncarnation() >= Incarnations.FIRST) {
      refusal = "its site may have been restored from before you withdrew it";
    }
    if (!refusal.isEmpty()) {
      Drafts.emitDraft(context, number, voter.getId(), draft.toBuilder().clearQueuedVote().build());
      AttentionSet attention = new AttentionSet(context, number);
      attention.add(voter, "your queued vote was refused and stays your draft: " + refusal);
      attention.emitChanges();
      return;
    }
    Set<Long> queuedIds =
        draft.getQueuedVote().getCommentsList().stream()
            .map(NewComment::getDraftId)
            .collect(Collectors.toSet());
    PublishComments.Builder batch = draft.getQueuedVote().toBuilder().clearComments();
    ReviewDraft.Builder remaining = ReviewDraft.newBuilder();
    for (NewComment comment : draft.getCommentsList()) {
      if (queuedIds.contains(comment.getDraftId())) {
        batch.addComments(comment);
      } else {
        remaining.addComments(comment);
      }
    }
    Drafts.emitDraft(context, number, voter.getId(), remaining.build());
    new CommentHandler(context, review)
        .publish(batch.build(), vote -> emitQueuedVote(context, number, vote));
  }

  /** Writes a vote from a draft of format 4, whose order relative to other votes is unknown. */
  private static void emitQueuedVote(CommandContext context, int number, Vote vote) {
    LatestVote.Builder latest =
        LatestVote.newBuilder()
            .setUserId(vote.getUser().getId())
            .setLogicalTime(LegacyVotes.UNKNOWN_TIME)
            .setQueued(vote.toBuilder().clearRevisionCreated());
    ReviewEmitter.emit(context, number, ReviewChange.newBuilder().setLatestVote(latest));
    LateVotes.notifyVoter(context, number, latest.getQueued());
  }
}
