package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.INITIAL_TEXT;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommentTest {
  private static final String REVIEWED_TEXT = replaceLine(INITIAL_TEXT, 10, "changed");

  private final ReviewFixture fixture;
  private final RestClient asha;
  private final RestClient ben;
  private final int number;

  CommentTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    asha = fixture.replica.api(fixture.asha);
    ben = fixture.replica.api(fixture.ben);
    number = fixture.openReview(fixture.replica, "login", "app.txt", REVIEWED_TEXT);
  }

  @Test
  void threadsFollowEditsAndRenamesUntilTheirLinesChange() {
    fixture.commentOnLine(fixture.replica, number, 10, "Moves");
    ben.post(
        fixture.formatPullPath(number, "/comments"),
        Map.of("path", "app.txt", "start_line", 19, "line", 21, "body", "Outdated"));
    fixture.git.run("mv", "app.txt", "moved.txt");
    fixture.git.commitFile(
        "moved.txt", "header\n" + replaceLine(REVIEWED_TEXT, 20, "edited"), "Move");
    fixture.push(fixture.replica, "HEAD");

    JsonNode threads = fixture.getReview(number, "/threads");
    assertThat(listValues(threads, "/path")).containsOnly("moved.txt");
    assertThat(listValues(threads, "/line")).containsExactly("11", "22");
    assertThat(listValues(threads, "/outdated")).containsExactly("false", "true");
    JsonNode comment = ben.get(fixture.formatPullPath(number, "/comments")).get(0);
    assertThat(comment.path("original_line").asInt()).isEqualTo(10);
    assertThat(comment.path("diff_hunk").asText())
        .startsWith("@@ -7,7 +7,7 @@")
        .endsWith("-line 10\n+changed");
  }

  @Test
  void positionsAreCheckedAgainstTheRevision() {
    String path = fixture.formatPullPath(number, "/comments");

    JsonNode byPosition = ben.post(path, Map.of("path", "app.txt", "position", 4, "body", "x"));
    assertThat(byPosition.path("side").asText()).isEqualTo("LEFT");
    assertThat(byPosition.path("line").asInt()).isEqualTo(10);
    assertRefused(
        ben.send("POST", path, Map.of("path", "app.txt", "line", 31, "body", "x")),
        422,
        "has 30 lines");
    assertRefused(
        ben.send("POST", path, Map.of("path", "app.txt", "start_line", 5, "line", 4, "body", "x")),
        422,
        "not a range");
    assertRefused(
        ben.send("POST", path, Map.of("path", "/", "line", 1, "body", "x")), 422, "has no file");
    assertRefused(
        ben.send("POST", path, Map.of("path", "app.txt", "line", 1, "body", " ")), 422, "blank");
    assertRefused(
        ben.send("POST", path, Map.of("path", "app.txt", "line", 1, "body", "x".repeat(65_537))),
        422,
        "65536");
  }

  @Test
  void draftsArePrivateUntilPublishedTogether() {
    String draft = fixture.formatReviewPath(number, "/draft");
    ben.post(draft + "/comments", Map.of("path", "app.txt", "line", 1, "body", "First"));
    JsonNode second = ben.post(draft + "/comments", Map.of("path", "app.txt", "body", "Typo"));
    ben.patch(
        draft + "/comments/" + second.path("id"), Map.of("body", "Ask @" + fixture.chen.login()));
    assertThat(asha.get(draft).path("comments")).isEmpty();
    assertThat(fixture.getReview(number, "/threads")).isEmpty();

    JsonNode summary = ben.post(draft + "/publish", Map.of("event", "REQUEST_CHANGES"));

    assertThat(
            listValues(
                asha.get(
                    fixture.formatPullPath(number, "/reviews/" + summary.path("id") + "/comments")),
                "/body"))
        .containsExactly("First", "Ask @" + fixture.chen.login());
    assertThat(ben.get(draft).path("comments")).isEmpty();
    assertThat(listValues(fixture.getReview(number, "").path("attention"), "/user"))
        .containsExactlyInAnyOrder(fixture.asha.login(), fixture.chen.login());
  }

  @Test
  void threadOutlivesItsFirstComment() {
    long rootId = fixture.commentOnLine(fixture.replica, number, 10, "Why?");
    JsonNode reply =
        asha.post(
            fixture.formatPullPath(number, "/comments/" + rootId + "/replies"),
            Map.of("body", "Because"));
    String replyPath = fixture.project.apiPath("/pulls/comments/" + reply.path("id"));

    assertRefused(ben.send("PATCH", replyPath, Map.of("body", "Forged")), 403, "author");
    asha.patch(replyPath, Map.of("body", "Edited"));
    ben.delete(fixture.project.apiPath("/pulls/comments/" + rootId));
    ben.put(fixture.formatReviewPath(number, "/threads/" + rootId + "/resolution"), null);

    JsonNode thread = fixture.getReview(number, "/threads").get(0);
    assertThat(listValues(thread.path("comments"), "/body")).containsExactly("Edited");
    assertThat(thread.path("resolved").asBoolean()).isTrue();
  }

  @Test
  void idempotencyKeyPublishesOnce() {
    String path = fixture.formatIssuePath(number, "/comments");
    for (TestNode node : fixture.replica.nodes()) {
      node.api(fixture.ben)
          .send("POST", path, Map.of("body", "Once"), Map.of("Idempotency-Key", "key"))
          .requireSuccess();
    }

    assertThat(listValues(asha.get(path), "/body")).containsExactly("Once");
  }

  @Test
  void suggestionThatKeepsItsLineAppliesOnce() {
    String path = fixture.formatReviewPath(number, "/suggestions");
    for (String lines : List.of("changed\nafter", "before\nchanged")) {
      long id =
          fixture.commentOnLine(fixture.replica, number, 10, "```suggestion\n" + lines + "\n```");
      asha.post(path, Map.of("comment_ids", List.of(id)));

      assertRefused(ben.send("POST", path, Map.of("comment_ids", List.of(id))), 409, "already");
    }

    fixture.git.run("pull", "--ff-only", "origin", "bangalore/login");
    assertThat(fixture.git.directory().resolve("app.txt"))
        .content(UTF_8)
        .isEqualTo(replaceLine(INITIAL_TEXT, 10, "before\nchanged\nafter"));
  }

  @Test
  void suggestionsAroundEqualLinesApplyExactlyOnce() {
    fixture.git.commitFile("app.txt", "a\nb\nb\nc\n\nd\n", "Repeat lines");
    fixture.push(fixture.replica, "HEAD");
    String path = fixture.formatReviewPath(number, "/suggestions");
    long deletion = fixture.commentOnLine(fixture.replica, number, 2, "```suggestion\n```");
    long insertion = fixture.commentOnLine(fixture.replica, number, 4, "```suggestion\nc\n\n```");
    asha.post(path, Map.of("comment_ids", List.of(deletion)));

    assertThat(ben.send("POST", path, Map.of("comment_ids", List.of(deletion))).status())
        .isEqualTo(409);
    asha.post(path, Map.of("comment_ids", List.of(insertion)));

    fixture.git.run("pull", "--ff-only", "origin", "bangalore/login");
    assertThat(fixture.git.directory().resolve("app.txt"))
        .content(UTF_8)
        .isEqualTo("a\nb\nc\n\n\nd\n");
  }

  @Test
  void suggestionsBecomeOneCommitEvenFromTheOtherSite() {
    long first =
        fixture.commentOnLine(fixture.replica, number, 2, "```suggestion\r\nzwei\r\n二\r\n```");
    long second = fixture.commentOnLine(fixture.replica, number, 10, "```suggestion\n```");
    String path = fixture.formatReviewPath(number, "/suggestions");
    fixture.cluster.awaitConvergence();

    fixture.primary.api(fixture.asha).post(path, Map.of("comment_ids", List.of(first, second)));

    fixture.git.run("pull", "--ff-only", "origin", "bangalore/login");
    assertThat(fixture.git.directory().resolve("app.txt"))
        .content(UTF_8)
        .isEqualTo(replaceLine(REVIEWED_TEXT, 2, "zwei\n二").replace("changed\n", ""));
    assertThat(fixture.git.run("log", "-1").stdout())
        .contains("Co-authored-by: " + fixture.ben.login());
    assertThat(listValues(fixture.getReview(number, "/threads"), "/resolved"))
        .containsExactly("true", "true");
    assertRefused(asha.send("POST", path, Map.of("comment_ids", List.of(first))), 409, "outdated");
  }
}
