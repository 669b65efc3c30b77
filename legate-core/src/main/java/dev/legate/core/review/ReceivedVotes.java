package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reconciles a queued vote with what the review's owner wrote during the cut. */
public final class ReceivedVotes {
  private ReceivedVotes() {}

  public static boolean needsResponse(String site, Change change) {
    return change.getReview().getLatestVote().hasQueued()
        || isForwardedDraft(site, change.getReview().getComment());
  }

  public static void respondToChanges(CommandContext context, List<Change> received) {
    Map<Integer, Set<Long>> localKeysByNumber = new HashMap<>();
    for (Change change : received) {
      int number = change.getReview().getNumber();
      Comment comment = change.getReview().getComment();
      if (change.getReview().getLatestVote().hasQueued()) {
        notifyVoter(context, number, change.getReview().getLatestVote().getQueued());
      } else if (isForwardedDraft(context.site(), comment)
          && QueuedVotes.getLatest(context.view().tables(), number, comment.getAuthor().getId())
              .hasQueued()
          && localKeysByNumber
              .computeIfAbsent(number, _ -> listLocalDraftKeys(context, number))
              .contains(comment.getDraftKey())) {
        // The owner accepted a vote without an answer, and the user then queued the same draft.
        Comment.Builder duplicate =
            comment.toBuilder().clearBody().setDeleted(true).setEdited(WriteStamps.create(context));
        ReviewEmitter.emit(context, number, ReviewChange.newBuilder().setComment(duplicate));
      }
    }
  }

  private static boolean isForwardedDraft(String site, Comment comment) {
    return comment.getDraftKey() != 0 && comment.getOwnerSite().equals(site);
  }

  private static Set<Long> listLocalDraftKeys(CommandContext context, int number) {
    Set<Long> draftKeys = new HashSet<>();
    new ReviewView(context.view())
        .scanCommentHeaders(
            number,
            header -> {
              if (header.getCreated().getSite().equals(context.site())) {
                draftKeys.add(header.getDraftKey());
              }
              return true;
            });
    return draftKeys;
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
