package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.INITIAL_TEXT;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merge brings what the pages and the API showed, under the conditions that they showed. */
class ShownChangeTest {
  private static final String TARGET = "refs/heads/next";
  private static final String VIEWED_MARK = "data-viewed-url=\"[^\"]*\" checked";

  private ReviewFixture fixture;
  private TestSite replica;
  private StockGit git;
  private RestClient api;
  private WebSession browser;

  @BeforeEach
  void createProject(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
    browser = WebSession.signIn(replica.url(), fixture.ben.token());
  }

  @Test
  void viewedMarkFollowsARenameByTheTarget() {
    int number =
        fixture.openReview(replica, "work", "app.txt", replaceLine(INITIAL_TEXT, 5, "ours"));
    submitForm(number, "/viewed", Map.of("path", "app.txt", "viewed", "true"));
    git.run("switch", "main");
    git.run("mv", "app.txt", "renamed.txt");
    git.run("commit", "--message", "Rename app.txt");
    git.run("push", "origin", "main");
    git.run("rebase", "main", "bangalore/work");
    fixture.push(replica, "HEAD");

    assertThat(readPage(number, "/files")).containsPattern(VIEWED_MARK);

    submitForm(number, "/viewed", Map.of("path", "renamed.txt", "viewed", "false"));
    assertThat(readPage(number, "/files")).doesNotContainPattern(VIEWED_MARK);
  }

  @Test
  void viewedMarkOutlastsARebaseUnlessItRevertsTheTarget() {
    String ours = replaceLine(INITIAL_TEXT, 5, "ours");
    int number = fixture.openReview(replica, "work", "app.txt", ours);
    assertThat(submitForm(number, "/viewed", Map.of("path", "app.txt", "viewed", "true")))
        .isEqualTo(204);
    String fixed = replaceLine(INITIAL_TEXT, 25, "fix");
    fixture.advanceMain("app.txt", fixed);
    git.run("rebase", "main");
    fixture.push(replica, "HEAD");
    assertThat(readPage(number, "/files")).containsPattern(VIEWED_MARK);

    fixture.advanceMain("app.txt", replaceLine(fixed, 5, "theirs"));
    git.run("reset", "--hard", "main");
    git.commitFile("app.txt", ours, "Keep our file");
    fixture.push(replica, "HEAD");

    assertThat(readPage(number, "/files")).doesNotContainPattern(VIEWED_MARK);
    assertThat(readPage(number, "/files?from=1&to=3")).contains("compared with the base");
    assertThat(fixture.getReview(number, "/revisions/3/files?since=1").at("/0/patch").asText())
        .contains("-theirs", "-fix");
    submitForm(
        number,
        "/threads",
        Map.of(
            "from",
            "1",
            "to",
            "3",
            "path",
            "app.txt",
            "side",
            "old",
            "line",
            "25",
            "body",
            "Keep this"));
    assertThat(api.get(fixture.formatPullPath(number, "/comments")).at("/0/diff_hunk").asText())
        .endsWith("-fix");
    assertThat(readPage(number, "/files?from=1&to=3")).contains("Keep this");
  }

