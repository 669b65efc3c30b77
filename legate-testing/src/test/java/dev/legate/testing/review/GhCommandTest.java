package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.HttpsProxy;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the unmodified GitHub CLI against the replica. */
class GhCommandTest {
  private ReviewFixture fixture;
  private HttpsProxy proxy;
  private Path workingDirectory;

  @TempDir Path directory;

  @BeforeEach
  void signInAndClone() throws IOException {
    fixture = new ReviewFixture(directory.resolve("first"));
    proxy = new HttpsProxy(fixture.replica, directory);
    workingDirectory = directory;
    for (TestUser user : List.of(fixture.asha, fixture.ben)) {
      Files.createDirectory(directory.resolve(user.login()));
      runScript(
          user, "echo %s | gh auth login --hostname $GH_HOST --with-token".formatted(user.token()));
      runScript(
          user,
          "gh auth setup-git; git config --global user.name A; git config --global user.email a@example.com");
    }
    runScript(fixture.asha, "gh repo clone %s work".formatted(fixture.project.fullName()));
    workingDirectory = directory.resolve("work");
  }

  @AfterEach
  void stopProxy() throws IOException {
    proxy.close();
  }

  @Test
  void opensAndReviewsDuringCutAndMergesAfterIt() {
    TestUser asha = fixture.asha;
    TestUser ben = fixture.ben;
    fixture.cluster.cutLinkAndAwaitDetection();
    runScript(
        asha,
        """
        git switch --create readme
        echo Hello > README.md; git add .; git commit --message 'Add a readme'
        git push --set-upstream origin HEAD
        """);

    assertThat(runScript(asha, "gh pr create --fill --draft --reviewer " + ben.login()))
        .contains("/pull/");
    assertThat(runScript(asha, "gh pr list --draft")).contains("Add a readme");
    runScript(asha, "gh pr ready");
    assertThat(runScript(ben, "gh pr list")).contains("Add a readme", "bangalore/readme", "OPEN");
    assertThat(runScript(ben, "gh pr status"))
        .containsSubsequence("Requesting a code review", "Add a readme");
    // Only its creator knows the branch under its provisional name.
    runScript(ben, "gh pr checkout bangalore/readme");
    assertThat(runScript(ben, "gh pr diff")).contains("+Hello");
    runScript(
        ben,
        "gh api repos/{owner}/{repo}/statuses/$(git rev-parse HEAD) -f state=success -f context=ci");
    assertThat(runScript(ben, "gh pr checks")).contains("ci\tpass");
    runScript(ben, "gh pr comment --body Thanks; gh pr review --approve");
    runScript(asha, "git switch readme");
    assertThat(runScript(asha, "gh pr view"))
        .contains(ben.login() + " (Approved)", "additions:\t1");
    assertThat(runScript(asha, "gh pr view --comments")).contains("Thanks");

    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    runScript(asha, "gh pr merge --squash --delete-branch");

    assertThat(runScript(asha, "gh pr list --state merged --json mergedBy --jq .[].mergedBy.login"))
        .contains(asha.login());
    assertThat(runScript(asha, "gh repo view")).contains(fixture.project.fullName(), "Hello");
    assertThat(fixture.git.listRemoteRefs("origin"))
        .doesNotContainKeys("refs/heads/readme", "refs/heads/bangalore/readme");
  }

