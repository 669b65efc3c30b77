package dev.legate.testing.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.history.Action.QueueVote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Opens a review, and approves it at any site with a vote that may wait for the link. */
final class QueuedVoteClient {
  /** Long enough that the link often drops between the review's arrival and the vote. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(5);

  private final ClientContext context;
  private final ReviewClient reviews;

  QueuedVoteClient(ClientContext context, ReviewClient reviews) {
    this.context = context;
    this.reviews = reviews;
  }

  /** {@link ReviewCheck} reports a queued vote that never arrives. */
  static void awaitDelivery(Workspace workspace, Recorder recorder) {
    RestClient api = workspace.cluster().primary().api(workspace.author());
    List<BooleanSupplier> pendingConditions = new ArrayList<>();
    for (Operation<?> operation : recorder.getOperations()) {
      if (operation.action() instanceof QueueVote vote && vote.queued()) {
        pendingConditions.add(() -> hasArrived(api, operation.project(), vote));
      }
    }
    Polling.waitUntil(
        ClusterClient.TIMEOUT,
        () -> {
          pendingConditions.removeIf(BooleanSupplier::getAsBoolean);
          return pendingConditions.isEmpty();
        });
  }

  void openAndVote() {
    reviews.openReview(context.drawProject()).ifPresent(this::sendVote);
  }

  private void sendVote(ReviewPool.Entry review) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofMillis(context.random().nextLong(MAX_DELAY.toMillis())));
    ClientSession session = context.forkAt(context.drawSite()).openSession(review.project());
    String body = context.drawUniqueName();
    String path = review.project().legateApiPath("/reviews/" + review.number() + "/draft/publish");
    Map<String, Object> vote =
        Map.of(
            "event", "APPROVE", "body", body, "commit_id", review.headId().name(), "queue", true);
    session.execute(
        new QueueVote(review.number(), body, /* queued= */ false),
        () -> {
          RestResponse response =
              session.api(context.workspace().reviewer()).send("POST", path, vote).requireSuccess();
          return new QueueVote(review.number(), body, response.status() == 202);
        });
  }

  private static boolean hasArrived(RestClient api, String project, QueueVote vote) {
    try {
      return api.get("/api/v3/repos/%s/pulls/%d/reviews".formatted(project, vote.number()))
          .findValuesAsText("body")
          .contains(vote.body());
    } catch (CommandException e) {
      return false;
    }
  }
}
