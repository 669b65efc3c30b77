package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.INITIAL_TEXT;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReviewReplayTest {
  private static final String EDITED_TEXT = replaceLine(INITIAL_TEXT, 2, "edited");

  private ReviewFixture fixture;
  private RestClient api;
  private int number;

  @BeforeEach
  void openReviewOfTwoCommits(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    api = fixture.replica.api(fixture.chen);
    fixture.push(fixture.replica, "main:refs/heads/bangalore/stable");
    number = fixture.openReview(fixture.replica, "edit", "app.txt", EDITED_TEXT);
    fixture.git.commitFile("new.txt", "new", "Add a file");
    fixture.push(fixture.replica, "HEAD");
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "squash", "rebase"})
  void revertsOnlyTheReviewDuringCut(String method) {
    String path = fixture.formatReviewPath(number, "/revert");
    assertRefused(api.send("POST", path, Map.of()), 422, "is not merged");
    fixture.advanceMain("other.txt", "other");
    fixture.approveReview(fixture.replica, fixture.ben, number);
    fixture.tryMerge(fixture.replica, number, Map.of("merge_method", method)).requireSuccess();
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();

    Map<String, String> headers = Map.of("Idempotency-Key", "once");
    JsonNode revert = api.send("POST", path, Map.of(), headers).requireSuccess().json();

    assertThat(api.send("POST", path, Map.of(), headers).json().path("number"))
        .isEqualTo(revert.path("number"));
    assertThat(revert.path("title").asText()).isEqualTo("Revert \"Change edit\"");
    assertThat(revert.at("/base/ref").asText()).isEqualTo("main");
    assertThat(readHead(revert, "ls-tree", "--name-only", "FETCH_HEAD").lines())
        .containsExactly("app.txt", "other.txt");
    assertThat(readHead(revert, "show", "FETCH_HEAD:app.txt")).isEqualTo(INITIAL_TEXT);
  }

  @Test
  void revertKeepsTheEditThatTheTargetAlreadyHad() {
    fixture.advanceMain("app.txt", EDITED_TEXT);
    fixture.approveReview(fixture.replica, fixture.ben, number);
    fixture.tryMerge(fixture.replica, number, Map.of("merge_method", "squash")).requireSuccess();

    JsonNode revert = api.post(fixture.formatReviewPath(number, "/revert"), Map.of());

    assertThat(readHead(revert, "diff", "--name-only", "main", "FETCH_HEAD")).isEmpty();
  }

  @Test
  void cherryPicksOntoAnotherBranchUnlessItConflicts() {
    String path = fixture.formatReviewPath(number, "/cherry-pick");
    Map<String, String> body = Map.of("base", "bangalore/stable");
    fixture.git.run("switch", "--create", "bangalore/stable", "main");
    fixture.git.commitFile("app.txt", replaceLine(INITIAL_TEXT, 9, "stable"), "Stabilize");
    fixture.push(fixture.replica, "HEAD");
    assertRefused(api.send("POST", path, body), 422, "is not merged");
    fixture.approveReview(fixture.replica, fixture.ben, number);
    fixture.tryMerge(fixture.replica, number, Map.of()).requireSuccess();

    JsonNode pick = api.post(path, body);

    assertThat(readHead(pick, "show", "FETCH_HEAD:app.txt"))
        .isEqualTo(replaceLine(EDITED_TEXT, 9, "stable"));
    assertThat(readHead(pick, "diff", "--name-only", "HEAD", "FETCH_HEAD").lines())
        .containsExactly("app.txt", "new.txt");

    fixture.git.commitFile("app.txt", replaceLine(INITIAL_TEXT, 2, "other"), "Conflict");
    fixture.push(fixture.replica, "HEAD");
    fixture.cluster.awaitConvergence();
    assertRefused(api.send("POST", path, body), 409, "in app.txt");
    assertRefused(api.send("POST", path, Map.of("base", "absent")), 422, "does not exist");
    assertThat(fixture.git.listRemoteRefs("origin").keySet())
        .filteredOn(ref -> ref.contains("cherry-pick"))
        .hasSize(1);
  }

  private String readHead(JsonNode review, String... arguments) {
    fixture.git.run("fetch", "origin", "refs/pull/" + review.path("number") + "/head");
    return fixture.git.run(arguments).stdout();
  }
}
