package dev.legate.testing.review;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that must get an exact answer or a refusal. */
class ClientAnswersTest {
  private ReviewFixture fixture;
  private TestProject project;
  private RestClient api;

  @BeforeEach
  void createProject(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    project = fixture.project;
    api = fixture.primary.api(fixture.asha);
  }

  @Test
  void editsReleaseWithoutRecreatingItsDeletedTag() {
    JsonNode release = api.post(project.apiPath("/releases"), Map.of("tag_name", "v1"));
    api.delete(project.apiPath("/git/refs/tags/v1"));

    api.patch(project.apiPath("/releases/" + release.path("id")), Map.of("body", "Notes"));

    assertThat(api.get(project.apiPath("/tags"))).isEmpty();
  }

  @Test
  void refusesMakeLatestThatItCannotApply() {
    String path = project.apiPath("/releases");
    JsonNode first = api.post(path, Map.of("tag_name", "v1", "make_latest", "true"));
    api.post(path, Map.of("tag_name", "v2"));
    api.patch(path + "/" + first.path("id"), Map.of("make_latest", "false"));

    assertThat(api.send("POST", path, Map.of("tag_name", "v3", "make_latest", "false")).status())
        .isEqualTo(422);
    assertThat(
            api.send("PATCH", path + "/" + first.path("id"), Map.of("make_latest", "true"))
                .status())
        .isEqualTo(422);
  }

  @Test
  void findsReleaseOfReplicaBesideDraftOfPrimary() {
    fixture.git.run("push", fixture.primary.remoteUrl(fixture.asha, project), "HEAD:refs/tags/v1");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    api.post(project.apiPath("/releases"), Map.of("tag_name", "v1", "draft", true));
    fixture.replica.api(fixture.asha).post(project.apiPath("/releases"), Map.of("tag_name", "v1"));
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    api.put(project.apiPath("/collaborators/" + fixture.ben.login()), Map.of("permission", "read"));

    assertThat(
            fixture
                .primary
                .api(fixture.ben)
                .send("GET", project.apiPath("/releases/tags/v1"), null)
                .status())
        .isEqualTo(200);
  }

  @Test
  void refusesMalformedQuery() {
    assertThat(api.send("GET", project.apiPath("/contents?ref=%ff"), null).status()).isEqualTo(400);
    assertThat(
            fixture
                .git
                .runInShell(
                    "curl -s -H 'Authorization: token %s' '%s?ref=50%%'"
                        .formatted(
                            fixture.asha.token(),
                            fixture.primary.url().resolve(project.apiPath("/contents"))))
                .stdout())
        .contains("percent-encoded");
    assertThat(
            WebSession.signIn(fixture.primary.url(), fixture.asha.token())
                .get("/projects?q=%ff")
                .statusCode())
        .isEqualTo(400);
  }

  @Test
  void decodesAssetNameWhateverTheCharsetOfItsContent() {
    JsonNode release = api.post(project.apiPath("/releases"), Map.of("tag_name", "v1"));

    RestResponse response =
        api.send(
            "POST",
            project.apiPath("/releases/" + release.path("id") + "/assets?name=caf%C3%A9"),
            "content",
            Map.of("Content-Type", "application/zip; charset=binary"));

    assertThat(response.requireSuccess().json().path("name").asText()).isEqualTo("café");
  }

  @Test
  void refusesArgumentThatTheLocaleCannotDecode() {
    int number = fixture.openReview(fixture.primary, "fix", "app.txt", "fixed\n");
    ProcessBuilder command =
        fixture.primary.prepareCli(
            fixture.asha, "review", "comment", project.fullName(), Integer.toString(number), "-m");
    command
        .command()
        .addAll(0, List.of("sh", "-c", "exec \"$@\" \"$(printf 'caf\\303\\251')\"", "sh"));
    command.environment().put("LC_ALL", "C");

    assertThat(ProcessResult.run(command, TestCluster.TIMEOUT).output()).contains("UTF-8 locale");
    assertThat(api.get(fixture.formatIssuePath(number, "/comments"))).isEmpty();
  }

