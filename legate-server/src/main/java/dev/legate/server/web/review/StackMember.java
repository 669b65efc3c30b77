package dev.legate.server.web.review;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.merge.ReviewStack;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.merge.MergeChecker;
import java.util.List;

/** A review of a stack, with the votes that count. */
public record StackMember(Review review, List<Vote> votes) {
  /** Returns the stack of the page's review from the bottom, or nothing if it has no other. */
  static List<StackMember> listAround(ReviewContext context, MergeChecker checker) {
    List<Review> stack = new ReviewStack(context.reviews()).listAround(context.review());
    return stack.size() <= 1
        ? List.of()
        : stack.stream().map(review -> loadMember(context, checker, review)).toList();
  }

  private static StackMember loadMember(
      ReviewContext context, MergeChecker checker, Review review) {
    List<CountedVote> votes =
        context
            .snapshot()
            .runTransientStep(
                snapshot -> checker.countVotes(snapshot, context.access().project(), review));
    return new StackMember(review, CountedVote.listEffective(votes));
  }
}
