package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A protection rule that is accepted is enforced, and the default branch always gets one. */
class ProtectionTest {
  private ReviewFixture fixture;
  private TestSite replica;
  private RestClient api;

  @BeforeEach
  void createProject(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    api = replica.api(fixture.asha);
  }

  @Test
  void patternsProtectWhatTheSettingsPageLists() {
    List<String> refs =
        List.of("refs/heads/qa/a", "refs/heads/release-1.x", "refs/heads/v2.x", "refs/tags/v1");
    refs.forEach(ref -> fixture.push(replica, "HEAD:" + ref));
    for (String pattern : List.of("qa/**/*", "release-[0-9]*", "refs/heads/v?.x", "refs/tags/v*")) {
      putRule(pattern).requireSuccess();
    }
    fixture.git.commitFile("a.txt", "a\n", "Add a");

    for (String ref : refs) {
      assertThat(pushAsWriter(fixture.project, "HEAD:" + ref).stderr()).contains("is protected");
      assertThat(fixture.tryPush(replica, ":" + ref).stderr()).contains("cannot be deleted");
    }
    assertThat(fixture.tryPush(replica, "HEAD:refs/tags/v1").stderr())
        .contains("cannot be force-pushed");
    assertThat(pushAsWriter(fixture.project, "HEAD:refs/tags/v2").stderr())
        .contains("is protected");
    pushAsWriter(fixture.project, "HEAD:refs/tags/nightly").requireSuccess();
    WebSession browser = WebSession.signIn(replica.url(), fixture.asha.token());
    assertThat(browser.get("/" + fixture.project.fullName() + "/settings/protection").body())
        .contains("Matches release-1.x.", "Matches refs/tags/v1.");
  }

  @Test
  void ruleCanBeReadAtThePathThatStoredIt() {
    for (String pattern : List.of("release-[0-9]*", "refs/tags/v*", "refs/heads/v?.x")) {
      putRule(pattern).requireSuccess();
      String path = "/branches/" + RestClient.encode(pattern) + "/protection";

      assertThat(api.get(fixture.project.apiPath(path)).path("enabled").asBoolean()).isTrue();
    }
  }

  @Test
  void settingsFormNamesTheReporterOfARequiredStatus() {
    WebSession browser = WebSession.signIn(replica.url(), fixture.asha.token());
    String path = "/" + fixture.project.fullName() + "/settings/protection";
    String valid = "ci @" + fixture.ben.login();

    assertThat(List.of("ci @nobody", "lint @" + fixture.ben.login(), "ci", valid))
        .map(reporter ->
            browser
                .post(
                    path,
                    Map.of(
                        "_csrf",
                        browser.readCsrfToken(path),
                        "pattern",
                        "stable",
                        "required_statuses",
                        "ci",
                        "status_reporters",
                        reporter))
                .statusCode())
        .containsExactly(422, 422, 422, 303);
    assertThat(browser.get(path).body()).contains(valid);
  }

  @Test
  void refusesPatternsThatWouldProtectNothing() {
    for (String pattern :
        List.of(
            "main, develop",
            "main,develop",
            "{main,develop}",
            "main|develop",
            "^main$",
            "!main",
            "release/.*",
            "v[0-9",
            "v[]",
            "v[0-9]+",
            "v[[:digit:]]",
            "refs/notes/*",
            "refs/tags",
            "a..b")) {
      assertRefused(putRule(pattern), 422, "the pattern");
    }
  }

  @Test
  void firstPushOfAnotherBranchSelectsAndProtectsTheDefault(@TempDir Path cloneDirectory) {
    TestProject project = fixture.cluster.createProject(fixture.asha, fixture.ben);
    for (String prefix : List.of("bangalore", fixture.ben.login())) {
      pushAsWriter(project, "HEAD:refs/heads/" + prefix + "/work").requireSuccess();
    }

    assertThat(pushAsWriter(project, "HEAD:refs/heads/stable").requireSuccess().stderr())
        .contains("stable is now the default branch");
    pushAsWriter(project, "HEAD:refs/heads/master").requireSuccess();

    StockGit clone = StockGit.clone(cloneDirectory, replica.remoteUrl(fixture.ben, project));
    assertThat(clone.run("branch", "--show-current").stdout()).isEqualTo("stable\n");
    assertThat(clone.directory().resolve("app.txt")).exists();
    assertThat(pushAsWriter(project, ":stable").stderr()).contains("cannot be deleted");
  }

  @Test
  void defaultBranchMustExistAndBecomesProtected() {
    String path = fixture.project.apiPath("");
    assertRefused(api.send("PATCH", path, Map.of("default_branch", "next")), 422, "does not exist");
    pushAsWriter(fixture.project, "HEAD:refs/heads/next").requireSuccess();
    assertRefused(
        api.send("PATCH", path, Map.of("default_branch", "next", "name", "not valid")),
        422,
        "name");
    assertThat(api.get(path + "/branches/next").path("protected").asBoolean()).isFalse();

    api.send("PATCH", path, Map.of("default_branch", "next")).requireSuccess();

    assertThat(pushAsWriter(fixture.project, ":next").stderr()).contains("cannot be deleted");
  }

  private RestResponse putRule(String pattern) {
    return api.send(
        "PUT",
        fixture.project.apiPath("/branches/" + RestClient.encode(pattern) + "/protection"),
        Map.of());
  }

  private ProcessResult pushAsWriter(TestProject project, String refspec) {
    return fixture.git.tryRun("push", "--force", replica.remoteUrl(fixture.ben, project), refspec);
  }
}
