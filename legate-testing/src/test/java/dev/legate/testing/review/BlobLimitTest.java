package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobLimitTest {
  @Test
  void refusesLargeFileAnywhereInThePushedHistory(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(directory);
    RestClient asha = fixture.replica.api(fixture.asha);
    String refspec = "HEAD:refs/heads/bangalore/files";
    asha.patch(fixture.project.apiPath(""), Map.of("max_blob_bytes", 1000));
    fixture.git.commitFile("a.txt", "x".repeat(1000), "Add a file at the limit");
    fixture.git.run("push", "origin", refspec);

    fixture.git.commitFile("a.txt", "x".repeat(1001), "Exceed the limit");
    String blobId = fixture.git.resolveRevision("HEAD:a.txt");
    fixture.git.commitFile("a.txt", "x", "Shrink the file");

    assertThat(fixture.git.tryRun("push", "origin", refspec).stderr())
        .contains("1001 bytes", blobId);
    ReviewFixture.assertRefused(
        asha.send(
            "PUT",
            fixture.project.apiPath("/contents/b.txt"),
            Map.of("message", "Add", "content", "eHh4".repeat(334))),
        422,
        "limit of 1000");
    asha.patch(fixture.project.apiPath(""), Map.of("max_blob_bytes", 0));
    fixture.git.run("push", "origin", refspec);
  }

  @Test
  void refusesSuggestionThatExceedsTheLimit(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(directory);
    RestClient asha = fixture.replica.api(fixture.asha);
    asha.patch(fixture.project.apiPath(""), Map.of("max_blob_bytes", 1000));
    int number = fixture.openReview(fixture.replica, "work", "app.txt", "short\n");
    long commentId =
        fixture.commentOnLine(
            fixture.replica, number, 1, "```suggestion\n" + "x".repeat(1000) + "\n```");

    ReviewFixture.assertRefused(
        asha.send(
            "POST",
            fixture.formatReviewPath(number, "/suggestions"),
            Map.of("comment_ids", List.of(commentId))),
        422,
        "limit of 1000");
  }
}
