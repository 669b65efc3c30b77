package dev.legate.testing.transfer;

import static dev.legate.testing.transfer.ImportFixture.assertFailed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpServer;
import dev.legate.testing.client.StockGit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import exits with 0 only if the project equals its source. */
class ImportEqualityTest {
  @TempDir Path directory;

  private ImportFixture fixture;
  private StockGit source;

  @BeforeEach
  void createSource() {
    fixture = new ImportFixture(directory);
    source = fixture.source;
  }

  @Test
  void followsDeletedAndRewrittenRefsOnlyWithForce() {
    source.run("tag", "--message=First", "v1");
    source.run("notes", "add", "--message=Tested");
    source.run("branch", "old");
    source.run("branch", "rewritten", source.commitFile("README", "more", "Continue"));
    fixture.assertImportsExactly();
    Map<String, String> imported = source.listRemoteRefs(fixture.url);

    source.run("branch", "--delete", "old");
    assertFailed(fixture.runImport(), "refs/heads/old is not in the source");
    source.run("tag", "--force", "--message=Second", "v1");
    source.run("branch", "--force", "rewritten", "HEAD~");
    source.run("update-ref", "-d", "refs/notes/commits");
    assertFailed(fixture.runImport(), "4 refs were rejected");
    assertThat(source.listRemoteRefs(fixture.url)).isEqualTo(imported);

    source.run("branch", "old/nested");
    fixture.assertImportsExactly("--force");

    source.run("commit", "--amend", "--message=Rewrite the default branch");
    assertFailed(fixture.runImport("--force"), "refs/heads/main", "protected");
  }

  @Test
  void followsHeadAndRefusesOneThatIsNoBranch() {
    source.run("branch", "next");
    fixture.assertImportsExactly();
    source.run("switch", "next");
    fixture.assertImportsExactly();

    source.run("switch", "--detach");
    source.commitFile("README", "detached", "Commit without a branch");
    assertFailed(fixture.runImport(), "HEAD", "is no branch");
    fixture.runImport("--ignore-head").requireSuccess();
  }

  @Test
  void keepsTheNameOfAnUnbornHeadOrRefuses() {
    StockGit empty = StockGit.inDirectory(directory.resolve("empty/app"));
    empty.run("init", "--bare");
    for (String branch : List.of("trunk", "develop")) {
      empty.run("symbolic-ref", "HEAD", "refs/heads/" + branch);
      fixture.runImport(fixture.user, empty.directory()).requireSuccess();
      assertThat(fixture.api.get(fixture.project.apiPath("")).path("default_branch").asText())
          .isEqualTo(branch);
    }

    source.run("symbolic-ref", "HEAD", "refs/heads/missing");
    assertFailed(fixture.runImport(), "HEAD names a missing branch", "--ignore-head");
    fixture.runImport("--ignore-head").requireSuccess();
  }

  @Test
  void keepsAndFollowsTheRefsOfTheOldHostByDefault() {
    String rootId = source.resolveRevision("HEAD");
    String reviewedId = source.commitFile("README", "reviewed", "Propose");
    source.run("update-ref", "refs/pull/7/head", reviewedId);
    source.run("update-ref", "refs/pull/7/merge", reviewedId);
    source.run("reset", "--hard", rootId);
    fixture.runImport("--last-number=7").requireSuccess();
    assertThat(source.listRemoteRefs(fixture.url))
        .containsEntry("refs/imported/pull/7/head", reviewedId);
    StockGit clone = StockGit.clone(directory.resolve("clone"), fixture.url);
    clone.run("fetch", "origin", "refs/imported/pull/7/head");
    // A host can have a million of them, which every push would download.
    assertThat(
            fixture
                .api
                .send(
                    "GET",
                    "/%s.git/info/refs?service=git-receive-pack"
                        .formatted(fixture.project.fullName()),
                    null)
                .body())
        .contains("refs/heads/main")
        .doesNotContain("refs/imported");

    source.run("update-ref", "refs/pull/7/head", rootId);
    source.run("update-ref", "-d", "refs/pull/7/merge");
    fixture.runImport("--last-number=7").requireSuccess();
    assertThat(source.listRemoteRefs(fixture.url))
        .containsEntry("refs/imported/pull/7/head", rootId)
        .containsKey("refs/imported/pull/7/merge");

    fixture.runImport("--last-number=7", "--force").requireSuccess();
    assertThat(source.listRemoteRefs(fixture.url)).doesNotContainKey("refs/imported/pull/7/merge");
  }

  @Test
  void importsEveryNamespaceOrRefuses() {
    String rootId = source.resolveRevision("HEAD");
    source.commitFile("README", "second", "Second");
    source.run("replace", "--graft", "HEAD");
    for (String name : List.of("tmp/work", "users/asha/wip", "meta/other", "remotes/origin/x")) {
      source.run("update-ref", "refs/" + name, rootId);
    }
    source.run("tag", "tree", "HEAD^{tree}");
    fixture.assertImportsExactly();
    StockGit.clone(directory.resolve("clone"), fixture.url).run("cat-file", "-e", rootId);

    source.run("update-ref", "refs/rescue/austin/work", rootId);
    assertFailed(fixture.runImport("--no-keep-host-refs"), "refs/rescue/austin/work");
    fixture.runImport().requireSuccess();
    assertThat(source.listRemoteRefs(fixture.url)).containsKey("refs/imported/rescue/austin/work");
  }

