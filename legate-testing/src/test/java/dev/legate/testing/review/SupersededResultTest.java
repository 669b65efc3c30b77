package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change of one vote or check run affects no other. */
class SupersededResultTest {
  private static final Map<String, ?> OUTPUT =
      Map.of("output", Map.of("title", "Coverage", "summary", "81%"));

  private final ReviewFixture fixture;
  private final RestClient chen;
  private final int number;
  private final String headId;

  SupersededResultTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    chen = fixture.primary.api(fixture.chen);
    number = fixture.openReview(fixture.primary, "change", "a.txt", "a\n");
    headId = fixture.git.resolveRevision("HEAD");
    fixture.approveReview(fixture.primary, fixture.ben, number);
  }

  @Test
  void dismissalOfReplacedApprovalKeepsVeto() {
    String path = fixture.formatPullPath(number, "/reviews");
    long approvalId = chen.post(path, Map.of("event", "APPROVE")).path("id").asLong();
    long vetoId = chen.post(path, Map.of("event", "REQUEST_CHANGES")).path("id").asLong();
    RestClient admin = fixture.primary.api(fixture.asha);

    assertRefused(
        admin.send("PUT", path + "/" + approvalId + "/dismissals", Map.of()), 409, "has replaced");

    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "requested changes");
    admin.put(path + "/" + vetoId + "/dismissals", Map.of());
    fixture.tryMerge(fixture.primary, number, Map.of()).requireSuccess();
  }

  @Test
  void updateOfOlderRunKeepsNewerFailure() {
    fixture.protectMain(Map.of("required_status_checks", Map.of("contexts", List.of("ci"))));
    String olderPath = createRun();
    String newerPath = createRun();
    chen.patch(newerPath, Map.of("conclusion", "failure"));

    chen.patch(olderPath, Map.of("conclusion", "success"));

    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "ci reports failure");
    String commitPath = fixture.project.apiPath("/commits/" + headId);
    assertThat(chen.get(commitPath + "/status").path("state").asText()).isEqualTo("failure");
    assertThat(chen.get(commitPath + "/check-runs?filter=all").findValuesAsText("conclusion"))
        .containsExactly("failure", "success");
  }

  @Test
  void concurrentUpdatesOfRunKeepBothFields() {
    for (int index = 0; index < 20; index++) {
      String path = createRun();

      CompletableFuture<JsonNode> output =
          CompletableFuture.supplyAsync(() -> chen.patch(path, OUTPUT));
      chen.patch(path, Map.of("conclusion", "success"));
      output.join();

      JsonNode run = chen.get(path);
      assertThat(run.path("conclusion").asText()).isEqualTo("success");
      assertThat(run.at("/output/title").asText()).isEqualTo("Coverage");
    }
  }

  private String createRun() {
    String path = fixture.project.apiPath("/check-runs");
    return path
        + "/"
        + chen.post(path, Map.of("name", "ci", "head_sha", headId)).path("id").asLong();
  }
}
