package dev.legate.core.review.vote;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.AttentionSet;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.List;
import java.util.Optional;

/**
 * Tells a voter, from the review's owner, when a vote of another site lacks its intended effect.
 */
public final class LateVotes {
  private LateVotes() {}

  public static boolean isVote(Change change) {
    return findVote(change.getReview()).isPresent();
  }

  public static void notifyVoters(CommandContext context, List<Change> received) {
    for (Change change : received) {
      findVote(change.getReview())
          .ifPresent(vote -> notifyVoter(context, change.getReview().getNumber(), vote));
    }
  }

  static void notifyVoter(CommandContext context, int number, Vote vote) {
    ReviewView view = new ReviewView(context.view());
    Review review = view.getReview(number);
    if (view.getOwner(review).equals(context.site())) {
      AttentionSet attention = new AttentionSet(context, number);
      findNotice(view, review, vote).ifPresent(notice -> attention.add(vote.getUser(), notice));
      attention.emitChanges();
    }
  }

  private static Optional<Vote> findVote(ReviewChange change) {
    if (change.getLatestVote().hasQueued()) {
      return Optional.of(change.getLatestVote().getQueued());
    }
    return Optional.of(change.getRegisterWrite().getValue())
        .filter(RegisterValue::hasVote)
        .map(RegisterValue::getVote);
  }

  private static Optional<String> findNotice(ReviewView view, Review review, Vote vote) {
    if (!Reviews.isOpen(review)) {
      return Optional.of("your vote arrived after the review was " + Reviews.formatState(review));
    }
    List<RegisterValue> values =
        RegisterRows.listValues(view.project().tables(), review.getNumber());
    // Records that overtake a backlog arrive together, so a later one may have ended the vote.
    if (vote.hasRevisionCreated() && !Votes.isLive(review, values, vote.getSummaryId())) {
      return Optional.empty();
    }
    if (Votes.isContested(values, vote)
        || Reviews.findVote(review, vote.getUser().getId())
            .filter(counted -> counted.getVerdict() == vote.getVerdict())
            .isEmpty()) {
      return Optional.of("you voted differently at two sites; vote again to replace both votes");
    }
    int revision = review.getCurrentRevision().getNumber();
    return revision == vote.getRevision()
        ? Optional.empty()
        : Optional.of(
            "your vote is for revision %d, but the review has revision %d"
                .formatted(vote.getRevision(), revision));
  }
}