  @Test
  void refusesShallowPartialAndGraftedSources() throws IOException {
    String tipId = source.commitFile("README", "second", "Second");
    source.run("config", "uploadpack.allowFilter", "true");
    Map<String, String> errorsByOption =
        Map.of("--depth=1", "shallow clone", "--filter=blob:none", "partial clone");
    errorsByOption.forEach((option, error) -> {
      Path copy = directory.resolve(error, "app.git");
      source.run("clone", "--bare", option, source.directory().toUri().toString(), copy.toString());
      assertFailed(fixture.runImport(fixture.user, copy), error);
    });

    Files.writeString(source.directory().resolve(".git/info/grafts"), tipId + "\n");
    assertFailed(fixture.runImport(), "grafts");
    Files.delete(source.directory().resolve(".git/info/grafts"));
    fixture.assertImportsExactly();
  }

  @Test
  void copiesLfsObjectsOfRefsThatWerePushedWithoutThem() throws IOException {
    Path file = commitLfsFile();
    fixture.api.post("/api/v3/user/repos", Map.of("name", fixture.project.name()));
    source.run("push", "--no-verify", "-o", "allow-missing-lfs", fixture.url, "main");
    Path hidden = Files.move(file, directory.resolve("hidden"));
    assertFailed(
        fixture.runImport(), "1 LFS objects could not be read", file.getFileName().toString());
    assertThat(fixture.runImport("--skip-lfs").requireSuccess().stderr())
        .contains("left out 1 LFS");

    Files.move(hidden, file);
    fixture.assertImportsExactly();

    StockGit.clone(directory.resolve("clone"), fixture.url).run("lfs", "fetch", "origin", "main");
    assertThat(fixture.runImport().requireSuccess().stderr())
        .contains("unchanged")
        .doesNotContain("fetching");
  }

  @Test
  void importsAndExportsWithTheOperatorsGitConfiguration() throws IOException {
    Path file = commitLfsFile();
    source.run("replace", "--graft", "HEAD");
    Path config =
        Files.writeString(
            directory.resolve("gitconfig"),
            """
            [safe]
              bareRepository = explicit
            [clone]
              defaultRemoteName = upstream
            [core]
              useReplaceRefs = true
            [fetch]
              pruneTags = true
            [lfs]
              storage = %s
              fetchExclude = *
              allowIncompletePush = true
            """
                .formatted(directory.resolve("lfs")));
    fixture.environment.put("GIT_CONFIG_GLOBAL", config.toString());
    fixture.environment.put("GIT_DEFAULT_HASH", "sha256");
    fixture.environment.put("GIT_NAMESPACE", "other");
    fixture.environment.put("GIT_WORK_TREE", directory.toString());

    fixture.assertImportsExactly();

    Path export = directory.resolve("export");
    fixture
        .runCli(fixture.user, "project", "export", fixture.project.fullName(), export.toString())
        .requireSuccess();
    assertThat(export).isDirectoryRecursivelyContaining("glob:**/" + file.getFileName());
  }

  @Test
  void refusesGitConfigurationThatHidesRefs() throws IOException {
    source.run("notes", "add", "--message=Tested");
    Path config =
        Files.writeString(directory.resolve("gitconfig"), "[transfer]\nhideRefs = refs/notes\n");
    fixture.environment.put("GIT_CONFIG_GLOBAL", config.toString());

    assertFailed(fixture.runImport(), "hideRefs");
  }

  @Test
  void skipsTheIssueNumbersOfTheOldHost() throws IOException {
    source.run("update-ref", "refs/pull/2/head", "HEAD");
    source.commitFile("README", "fixed", "Stop the crash\n\nFixes #30");
    assertFailed(fixture.runImport(), "may have issues", "--issues-from", "--last-number");
    assertThat(fixture.api.send("GET", fixture.project.apiPath(""), null).status()).isEqualTo(404);
    assertThat(fixture.runImport("--last-number=0").requireSuccess().stderr()).contains("above 30");
    source.run("tag", "--message=Closes #300", "v1");
    fixture.runImport("--last-number=0").requireSuccess();
    assertThat(openReview("first")).isGreaterThan(300);

    HttpServer oldHost =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    oldHost.createContext(
        "/api/v3/repos/team/app/issues",
        exchange -> {
          byte[] body = "[{\"number\": 6999}, {\"number\": 7000}]".getBytes(UTF_8);
          String authorization = exchange.getRequestHeaders().getFirst("Authorization");
          exchange.sendResponseHeaders("Bearer old".equals(authorization) ? 200 : 401, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    oldHost.start();
    try {
      String option =
          "--issues-from=http://127.0.0.1:%d/api/v3".formatted(oldHost.getAddress().getPort());
      assertFailed(fixture.runImport(option), "401");
      fixture.environment.put("LEGATE_SOURCE_TOKEN", "old");
      fixture.runImport(option).requireSuccess();
    } finally {
      oldHost.stop(0);
    }
    assertThat(openReview("second")).isGreaterThan(7000);

    fixture.runImport("--last-number=90000").requireSuccess();
    assertThat(openReview("third")).isGreaterThan(90_000);
  }

  private int openReview(String topic) {
    source.commitFile(topic, "text", "Add " + topic);
    source.run("push", fixture.url, "HEAD:refs/for/main/" + topic);
    source.run("reset", "--hard", "HEAD~");
    return fixture.api.get(fixture.project.apiPath("/pulls")).at("/0/number").asInt();
  }

  /** Returns the source's copy of the content. */
  private Path commitLfsFile() {
    source.run("lfs", "install", "--local");
    source.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    source.commitFile("logo.bin", "large content", "Add a logo");
    String oid = Hashing.sha256().hashString("large content", UTF_8).toString();
    return source
        .directory()
        .resolve(".git/lfs/objects", oid.substring(0, 2), oid.substring(2, 4), oid);
  }
}
