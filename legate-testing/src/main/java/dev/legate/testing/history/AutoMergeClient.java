package dev.legate.testing.history;

import dev.legate.testing.history.Action.SetAutoMerge;
import java.time.Duration;
import java.util.Map;

/** Requests merge when ready at any site, and races the merge with a cancellation at any site. */
final class AutoMergeClient {
  /** About the time that a record needs to reach another site, and a merge to start. */
  private static final Duration MEAN_DELAY = Duration.ofMillis(400);

  private final ClientContext context;
  private final ReviewClient reviews;

  AutoMergeClient(ClientContext context, ReviewClient reviews) {
    this.context = context;
    this.reviews = reviews;
  }

  void requestAndCancel() {
    reviews
        .openReview(context.workspace().autoMergeProject())
        .filter(reviews::approveReview)
        .ifPresent(this::requestAndCancel);
  }

  private void requestAndCancel(ReviewPool.Entry review) {
    if (setAutoMerge(review, /* enabled= */ true) && context.drawPercent(75)) {
      setAutoMerge(review, /* enabled= */ false);
    }
  }

  private boolean setAutoMerge(ReviewPool.Entry review, boolean enabled) {
    ClientContext sender = context.forkAt(context.drawSite());
    SetAutoMerge action = new SetAutoMerge(review.number(), enabled);
    String method = enabled ? "PUT" : "DELETE";
    String path = review.project().legateApiPath("/reviews/" + review.number() + "/auto-merge");
    String key = sender.drawUniqueName();
    sender.sleepAround(MEAN_DELAY);
    return sender.sendWithRepeats(() -> {
      ClientSession session = sender.openSession(review.project());
      return session.execute(
          action,
          () -> {
            session.sendIdempotent(context.workspace().author(), method, path, Map.of(), key);
            return action;
          });
    });
  }
}
