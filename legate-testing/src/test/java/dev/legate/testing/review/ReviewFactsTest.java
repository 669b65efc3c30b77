package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.INITIAL_TEXT;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a revision stores when it is created decides the later answers about it. */
class ReviewFactsTest {
  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  ReviewFactsTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
  }

  @Test
  void revisionsListTheirKindAndContributors() {
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");
    git.run("commit", "--amend", "--message", "Reword");
    pushAsBen();
    fixture.advanceMain("main.txt", "text\n");
    git.run("rebase", "main");
    pushAsBen();
    git.commitFile("ben.txt", "text\n", "Add ben.txt");
    pushAsBen();
    fixture.push(replica, "HEAD^:bangalore/work");
    fixture.push(replica, "HEAD");

    JsonNode revisions = fixture.getReview(number, "/revisions");

    assertThat(listValues(revisions, "/kind"))
        .containsExactly(
            "rework", "no_code_change", "trivial_rebase", "rework", "rework", "rework");
    String ben = fixture.ben.login();
    assertThat(listValues(revisions, "/contributors/0")).containsExactly("", "", "", ben, "", ben);
  }

  @Test
  void rebaseOntoAFormerTargetMakesAContributor() {
    fixture.push(replica, "main:refs/heads/bangalore/parent");
    git.run("switch", "--create", "bangalore/work");
    git.commitFile("a.txt", "a\n", "Add a");
    int number =
        fixture
            .push(replica, "-o", "review.create", "-o", "review.target=bangalore/parent", "HEAD")
            .getFirst();
    git.run("switch", "--create", "bangalore/parent", "main");
    git.commitFile("ben.txt", "text\n", "Add ben.txt");
    pushAsBen();
    git.run("rebase", "bangalore/parent", "bangalore/work");
    pushAsBen();

    api.patch(fixture.formatPullPath(number, ""), Map.of("base", "main"));

    assertThat(listValues(fixture.getReview(number, "/revisions"), "/contributors/0"))
        .containsExactly("", "", fixture.ben.login());
  }

  @Test
  void crissCrossMergeIsShownAndMergedAsGitMergesIt() {
    String leftText = replaceLine(INITIAL_TEXT, 5, "left");
    String bothText = replaceLine(leftText, 20, "right");
    git.run("switch", "--create", "bangalore/work");
    String leftId = git.commitFile("app.txt", leftText, "Left");
    git.run("switch", "main");
    String rightId = git.commitFile("app.txt", replaceLine(INITIAL_TEXT, 20, "right"), "Right");
    git.run("merge", "--no-edit", leftId);
    git.commitFile("app.txt", replaceLine(bothText, 12, "main"), "Edit in main");
    git.run("push", "origin", "main");
    git.run("switch", "bangalore/work");
    git.run("merge", "--no-edit", rightId);
    git.commitFile(
        "app.txt", bothText.replace("left", "LEFT").replace("right", "RIGHT"), "Edit both lines");
    int number = fixture.push(replica, "-o", "review.create", "HEAD").getFirst();
    String expectedTreeId = git.run("merge-tree", "--write-tree", "main", "HEAD").stdout();
    api.post(
        fixture.formatPullPath(number, "/comments"),
        Map.of("path", "app.txt", "side", "LEFT", "line", 20, "body", "Why?"));
    fixture.approveReview(replica, fixture.ben, number);

    fixture.tryMerge(replica, number, Map.of()).requireSuccess();

    assertThat(fixture.fetchAndRun("rev-parse", "origin/main^{tree}")).isEqualTo(expectedTreeId);
    assertThat(listValues(fixture.getReview(number, "/revisions").at("/0/base_shas"), ""))
        .containsExactlyInAnyOrder(leftId, rightId);
    assertThat(api.get(fixture.formatPullPath(number, "/files")).at("/0/patch").asText().lines())
        .filteredOn(line -> line.matches("[-+].*"))
        .containsExactly("-left", "+LEFT", "-right", "+RIGHT");
    assertThat(api.get(fixture.formatPullPath(number, "/comments")).at("/0/diff_hunk").asText())
        .endsWith("-right");
    String page = "/%s/pull/%d/files".formatted(fixture.project.fullName(), number);
    assertThat(WebSession.signIn(replica.url(), fixture.ben.token()).get(page).body())
        .contains("RIGHT", "Why?");
  }

  @Test
  void lostBaseBlocksUntilARevisionOmitsIt() {
    git.run("switch", "--create", "bangalore/work");
    String droppedId = git.commitFile("dropped.txt", "text\n", "Add a file");
    fixture.push(replica, "HEAD:refs/heads/bangalore/next");
    git.commitFile("a.txt", "a\n", "Add a");
    int number =
        fixture
            .push(replica, "-o", "review.create", "-o", "review.target=bangalore/next", "HEAD")
            .getFirst();
    fixture.advanceMain("main.txt", "text\n");
    fixture.push(replica, "main:bangalore/next");

    for (String name : List.of("b.txt", "c.txt")) {
      git.commitFile(name, "text\n", "Continue");
      fixture.push(replica, "HEAD");
      assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "no longer contains");
    }
    assertRefused(
        api.send("PUT", fixture.formatPullPath(number, "/update-branch"), Map.of()),
        422,
        "no longer contains");

    git.run("rebase", "--onto", "main", droppedId);
    fixture.push(replica, "HEAD");
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onePushThatRewordsAndMergesAReviewMarksItAsMerged(boolean squash) {
    git.run("switch", "--create", "topic");
    git.commitFile("a.txt", "a\n", "Add a");
    git.commitFile("b.txt", "b\n", "Add b");
    int number = fixture.push(fixture.primary, "-o", "review.create", "HEAD").getFirst();
    if (squash) {
      git.run("reset", "--soft", "HEAD^");
    }
    git.run("commit", "--amend", "--message", "Reword");

    fixture.push(fixture.primary, "--atomic", "HEAD:main", "HEAD:topic");

    fixture.cluster.awaitConvergence();
    fixture.awaitText(number, "state", "merged");
    assertThat(listValues(api.get(fixture.formatPullPath(number, "/files")), "/filename"))
        .containsExactly("a.txt", "b.txt");
  }

  @Test
  void suggestionAppliesOnceAfterAReplyHasReopenedItsThread() {
    int number =
        fixture.openReview(replica, "work", "app.txt", replaceLine(INITIAL_TEXT, 5, "same\nsame"));
    long commentId = fixture.commentOnLine(replica, number, 5, "```suggestion\nsame\nsame\n```");
    String path = fixture.formatReviewPath(number, "/suggestions");
    Map<String, ?> body = Map.of("comment_ids", List.of(commentId));
    api.post(path, body);
    api.post(
        fixture.formatPullPath(number, "/comments/%d/replies".formatted(commentId)),
        Map.of("body", "Done"));

    assertRefused(api.send("POST", path, body), 409, "already applied");
  }

  @Test
  void reopenedReviewFollowsTheRenamesOfItsBranches() {
    fixture.push(replica, "main:refs/heads/bangalore/next");
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");
    String path = fixture.formatPullPath(number, "");
    api.patch(path, Map.of("base", "bangalore/next"));
    fixture.approveReview(replica, fixture.ben, number);
    api.patch(path, Map.of("state", "closed"));
    for (String name : List.of("bangalore/work", "bangalore/next")) {
      api.post(
          fixture.project.apiPath("/branches/%s/rename".formatted(name)),
          Map.of("new_name", name + "2"));
      fixture.push(replica, "main:refs/heads/" + name);
    }

    JsonNode reopened = api.patch(path, Map.of("state", "open"));

    assertThat(reopened.at("/head/ref").asText()).isEqualTo("bangalore/work2");
    assertThat(reopened.at("/base/ref").asText()).isEqualTo("bangalore/next2");
    assertThat(fixture.getReview(number, "").findValuesAsText("validity"))
        .containsExactly("current");
  }

  private void pushAsBen() {
    git.run("push", "--force", replica.remoteUrl(fixture.ben, fixture.project), "HEAD");
  }
}
