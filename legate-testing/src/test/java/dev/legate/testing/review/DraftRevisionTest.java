package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A draft that is published as an approval approves the commit for which it was written. */
class DraftRevisionTest {
  private final ReviewFixture fixture;
  private final RestClient ben;
  private final int number;
  private final String reviewedId;
  private final String votesPath;

  DraftRevisionTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    ben = fixture.replica.api(fixture.ben);
    number = fixture.openReview(fixture.replica, "work", "a.txt", "a\n");
    reviewedId = fixture.git.run("rev-parse", "HEAD").stdout().strip();
    votesPath = fixture.formatPullPath(number, "/reviews");
  }

  @Test
  void pendingCommentsKeepTheirCommitAfterASeparateReview() {
    Map<String, ?> comment = Map.of("path", "a.txt", "line", 1, "body", "Rename this");
    ben.post(votesPath, Map.of("commit_id", reviewedId, "comments", List.of(comment)));
    ben.post(votesPath, Map.of("event", "COMMENT", "body", "A question"));
    pushRevision();

    assertThat(publishDraft(Map.of("event", "APPROVE"))).isEqualTo(reviewedId);
  }

  @Test
  void emptyPendingReviewKeepsItsCommitUntilItIsPublished() {
    ben.post(votesPath, Map.of("commit_id", reviewedId));
    ben.post(votesPath, Map.of("event", "COMMENT", "body", "A question"));
    String laterId = pushRevision();

    assertThat(publishDraft(Map.of("event", "APPROVE"))).isEqualTo(reviewedId);
    assertThat(publishDraft(Map.of("event", "APPROVE"))).isEqualTo(laterId);
  }

  @Test
  void draftWithoutSummaryHasTheCommitOfItsComments() {
    ben.post(
        fixture.formatReviewPath(number, "/draft/comments"),
        Map.of("path", "a.txt", "line", 1, "body", "Rename this", "commit_id", reviewedId));
    pushRevision();

    assertThat(publishDraft(Map.of("event", "APPROVE"))).isEqualTo(reviewedId);
  }

  @Test
  void emptyCommitIdCountsAsOmitted() {
    ben.post(votesPath, Map.of("commit_id", reviewedId, "body", "Correct"));
    pushRevision();

    assertThat(publishDraft(Map.of("event", "APPROVE", "commit_id", ""))).isEqualTo(reviewedId);
  }

  @CanIgnoreReturnValue
  private String pushRevision() {
    String commitId = fixture.git.commitFile("b.txt", "b\n", "Add b");
    fixture.push(fixture.replica, "HEAD");
    return commitId;
  }

  /** Returns the commit of the published vote. */
  private String publishDraft(Map<String, ?> body) {
    return ben.post(fixture.formatReviewPath(number, "/draft/publish"), body)
        .path("commit_id")
        .asText();
  }
}
