package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reconciles a queued vote with what the review's owner wrote during the cut. */
public final class ReceivedVotes {
  private ReceivedVotes() {}

  public static boolean needsResponse(String site, Change change) {
    return change.getReview().getLatestVote().hasQueued()
        || isForwardedDraft(site, change.getReview().getComment());
  }

  public static void respondToChanges(CommandContext context, List<Change> received) {
    Map<Integer, Map<Long, Comment>> localDraftsByNumber = new HashMap<>();
    for (Change change : received) {
      int number = change.getReview().getNumber();
      Comment comment = change.getReview().getComment();
      if (change.getReview().getLatestVote().hasQueued()) {
        notifyVoter(context, number, change.getReview().getLatestVote().getQueued());
      } else if (isForwardedDraft(context.site(), comment)
          && QueuedVotes.getLatest(context.view().tables(), number, comment.getAuthor().getId())
              .hasQueued()) {
        Comment local =
            localDraftsByNumber
                .computeIfAbsent(number, _ -> indexLocalDrafts(context, number))
                .get(comment.getDraftKey());
        if (local != null) {
          removeDuplicate(context, comment, new ReviewView(context.view()).loadBody(local));
        }
      }
    }
  }

  /**
   * The owner accepted a vote without an answer, and the user then queued the same draft. The
   * queued vote needs its own summary, but other sites may have replied to a forwarded comment.
   */
  private static void removeDuplicate(CommandContext context, Comment forwarded, Comment local) {
    if (forwarded.getKind() != Comment.Kind.INLINE) {
      emitEdit(context, forwarded.toBuilder().clearBody().setDeleted(true));
      return;
    }
    emitEdit(
        context,
        forwarded.toBuilder()
            .setSummaryId(local.getSummaryId())
            .setBody(local.getBody())
            .setDeleted(local.getDeleted()));
    if (!local.getDeleted() && !startsAnsweredThread(context.view().tables(), local)) {
      emitEdit(context, local.toBuilder().clearBody().setDeleted(true));
    }
  }

  private static boolean startsAnsweredThread(Tables tables, Comment comment) {
    int number = comment.getReviewNumber();
    return ThreadSummaries.getSummary(tables, number, comment.getId()).getCommentCount() > 1
        || ThreadSummaries.isResolved(tables, number, comment.getId());
  }

  private static void emitEdit(CommandContext context, Comment.Builder comment) {
    ReviewEmitter.emit(
        context,
        comment.getReviewNumber(),
        ReviewChange.newBuilder().setComment(comment.setEdited(WriteStamps.create(context))));
  }

  private static boolean isForwardedDraft(String site, Comment comment) {
    return comment.getDraftKey() != 0 && comment.getOwnerSite().equals(site);
  }

  /** Returns the headers of the drafts that this site has published, by draft key. */
  private static Map<Long, Comment> indexLocalDrafts(CommandContext context, int number) {
    Map<Long, Comment> headers = new HashMap<>();
    new ReviewView(context.view())
        .scanCommentHeaders(
            number,
            header -> {
              if (header.getCreated().getSite().equals(context.site())) {
                headers.put(header.getDraftKey(), header);
              }
              return true;
            });
    return headers;
  }

  /** At the review's owner, tells the voter if {@code queued} lacks the intended effect. */
  static void notifyVoter(CommandContext context, int number, Vote queued) {
    ReviewView view = new ReviewView(context.view());
    Review review = view.getReview(number);
    if (view.getOwner(review).equals(context.site())) {
      AttentionSet attention = new AttentionSet(context, number);
      findNotice(review, queued).ifPresent(notice -> attention.add(queued.getUser(), notice));
      attention.emitChanges();
    }
  }

  private static Optional<String> findNotice(Review review, Vote queued) {
    if (!Reviews.isOpen(review)) {
      return Optional.of(
          "your queued vote arrived after the review was " + Reviews.formatState(review));
    }
    if (Reviews.findVote(review, queued.getUser().getId())
        .filter(counted -> counted.getVerdict() == queued.getVerdict())
        .isEmpty()) {
      return Optional.of("your queued vote does not replace your other vote");
    }
    int revision = review.getCurrentRevision().getNumber();
    return revision == queued.getRevision()
        ? Optional.empty()
        : Optional.of(
            "your queued vote is for revision %d, but the review has revision %d"
                .formatted(queued.getRevision(), revision));
  }
}
