package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.ProcessResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueuedVoteTest {
  private final ReviewFixture fixture;

  QueuedVoteTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
  }

  @Test
  void votesOnThePrimarysReviewsApplyWhenTheLinkReturns() {
    int approved = openReview("approved");
    int vetoed = openReview("vetoed");
    int closed = openReview("closed");
    int revised = openReview("revised");
    fixture.approveReview(fixture.primary, fixture.chen, vetoed);
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();

    for (int number : List.of(approved, vetoed, closed, revised)) {
      queueVote(number == vetoed ? "request-changes" : "approve", number);
      fixture
          .replica
          .api(fixture.asha)
          .put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    }
    fixture
        .primary
        .api(fixture.asha)
        .patch(fixture.formatPullPath(closed, ""), Map.of("state", "closed"));
    fixture.git.commitFile("revised", "unread\n", "Revise");
    fixture.push(fixture.primary, "HEAD");
    fixture.cluster.healLink();

    fixture.awaitText(approved, "state", "merged");
    fixture.awaitText(closed, "attention", "your queued vote was refused");
    fixture.awaitText(revised, "attention", "your queued vote is for revision 1");
    assertRefused(fixture.tryMerge(fixture.replica, vetoed, Map.of()), 405, "requested changes");
    assertRefused(fixture.tryMerge(fixture.replica, revised, Map.of()), 405, "0 of 1");
  }

  private int openReview(String name) {
    return fixture.openReview(fixture.primary, name, name, "text\n");
  }

  private void queueVote(String command, int number) {
    ProcessResult result =
        fixture.replica.runCli(
            fixture.ben,
            "review",
            command,
            Integer.toString(number),
            "--project",
            fixture.project.fullName());
    assertThat(result.requireSuccess().output()).contains("Queued");
  }
}