  @Test
  void checksOutEditsAndAutoMergesReviewWithoutBranch() {
    String headId = fixture.git.commitFile("a.txt", "a", "Add a");
    int number = fixture.push(fixture.replica, "HEAD:refs/for/main%label=bug").getFirst();

    assertThat(runScript(fixture.asha, "gh pr checkout %d; git rev-parse HEAD".formatted(number)))
        .contains(headId);
    runScript(
        fixture.asha,
        "gh pr close %1$d; gh pr reopen %1$d; gh pr edit --title Renamed --remove-label bug"
            .formatted(number));
    // Without a value, --json lists all fields.
    assertThat(
            runScript(
                fixture.asha,
                "gh pr view --json $(gh pr view --json 2>&1 | tail -n +2 | xargs | tr ' ' ,)"))
        .contains(
            "\"title\":\"Renamed\"", "\"labels\":[]", "\"reviewDecision\":\"REVIEW_REQUIRED\"");
    runScript(fixture.asha, "gh pr merge --auto --rebase");
    runScript(fixture.ben, "gh pr review --approve");

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> runScript(fixture.asha, "gh pr view --json state").contains("MERGED"));
  }

  @Test
  void createsListsAndArchivesProject() {
    TestUser asha = fixture.asha;
    String name = asha.login() + "/tools";

    runScript(asha, "gh repo create %s --private --description Scripts".formatted(name));

    assertThat(runScript(asha, "gh repo list"))
        .containsSubsequence(name + "\tScripts\tprivate", fixture.project.fullName());
    assertThat(runScript(fixture.ben, "gh repo list " + asha.login()))
        .contains(fixture.project.fullName())
        .doesNotContain(name);
    assertThat(runScript(asha, "! gh repo create open --public 2>&1"))
        .contains("no project is public");
    runScript(asha, "gh repo archive %s --yes".formatted(name));
    assertThat(runScript(asha, "gh repo view %s --json isArchived".formatted(name)))
        .contains("true");
  }

  @Test
  void createsLabelAndRevertsReview() {
    int number = fixture.openReview(fixture.replica, "add", "a.txt", "a");

    runScript(fixture.ben, "gh label create urgent --color ff0000 --description Today");
    assertThat(runScript(fixture.ben, "! gh label create URGENT 2>&1")).contains("already exists");
    runScript(fixture.ben, "gh pr edit %d --add-label urgent".formatted(number));

    assertThat(runScript(fixture.asha, "gh pr view %d --json labels".formatted(number)))
        .contains("urgent", "ff0000", "Today");
    fixture.approveReview(fixture.replica, fixture.ben, number);
    fixture.tryMerge(fixture.replica, number, Map.of()).requireSuccess();
    // This is the request of `gh pr revert`, which Debian's gh lacks.
    assertThat(
            runScript(
                fixture.asha,
                """
                gh api graphql -f id=$(gh pr view %d --json id --jq .id) -f query='mutation($id: ID!) {
                  revertPullRequest(input: {pullRequestId: $id}) { revertPullRequest { title } } }'
                """
                    .formatted(number)))
        .contains("Revert \\\"Change add");
  }

  @Test
  void publishesReleaseWithAssetsDuringCut() {
    TestUser asha = fixture.asha;
    runScript(asha, "git tag v1; git push origin v1; seq 500000 > app.bin; echo old > 'é 1.html'");
    fixture.cluster.cutLink();

    runScript(asha, "gh release create v1 app.bin 'é 1.html' --title First --notes '**Notes**'");
    assertThat(runScript(asha, "! gh release upload v1 app.bin 2>&1")).contains("already exists");
    runScript(asha, "echo new > 'é 1.html'; gh release upload v1 'é 1.html' --clobber");
    assertThat(runScript(fixture.ben, "gh release list")).contains("First\tLatest\tv1");
    runScript(fixture.ben, "gh release download v1 --dir copy; cmp app.bin copy/app.bin");
    runScript(asha, "gh release delete-asset v1 app.bin --yes");
    runScript(asha, "gh release create v2 app.bin --draft --notes Later");
    assertThat(runScript(asha, "gh release view v2")).contains("draft:\ttrue", "app.bin");
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    RestClient api = fixture.primary.api(asha);
    TestUser reader = fixture.cluster.createUser("reader");
    api.put(
        fixture.project.apiPath("/collaborators/" + reader.login()), Map.of("permission", "read"));
    JsonNode releases = api.get(fixture.project.apiPath("/releases"));
    WebSession session = WebSession.signIn(fixture.primary.url(), reader.token());
    Function<String, String> getPath =
        pointer -> URI.create(releases.at(pointer).asText()).getRawPath();
    assertThat(session.get(getPath.apply("/1/html_url")).body())
        .contains("<strong>Notes</strong>", "é 1.html")
        .doesNotContain("app.bin");
    var download = session.get(getPath.apply("/1/assets/0/browser_download_url"));
    assertThat(download.body()).isEqualTo("new\n");
    assertThat(download.headers().firstValue("Content-Type")).contains("application/octet-stream");
    assertThat(session.get(getPath.apply("/0/assets/0/browser_download_url")).body())
        .contains("no release for the tag v2");
    String pathWithId = getPath.apply("/1/assets/0/browser_download_url") + "?id=";
    assertThat(session.get(pathWithId + releases.at("/1/assets/0/id")).body()).isEqualTo("new\n");
    assertThat(session.get(pathWithId + releases.at("/0/assets/0/id")).statusCode()).isEqualTo(404);
    assertThat(
            fixture
                .primary
                .api(reader)
                .send("GET", getPath.apply("/0/assets/0/url"), null)
                .status())
        .isEqualTo(404);
  }

  @CanIgnoreReturnValue
  private String runScript(TestUser user, String script) {
    ProcessBuilder shell =
        new ProcessBuilder("sh", "-ec", script).directory(workingDirectory.toFile());
    shell.environment().keySet().retainAll(Set.of("PATH"));
    shell.environment().putAll(proxy.getEnvironment());
    // The site does not know of the TLS proxy, so its links, such as upload_url, use plain HTTP.
    shell.environment().put("HTTP_PROXY", fixture.replica.url().toString());
    shell
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.resolve(user.login()).toString(),
                "GH_HOST",
                proxy.getHost(),
                "GH_NO_UPDATE_NOTIFIER",
                "1",
                "DO_NOT_TRACK",
                "1"));
    return ProcessResult.run(shell, TestCluster.TIMEOUT).requireSuccess().stdout();
  }
}