  @Test
  void commitDroppedFromTheTargetIsShownAndNotMergedBack() {
    git.run("switch", "--create", "bangalore/work");
    git.commitFile("dropped.txt", "dropped\n", "A");
    fixture.push(replica, "HEAD:" + TARGET);
    int number = commitAndOpenReview();

    fixture.push(replica, "main:" + TARGET);

    assertThat(listFiles(number)).containsExactly("b.txt", "dropped.txt");
    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "next no longer contains");
    git.run("rebase", "--onto", "main", "HEAD^");
    fixture.push(replica, "HEAD");
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
    assertThat(listFiles(number)).containsExactly("b.txt");
  }

  @Test
  void commitThatTheTargetGainedLeavesTheDiffAndTheApproval() {
    fixture.push(replica, "main:" + TARGET);
    git.run("switch", "--create", "bangalore/work");
    String gained = git.commitFile("app.txt", "header\n" + INITIAL_TEXT, "A");
    int number = commitAndOpenReview();
    api.post(
        fixture.formatPullPath(number, "/comments"),
        Map.of("path", "app.txt", "side", "LEFT", "line", 2, "body", "On line 2"));

    fixture.push(replica, gained + ":" + TARGET);

    assertThat(listFiles(number)).containsExactly("b.txt");
    assertThat(api.get(fixture.formatPullPath(number, "/commits"))).hasSize(1);
    assertThat(listValues(fixture.getReview(number, "/threads"), "/line")).containsExactly("3");
    fixture.approveReview(replica, fixture.ben, number);
    fixture.push(replica, "main:" + TARGET);
    assertThat(fixture.getReview(number, "").at("/votes/0/validity").asText())
        .isEqualTo("outdated");
    fixture.push(replica, gained + ":" + TARGET);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
    assertThat(listFiles(number)).containsExactly("b.txt");
  }

  @Test
  void reopenedReviewFollowsItsRestoredBranch() {
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");
    String path = fixture.formatPullPath(number, "");
    fixture.push(replica, ":bangalore/work");
    assertRefused(api.send("PATCH", path, Map.of("state", "open")), 422, "push it again");

    fixture.push(replica, "HEAD");
    api.send("PATCH", path, Map.of("state", "open")).requireSuccess();
    git.commitFile("b.txt", "b\n", "Add b");
    assertThat(fixture.push(replica, "HEAD")).containsExactly(number);
    fixture.approveReview(replica, fixture.ben, number);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();

    assertThat(fixture.fetchAndRun("ls-tree", "origin/main")).contains("a.txt", "b.txt");
  }

  @Test
  void mergeFormIsRefusedAfterARetarget() {
    fixture.push(replica, "main:" + TARGET);
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");
    assertThat(readPage(number, "")).contains("name=\"expected_revision\" value=\"1\"");

    api.send("PATCH", fixture.formatPullPath(number, ""), Map.of("base", "next")).requireSuccess();

    assertThat(
            submitForm(number, "/merge", Map.of("merge_method", "merge", "expected_revision", "1")))
        .isEqualTo(409);
  }

  @Test
  void stackMergeStartsOnlyIfEveryReviewCanMerge() {
    for (String name : List.of("a", "b", "c")) {
      git.commitFile(name + ".txt", "ours\n", name + "\n\nChange-Id: I" + name);
    }
    List<Integer> numbers = fixture.push(replica, "HEAD:refs/for/main");
    int top = numbers.getLast();
    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    assertThat(readPage(top, "")).contains("Merge 3 reviews in order");
    assertThat(
            submitForm(
                top,
                "/merge-stack",
                Map.of("merge_method", "merge", "expected_stack", numbers.get(1) + "/1")))
        .isEqualTo(409);

    replica
        .api(fixture.chen)
        .post(
            fixture.formatPullPath(numbers.get(1), "/reviews"),
            Map.of("event", "REQUEST_CHANGES", "body", "No"));
    assertStackBlocked(numbers, "requested changes");

    fixture.approveReview(replica, fixture.chen, numbers.get(1));
    git.run("reset", "--hard", "origin/main");
    git.commitFile("b.txt", "theirs\n", "Conflict");
    fixture.push(replica, "main");
    assertStackBlocked(numbers, "b.txt");
  }

  @Test
  void onlyOtherAccountsOrNamedReportersOverrideAFailingStatus() {
    TestUser ci = fixture.chen;
    fixture.protectMain(Map.of("required_status_checks", Map.of("contexts", List.of("ci"))));
    git.run("switch", "--create", "bangalore/work");
    git.commitFile("a.txt", "a\n", "Add a");
    git.run("push", replica.remoteUrl(fixture.ben, fixture.project), "HEAD");
    int number =
        api.post(
                fixture.project.apiPath("/pulls"),
                Map.of("head", "bangalore/work", "base", "main", "title", "Add a"))
            .path("number")
            .asInt();
    reportStatus(ci, "failure");
    reportStatus(fixture.asha, "success");
    reportStatus(fixture.ben, "success");
    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "failure from " + ci.login());

    fixture.protectMain(
        Map.of(
            "required_status_checks",
            Map.of(
                "checks",
                List.of(Map.of("context", "ci", "reporters", List.of(fixture.ben.login()))))));

    assertThat(api.get(fixture.project.legateApiPath("/protection-rules")).get(0).toString())
        .contains("\"reporters\":[\"" + fixture.ben.login(), "\"matches\":[\"main\"]");
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  private void reportStatus(TestUser user, String state) {
    replica
        .api(user)
        .post(
            fixture.project.apiPath("/statuses/" + git.resolveRevision("HEAD")),
            Map.of("context", "ci", "state", state));
  }

  private void assertStackBlocked(List<Integer> numbers, String expectedReason) {
    int top = numbers.getLast();
    assertThat(readPage(top, ""))
        .contains("would stop at #" + numbers.get(1))
        .doesNotContain("reviews in order");
    assertRefused(
        api.send("POST", fixture.formatReviewPath(top, "/stack/merge"), Map.of()),
        405,
        expectedReason);
    assertThat(api.get(fixture.project.apiPath("/pulls"))).hasSameSizeAs(numbers);
  }

  private int commitAndOpenReview() {
    git.commitFile("b.txt", "b\n", "B");
    return fixture
        .push(replica, "-o", "review.create", "-o", "review.target=next", "HEAD")
        .getFirst();
  }

  private List<String> listFiles(int number) {
    return listValues(api.get(fixture.formatPullPath(number, "/files")), "/filename");
  }

  private String readPage(int number, String suffix) {
    return browser.get(formatPagePath(number) + suffix).body();
  }

  private int submitForm(int number, String suffix, Map<String, String> fields) {
    Map<String, String> form = new HashMap<>(fields);
    form.put("_csrf", browser.readCsrfToken(formatPagePath(number)));
    return browser.post(formatPagePath(number) + suffix, form).statusCode();
  }

  private String formatPagePath(int number) {
    return "/" + fixture.project.fullName() + "/pull/" + number;
  }
}
