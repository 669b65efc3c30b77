package dev.legate.testing.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.testing.history.Action.Vote;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Opens a review, on which one user then casts opposite votes at any sites. */
final class VoteClient {
  /** Long enough that the link often drops between the review's arrival and a vote. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  private final ClientContext context;
  private final ReviewClient reviews;

  VoteClient(ClientContext context, ReviewClient reviews) {
    this.context = context;
    this.reviews = reviews;
  }

  /** Casts a vote of the workspace's reviewer at a random site. */
  static void sendVote(ClientContext context, ReviewPool.Entry review, boolean veto) {
    ClientSession session = context.forkAt(context.drawSite()).openSession(review.project());
    Vote vote = new Vote(review.number(), context.drawUniqueName(), veto);
    String path = review.project().legateApiPath("/reviews/" + review.number() + "/draft/publish");
    Map<String, String> body =
        Map.of(
            "event", veto ? "REQUEST_CHANGES" : "APPROVE",
            "body", vote.body(),
            "commit_id", review.headId().name());
    session.execute(
        vote,
        () -> {
          session.api(context.workspace().reviewer()).send("POST", path, body).requireSuccess();
          return vote;
        });
  }

  void openAndVote() {
    reviews.openReview(context.drawProject()).ifPresent(this::sendOppositeVotes);
  }

  private void sendOppositeVotes(ReviewPool.Entry review) {
    boolean startsWithVeto = context.drawPercent(50);
    for (boolean veto : List.of(startsWithVeto, !startsWithVeto)) {
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(context.random().nextLong(MAX_DELAY.toMillis())));
      sendVote(context, review, veto);
    }
  }
}