  @Test
  void givesPatchWithTheContentOfAMerge(@TempDir Path directory) throws IOException {
    int number = fixture.openReview(fixture.primary, "fix", "app.txt", "fixed\n");
    StockGit git = fixture.git;
    String headId = git.resolveRevision("HEAD");
    git.run("switch", "--detach", "HEAD~");
    git.commitFile("side.txt", "side\n", "Add a file");
    git.run("merge", "--no-commit", headId);
    git.commitFile("merge.txt", "added in the merge\n", "Merge");
    fixture.push(
        fixture.primary,
        "HEAD:refs/heads/" + api.get(fixture.formatPullPath(number, "")).at("/head/ref").asText());

    RestResponse response =
        api.send(
            "GET",
            fixture.formatPullPath(number, ""),
            null,
            Map.of("Accept", "application/vnd.github.patch"));

    assertThat(response.body()).contains("added in the merge");
    String treeId = git.resolveRevision("HEAD^{tree}");
    String comparePath = project.apiPath("/compare/main..." + git.resolveRevision("HEAD"));
    assertThat(
            api.send("GET", comparePath, null, Map.of("Accept", "application/vnd.github.patch"))
                .body())
        .isEqualTo(response.body());
    git.run("switch", "--detach", headId + "~");
    git.run("am", Files.writeString(directory.resolve("series.patch"), response.body()).toString());
    assertThat(git.resolveRevision("HEAD^{tree}")).isEqualTo(treeId);
  }

  @Test
  void findsAssetsOfBothSitesByTagAndPublishesNoSecondRelease() {
    String path = project.apiPath("/releases");
    String remote = fixture.primary.remoteUrl(fixture.asha, project);
    fixture.git.run("push", remote, "HEAD:refs/tags/v1", "HEAD:refs/tags/v2");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    RestClient replica = fixture.replica.api(fixture.asha);
    JsonNode draft = api.post(path, Map.of("tag_name", "v1", "draft", true));
    replica.post(path, Map.of("tag_name", "v1"));
    createReleaseWithAsset(api, "v2", "primary.zip");
    createReleaseWithAsset(replica, "v2", "replica.zip");
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    for (String suffix : List.of("/tags/v2", "/latest")) {
      assertThat(api.get(path + suffix).path("assets").findValuesAsText("name"))
          .contains("primary.zip", "replica.zip");
    }
    WebSession browser = WebSession.signIn(fixture.primary.url(), fixture.asha.token());
    String pagePath = "/" + project.fullName() + "/releases";
    assertThat(browser.get(pagePath + "/tag/v2").body()).contains("primary.zip", "replica.zip");
    assertThat(browser.get(pagePath + "/download/v2/replica.zip").statusCode()).isEqualTo(200);
    assertThat(api.send("PATCH", path + "/" + draft.path("id"), Map.of("draft", false)).status())
        .isEqualTo(422);
  }

  @Test
  void keepsLatestEditOfReleaseThatEqualsAStaleValue() {
    String path = project.apiPath("/releases/" + createReleaseWithAsset(api, "v1", "old.zip"));
    String assetPath = project.apiPath("/releases/assets/" + api.get(path).at("/assets/0/id"));
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    RestClient replica = fixture.replica.api(fixture.asha);
    api.patch(path, Map.of("prerelease", true));
    api.patch(assetPath, Map.of("name", "new.zip"));
    replica.patch(path, Map.of("prerelease", false));
    replica.patch(assetPath, Map.of("name", "old.zip"));
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    assertThat(api.get(path).path("prerelease").asBoolean()).isFalse();
    assertThat(api.get(assetPath).path("name").asText()).isEqualTo("old.zip");
  }

