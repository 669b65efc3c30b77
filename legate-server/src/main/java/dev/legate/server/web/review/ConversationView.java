package dev.legate.server.web.review;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.review.Reviews;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.web.page.Slice;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The content of a review's main page.
 *
 * @param lastReviewedRevision the last revision on which the user published a review, or 0
 */
public record ConversationView(
    Slice<TimelineItem> timeline,
    List<CountedVote> votes,
    MergeView merge,
    List<StackMember> stack,
    int lastReviewedRevision) {

  /** Returns the requested reviewers and all other voters. */
  public List<ReviewUser> listReviewers(Review review) {
    return Stream.concat(
            review.getReviewersList().stream(),
            votes.stream().map(counted -> counted.vote().getUser()))
        .distinct()
        .toList();
  }

  public Optional<CountedVote> findVote(ReviewUser user) {
    return votes.stream()
        .filter(counted -> Reviews.isSameUser(counted.vote().getUser(), user))
        .findFirst();
  }
}
