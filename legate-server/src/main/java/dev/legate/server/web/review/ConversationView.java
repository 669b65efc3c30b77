package dev.legate.server.web.review;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.merge.MergeCheck.CountedVote;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a review's main page.
 *
 * @param mergeCheck null unless the review is open
 * @param lastReviewedRevision the last revision on which the user commented or voted, or 0
 */
public record ConversationView(
    List<TimelineItem> timeline,
    List<CountedVote> votes,
    @Nullable MergeCheck mergeCheck,
    int lastReviewedRevision) {
  public List<ThreadView> listUnresolvedThreads() {
    return timeline.stream()
        .filter(ThreadView.class::isInstance)
        .map(ThreadView.class::cast)
        .filter(thread -> thread.id() != 0 && !thread.resolved())
        .toList();
  }

  /** Returns the requested reviewers and all other voters. */
  public List<ReviewUser> listReviewers(Review review) {
    return Stream.concat(
            review.getReviewersList().stream(),
            votes.stream().map(counted -> counted.vote().getUser()))
        .distinct()
        .toList();
  }

  public Optional<CountedVote> findVote(ReviewUser user) {
    return votes.stream().filter(counted -> counted.vote().getUser().equals(user)).findFirst();
  }
}
