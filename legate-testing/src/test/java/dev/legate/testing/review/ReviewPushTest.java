package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReviewPushTest {
  private final ReviewFixture fixture;
  private final StockGit git;

  ReviewPushTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    git = fixture.git;
  }

  @Test
  void pushOptionsOpenAReviewAndLaterPushesAddFetchableRevisions() {
    String first = git.commitFile("a.txt", "a\n", "First");
    int number =
        fixture
            .push(
                fixture.replica,
                "-o",
                "merge_request.create",
                "-o",
                "review.title=Anmeldung prüfen",
                "-o",
                "review.draft",
                "-o",
                "review.label=bug",
                "HEAD:refs/heads/login")
            .getFirst();
    String second = git.commitFile("a.txt", "b\n", "Second");

    assertThat(fixture.push(fixture.replica, "HEAD:login")).containsExactly(number);
    JsonNode review = fixture.getReview(number, "");
    assertThat(review.path("title").asText()).isEqualTo("Anmeldung prüfen");
    assertThat(review.path("draft").asBoolean()).isTrue();
    assertThat(listValues(review.path("labels"), "")).containsExactly("bug");
    git.run(
        "fetch",
        "origin",
        "refs/pull/%d/head:new".formatted(number),
        "refs/changes/%02d/%d/1:old".formatted(number % 100, number));
    assertThat(git.resolveRevision("old")).isEqualTo(first);
    assertThat(git.resolveRevision("new")).isEqualTo(second);
  }

  @Test
  void topicIdentifiesAReviewOfCommitsWithoutChangeId() {
    git.commitFile("a.txt", "a\n", "First");
    git.commitFile("b.txt", "b\n", "Second");
    List<Integer> numbers = fixture.push(fixture.replica, "HEAD:refs/for/main/fix/login");
    git.commitFile("c.txt", "c\n", "Third");

    assertThat(fixture.push(fixture.replica, "HEAD:refs/for/main%topic=fix/login"))
        .hasSize(1)
        .isEqualTo(numbers);
    assertThat(fixture.push(fixture.replica, "HEAD:refs/for/main/other"))
        .hasSize(1)
        .isNotEqualTo(numbers);
    assertThat(
            listValues(
                fixture
                    .replica
                    .api(fixture.ben)
                    .get(fixture.formatPullPath(numbers.getFirst(), "/commits")),
                "/commit/message"))
        .containsExactly("First", "Second", "Third");
  }

  @Test
  void stackCanBeUpdatedFromTheOtherSite() {
    git.commitFile("a.txt", "a\n", "First\n\nChange-Id: Ia");
    int parent = fixture.push(fixture.primary, "HEAD:refs/for/main").getFirst();
    fixture.cluster.awaitConvergence();

    git.run("commit", "--amend", "--message", "Forwarded\n\nChange-Id: Ia");
    assertThat(fixture.push(fixture.replica, "HEAD:refs/for/main")).containsExactly(parent);
    git.run("commit", "--amend", "--message", "Acquired\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Second\n\nChange-Id: Ib");
    int child = fixture.push(fixture.replica, "HEAD:refs/for/main").getLast();

    assertThat(listValues(fixture.getReview(child, "/stack"), "/title"))
        .containsExactly("Acquired", "Second");
    assertThat(fixture.getReview(parent, "/revisions")).hasSize(3);
    assertThat(listValues(fixture.getReview(child, "/revisions/1/files"), "/filename"))
        .containsExactly("b.txt");
  }

  @Test
  void invalidUploadsNameTheCauseAndLeaveNothing() {
    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/for/main").stderr())
        .contains("no new commits");
    git.commitFile("a.txt", "a\n", "First");
    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/for/mian").stderr())
        .contains("mian does not exist");
    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/for/main%r=nobody").stderr())
        .contains("nobody is not a user");
    assertThat(
            fixture
                .tryPush(
                    fixture.replica,
                    "-o",
                    "review.create",
                    "-o",
                    "review.target=x",
                    "HEAD:refs/heads/y")
                .stderr())
        .contains("x does not exist");
    git.commitFile("b.txt", "b\n", "Second\n\nChange-Id: Ib");
    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/for/main").stderr())
        .contains("has no Change-Id");

    assertThat(fixture.replica.api(fixture.asha).get(fixture.project.apiPath("/pulls?state=all")))
        .isEmpty();
    assertThat(git.listRemoteRefs("origin")).containsOnlyKeys("HEAD", "refs/heads/main");
  }

  @Test
  void gitReviewInstallsTheHookUploadsListsAndDownloads() {
    git.run("config", "gitreview.remote", "origin");
    git.commitFile(
        ".gitreview",
        "[gerrit]\nhost=127.0.0.1\nproject=%s.git\ndefaultbranch=main\n"
            .formatted(fixture.project.fullName()),
        "Configure");
    git.run("push", "origin", "main");
    git.run("review", "--setup");
    git.run("switch", "--create", "login");
    git.commitFile("a.txt", "a\n", "Fix login");
    int number =
        PushReport.parseReviewNumbers(
                git.run("review", "--reviewers", fixture.ben.login()).output())
            .getFirst();
    git.run("commit", "--amend", "--no-edit", "--date=2030-01-01T00:00:00Z");
    String amended = git.resolveRevision("HEAD");

    assertThat(PushReport.parseReviewNumbers(git.run("review").output())).containsExactly(number);
    JsonNode review = fixture.getReview(number, "");
    assertThat(review.path("revision").asInt()).isEqualTo(2);
    assertThat(review.path("change_id").asText()).matches("I[0-9a-f]{40}");
    assertThat(listValues(review.path("reviewers"), "")).containsExactly(fixture.ben.login());
    assertThat(git.run("review", "--list").stdout()).contains("Fix login");
    git.run("switch", "main");
    git.run("review", "--download", Integer.toString(number));
    assertThat(git.resolveRevision("HEAD")).isEqualTo(amended);
  }

  @Test
  void gitReviewListsAndDownloadsWithoutItsConfigurationFile() {
    git.run("config", "gitreview.remote", "origin");
    git.run("config", "gitreview.branch", "main");
    git.run("review", "--setup");
    String commitId = git.commitFile("a.txt", "a\n", "Fix login");
    int number = PushReport.parseReviewNumbers(git.run("review").output()).getFirst();
    git.run("reset", "--hard", "HEAD~");

    assertThat(git.run("review", "--list").stdout()).contains("Fix login");
    git.run("review", "--download", fixture.getReview(number, "").path("change_id").asText());
    assertThat(git.resolveRevision("HEAD")).isEqualTo(commitId);
  }

  @Test
  void invalidReviewOptionRefusesEveryRefOfThePush() {
    fixture.push(fixture.replica, "main:bangalore/old");
    fixture.git.commitFile("a.txt", "a\n", "Change\n\nChange-Id: I1");
    var expectedRefs = fixture.git.listRemoteRefs("origin");

    for (String arguments :
        List.of(
            "-o review.creat main:bangalore/new :bangalore/old",
            "-o review.creat :bangalore/old",
            "-o private HEAD:refs/for/main main:bangalore/new",
            "HEAD:refs/for/main%private main:bangalore/new",
            "HEAD:refs/for/absent%private main:bangalore/new")) {
      assertThat(fixture.tryPush(fixture.replica, arguments.split(" ")).stderr())
          .contains("rejected");
      assertThat(fixture.git.listRemoteRefs("origin"))
          .as("refs after %s", arguments)
          .isEqualTo(expectedRefs);
    }
  }
}