  @Test
  void keepsLatestEditToDraftThatEqualsAStaleValue() {
    assertThat(editDraftInCut(/* isDraft= */ true)).isTrue();
  }

  @Test
  void keepsLatestPublicationThatEqualsAStaleValue() {
    assertThat(editDraftInCut(/* isDraft= */ false)).as("draft after the cut").isFalse();
  }

  @Test
  void replacesSpaceInNameOfAsset() {
    long id = createReleaseWithAsset(api, "v1", "My%20App.zip");

    assertThat(api.get(project.apiPath("/releases/" + id)).at("/assets/0/name").asText())
        .as("name of the asset")
        .isEqualTo("My.App.zip");
  }

  @Test
  void listsAndServesEachOfTwoAssetsWithOneName() {
    String path = project.apiPath("/releases/" + createReleaseWithAsset(api, "v1", "other.zip"));
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    List<RestClient> sites = List.of(api, fixture.replica.api(fixture.asha));
    List<Long> ids =
        sites.stream()
            .map(site -> site.post(path + "/assets?name=app.zip", site.baseUrl().toString()))
            .map(asset -> asset.path("id").asLong())
            .toList();
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    List<String> names = List.of("app.zip", ids.getLast() + "-app.zip");
    WebSession browser = WebSession.signIn(fixture.primary.url(), fixture.asha.token());
    for (int index = 0; index < 2; index++) {
      assertThat(sites.get(index).get(path).path("assets").findValuesAsText("name"))
          .containsAll(names);
      assertThat(
              browser
                  .get("/" + project.fullName() + "/releases/download/v1/" + names.get(index))
                  .body())
          .contains(sites.get(index).baseUrl().toString());
    }

    // This is what gh does for --clobber.
    api.delete(project.apiPath("/releases/assets/" + ids.getFirst()));
    api.post(path + "/assets?name=app.zip", "replacement");
    assertThat(api.get(path).path("assets").findValuesAsText("name")).containsAll(names);
  }

  /** The primary inverts {@code isDraft}, and the replica repeats it. Returns the merged value. */
  private boolean editDraftInCut(boolean isDraft) {
    String path =
        project.apiPath(
            "/releases/"
                + api.post(project.apiPath("/releases"), Map.of("tag_name", "v1", "draft", isDraft))
                    .path("id"));
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    api.patch(path, Map.of("draft", !isDraft));
    fixture.replica.api(fixture.asha).patch(path, Map.of("draft", isDraft));
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    return api.get(path).path("draft").asBoolean();
  }

  /** Returns the release's ID. */
  @CanIgnoreReturnValue
  private long createReleaseWithAsset(RestClient site, String tag, String assetName) {
    long id = site.post(project.apiPath("/releases"), Map.of("tag_name", tag)).path("id").asLong();
    site.post(project.apiPath("/releases/" + id + "/assets?name=" + assetName), "content");
    return id;
  }

