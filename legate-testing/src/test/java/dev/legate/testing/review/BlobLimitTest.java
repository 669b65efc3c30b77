package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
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
}
