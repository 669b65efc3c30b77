package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReviewApiTest {
  private final ReviewFixture fixture;

  ReviewApiTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
  }

  @Test
  void lifecycleIsForwardedToTheOwnerOfTheBranch() {
    fixture.git.commitFile("a.txt", "a\n", "First");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/login", "HEAD~:refs/heads/release");
    fixture.cluster.awaitConvergence();
    RestClient asha = fixture.primary.api(fixture.asha);
    String pulls = fixture.project.apiPath("/pulls");
    Map<String, ?> request =
        Map.of(
            "head",
            fixture.asha.login() + ":bangalore/login",
            "base",
            "main",
            "title",
            "Login",
            "draft",
            true);
    int number = asha.post(pulls, request).path("number").asInt();
    String pull = fixture.formatPullPath(number, "");
    fixture.approveReview(fixture.primary, fixture.ben, number);

    assertRefused(asha.send("POST", pulls, request), 422, "is already open");
    assertRefused(asha.send("POST", pulls, Map.of("head", "release")), 422, "has no commits");
    assertRefused(asha.send("PATCH", pull, Map.of("title", "two\nlines")), 422, "one line");
    assertRefused(fixture.tryMerge(fixture.primary, number, Map.of()), 405, "is a draft");
    asha.patch(pull, Map.of("draft", false, "base", "release", "state", "closed"));
    assertThat(asha.get(pulls)).isEmpty();
    assertThat(asha.get(pulls + "?state=closed&base=release&sort=updated")).hasSize(1);
    asha.patch(pull, Map.of("state", "open"));
    asha.put(
        fixture.formatIssuePath(number, "/labels"), Map.of("labels", List.of("bug", "area/login")));

    assertThat(
            listValues(
                asha.delete(fixture.formatIssuePath(number, "/labels/area%2Flogin")), "/name"))
        .containsExactly("bug");
    // The primary acknowledged the labels, and the replica is read next.
    fixture.cluster.awaitConvergence();
    assertThat(fixture.getReview(number, "").at("/votes/0/validity").asText())
        .isEqualTo("outdated");
    assertThat(listValues(fixture.getReview(number, "/events"), "/kind"))
        .containsExactly(
            "opened",
            "retargeted",
            "revision_added",
            "marked_ready",
            "closed",
            "reopened",
            "label_added",
            "label_added",
            "label_removed");
  }

  @Test
  void readerDiscussesButDecidesNothing() {
    int number = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    fixture
        .replica
        .api(fixture.asha)
        .put(
            fixture.project.apiPath("/collaborators/" + fixture.chen.login()),
            Map.of("permission", "pull"));
    RestClient reader = fixture.replica.api(fixture.chen);

    reader.post(fixture.formatIssuePath(number, "/comments"), Map.of("body", "Looks good"));
    fixture.approveReview(fixture.replica, fixture.chen, number);

    assertRefused(
        fixture.tryMerge(fixture.replica, number, Map.of()), 405, "0 of 1 required approvals");
    assertRefused(
        reader.send("PATCH", fixture.formatPullPath(number, ""), Map.of("state", "closed")),
        403,
        "permission");
    assertRefused(
        reader.send("POST", fixture.formatIssuePath(number, "/labels"), List.of("approved")),
        403,
        "permission");
    assertRefused(
        reader.send("PUT", fixture.formatReviewPath(number, "/auto-merge"), null),
        403,
        "permission");
    assertRefused(
        reader.send("POST", fixture.project.apiPath("/statuses/main"), Map.of("state", "success")),
        403,
        "permission");
  }

  @Test
  void pendingApprovalStaysBoundToTheRevisionThatWasRead() {
    int number = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    RestClient ben = fixture.replica.api(fixture.ben);
    JsonNode pending =
        ben.post(
            fixture.formatPullPath(number, "/reviews"),
            Map.of("comments", List.of(Map.of("path", "a.txt", "position", 1, "body", "Fine"))));
    fixture.git.commitFile("a.txt", "unread\n", "Second");
    fixture.push(fixture.replica, "HEAD");

    JsonNode submitted =
        ben.post(
            fixture.formatPullPath(number, "/reviews/" + pending.path("id") + "/events"),
            Map.of("event", "APPROVE"));

    assertThat(pending.path("state").asText()).isEqualTo("PENDING");
    assertThat(submitted.path("commit_id").asText())
        .isEqualTo(fixture.git.resolveRevision("HEAD~"));
    assertThat(listValues(fixture.getReview(number, "/threads"), "/outdated"))
        .containsExactly("true");
    assertRefused(
        fixture.tryMerge(fixture.replica, number, Map.of()), 405, "0 of 1 required approvals");
  }

  @Test
  void statusNeedsACommitAndAWebUrl() {
    RestClient ben = fixture.replica.api(fixture.ben);
    String statuses = fixture.project.apiPath("/statuses/");

    assertRefused(
        ben.send("POST", statuses + "1".repeat(40), Map.of("state", "success")), 404, "No commit");
    assertRefused(
        ben.send("POST", statuses + "main", Map.of("state", "green")), 422, "must be one of");
    assertRefused(
        ben.send(
            "POST", statuses + "main", Map.of("state", "success", "target_url", "javascript:0")),
        422,
        "target_url");
    assertThat(ben.get(statuses + "main")).isEmpty();
  }
}