  @Test
  void omitsTheFilesThatGitArchiveOmits() throws IOException {
    StockGit git = fixture.git;
    git.commitFile(
        ".gitattributes",
        "tests/ export-ignore\n*.key export-ignore\ndocs/* export-ignore\n",
        "Add");
    git.commitFile("docs/.gitattributes", "kept.md -export-ignore\n", "Add");
    for (String path :
        List.of("src/tests/a", "lib/tests", "src/é.key", "docs/kept.md", "docs/draft.md")) {
      git.commitFile(path, "text", "Add a file");
    }
    fixture.push(fixture.primary, "HEAD:refs/heads/export");

    List<String> paths = new ArrayList<>();
    try (var zip =
        new ZipInputStream(
            api.openStream(api.newRequest(project.apiPath("/zipball/export")).build()))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          paths.add(entry.getName().substring(entry.getName().indexOf('/') + 1));
        }
      }
    }

    assertThat(paths)
        .contains("lib/tests", "docs/kept.md")
        .containsExactlyInAnyOrderElementsOf(
            git.runInShell("git archive HEAD | tar -t | grep -v '/$'").stdout().lines().toList());
  }

  @Test
  void marksLineCountsThatOmitALargeFile() {
    int number = fixture.openReview(fixture.primary, "large", "data.txt", "line\n".repeat(1 << 20));

    JsonNode pull = api.get(fixture.formatPullPath(number, ""));
    JsonNode commit = api.get(project.apiPath("/commits/" + pull.at("/head/sha").asText()));

    assertThat(List.of(pull, commit)).allMatch(json -> json.path("truncated").asBoolean());
  }

  @Test
  void appliesDateOfFileWriteAndRefusesNulInIdentity() {
    String date = "2020-02-03T04:05:06Z";
    Function<String, RestResponse> writeAs =
        name ->
            api.send(
                "PUT",
                project.apiPath("/contents/dated.txt"),
                Map.of(
                    "message",
                    "Add",
                    "content",
                    "",
                    "author",
                    Map.of("name", name, "email", "a@example.com", "date", date)));

    assertThat(writeAs.apply("A\0").status()).isEqualTo(422);
    assertThat(writeAs.apply("A").json().at("/commit/author/date").asText()).isEqualTo(date);
  }

  @Test
  void mergesWithAnEmptyMessageIfAsked() {
    int number = fixture.openReview(fixture.primary, "fix", "app.txt", "fixed\n");
    fixture.approveReview(fixture.primary, fixture.ben, number);

    fixture
        .tryMerge(fixture.primary, number, Map.of("commit_title", "Title", "commit_message", ""))
        .requireSuccess();

    assertThat(api.get(project.apiPath("/commits/main")).at("/commit/message").asText().strip())
        .isEqualTo("Title");
  }

  @Test
  void refusesArchiveThatWouldDifferFromGits() {
    fixture.git.commitFile(
        ".gitattributes",
        "version export-subst\n*.bat eol=crlf\n*.c ident export-ignore\n",
        "Add attributes");
    fixture.git.commitFile("a.c", "$Id$", "Add an ignored file");
    fixture.git.commitFile("version", "$Format:%H$", "Add a version");
    fixture.git.commitFile("run.bat", "a\r\n", "Add a script");
    fixture.push(fixture.primary, "HEAD:refs/heads/exact");
    fixture.git.commitFile("version", "$Format:%G?$", "Use an unsupported placeholder");
    fixture.push(fixture.primary, "HEAD:refs/heads/inexact");

    fixture.git.commitFile(
        ".gitattributes", "*.bat working-tree-encoding=IBM-1047\n", "Use EBCDIC");
    fixture.push(fixture.primary, "HEAD:refs/heads/ebcdic");

    for (String path : List.of(project.apiPath("/tarball/"), project.apiPath("/zipball/"))) {
      assertThat(api.send("GET", path + "exact", null).status()).isEqualTo(200);
      ReviewFixture.assertRefused(api.send("GET", path + "inexact", null), 422, "$Format:%G?$");
      ReviewFixture.assertRefused(api.send("GET", path + "ebcdic", null), 422, "IBM-1047");
    }
  }

  @Test
  void expandsPlaceholdersInArchive() throws IOException {
    fixture.git.commitFile(".gitattributes", "version export-subst\n", "Add attributes");
    String commitId = fixture.git.commitFile("version", "$Format:%H %aN$", "Add a version");
    fixture.push(fixture.primary, "HEAD:refs/heads/export");
    String email = fixture.git.run("log", "-1", "--format=%ae").stdout().strip();
    fixture.git.commitFile(".mailmap", "Mapped <" + email + ">\n", "Add a mailmap");
    fixture.push(fixture.primary, "HEAD:refs/heads/main");

    try (var zip =
        new ZipInputStream(
            api.openStream(api.newRequest(project.apiPath("/zipball/export")).build()))) {
      String name = "";
      while (!name.endsWith("/version")) {
        name = zip.getNextEntry().getName();
      }
      assertThat(new String(zip.readAllBytes(), UTF_8)).isEqualTo(commitId + " Mapped");
    }
  }

  @Test
  void refusesMergeSettingsThatItCannotApply() {
    Map.of("allow_auto_merge", false, "squash_merge_commit_message", "BLANK")
        .forEach((name, value) ->
            ReviewFixture.assertRefused(
                api.send("PATCH", project.apiPath(""), Map.of(name, value)), 422, name));
    api.patch(project.apiPath(""), Map.of("allow_auto_merge", true));
  }

  @Test
  void neverTakesBranchOfAnotherOwnerForItsOwn() {
    fixture.git.commitFile("feature.txt", "text", "Add a feature");
    fixture.push(fixture.primary, "HEAD:refs/heads/feature");
    String path = project.apiPath("/pulls");
    String otherHead = fixture.ben.login() + ":feature";

    assertThat(
            api.send("POST", path, Map.of("title", "T", "base", "main", "head", otherHead))
                .status())
        .as("the status for another owner")
        .isEqualTo(422);
    ReviewFixture.assertRefused(
        api.send(
            "POST",
            path,
            Map.of("title", "T", "base", "main", "head", "feature", "head_repo", "other")),
        422,
        "head_repo");
    String mutation =
        """
        mutation { createPullRequest(input: {repositoryId: "%s", baseRefName: "main",
          headRefName: "%s", title: "T"}) { pullRequest { number } } }
        """;
    String nodeId = api.get(project.apiPath("")).path("node_id").asText();
    assertThat(
            api.post("/api/graphql", Map.of("query", mutation.formatted(nodeId, otherHead)))
                .toString())
        .contains("another project");

    String ownHead = project.owner() + ":feature";
    api.post("/api/graphql", Map.of("query", mutation.formatted(nodeId, ownHead)));
    assertThat(api.get(path + "?head=" + ownHead)).hasSize(1);
    assertThat(api.get(path + "?head=" + otherHead)).isEmpty();
    assertThat(api.get(project.apiPath("/compare/main..." + ownHead)).path("ahead_by").asInt())
        .isOne();
    ReviewFixture.assertRefused(
        api.send("GET", project.apiPath("/compare/main..." + otherHead), null),
        422,
        "another project");
  }

  @Test
  void pendingApprovalKeepsItsRevisionThroughARetarget() {
    fixture.git.run("switch", "--create", "parent");
    fixture.git.commitFile("unreviewed.txt", "text", "Add a file");
    fixture.push(fixture.primary, "HEAD");
    String headId = fixture.git.commitFile("child.txt", "text", "Add another file");
    fixture.push(fixture.primary, "HEAD:refs/heads/child");
    int number =
        api.post(project.apiPath("/pulls"), Map.of("title", "T", "head", "child", "base", "parent"))
            .path("number")
            .asInt();
    RestClient ben = fixture.primary.api(fixture.ben);
    JsonNode pending =
        ben.post(
            fixture.formatPullPath(number, "/reviews"),
            Map.of("commit_id", headId, "body", "Good"));
    api.patch(fixture.formatPullPath(number, ""), Map.of("base", "main"));

    ben.post(
        fixture.formatPullPath(number, "/reviews/" + pending.path("id") + "/events"),
        Map.of("event", "APPROVE", "commit_id", headId));

    assertThat(api.get(fixture.formatReviewPath(number, "")).findValuesAsText("validity"))
        .containsExactly("outdated");
  }

  @Test
  void headFilterAcceptsTheProjectsName() {
    fixture.openReview(fixture.primary, "work", "a.txt", "a\n");
    String path = project.apiPath("/pulls?head=" + project.owner());

    assertThat(api.get(path + ":" + project.name() + ":frankfurt/work")).hasSize(1);
    assertThat(api.get(path + ":other:frankfurt/work")).isEmpty();
  }
}
