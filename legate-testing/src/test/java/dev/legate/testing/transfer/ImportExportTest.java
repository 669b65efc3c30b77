package dev.legate.testing.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import dev.legate.server.http.Json;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportExportTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("importer");

  @TempDir Path directory;

  @Test
  void importsResumesAndExports() throws IOException {
    StockGit source = createSource("team/app", "--initial-branch=trunk");
    source.run("lfs", "install", "--local");
    source.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    source.commitFile("logo.bin", "large content", "Add a logo");
    var random = new Random(1);
    for (int i = 0; i < 3; i++) {
      byte[] content = new byte[700 << 10];
      random.nextBytes(content);
      source.commitFile("data", content, "Change the data");
    }
    source.run("tag", "--annotate", "--message=Release", "v1");
    source.run("notes", "add", "--message=Tested");
    source.run("update-ref", "refs/changes/21/4321/1", "HEAD");
    var project = new TestProject(user.login(), "team-app");

    ProcessResult first = runImport("--push-size=1", "--no-keep-host-refs").requireSuccess();

    assertThat(first.stderr())
        .contains("part 2 of 3", "3 refs verified", "left out 1 refs", "above 4321");
    assertThat(runImport("--no-keep-host-refs").stdout()).contains("0 imported, 1 unchanged");
    String tip = source.commitFile("README", "new", "Continue on the old host");
    assertThat(runImport("--keep-host-refs").stdout()).contains("1 imported");

    cluster.awaitConvergence();
    String reviewed = source.commitFile("README", "reviewed", "Continue on Legate");
    source.run("push", cluster.replica().remoteUrl(user, project), "HEAD:refs/for/trunk");
    int number = cluster.replica().api(user).get(project.apiPath("/pulls")).at("/0/number").asInt();
    assertThat(number).isGreaterThan(4321);
    cluster
        .replica()
        .api(user)
        .post(project.apiPath("/issues/" + number + "/comments"), Map.of("body", "Grüße"));

    Path export = directory.resolve("export");
    cluster
        .replica()
        .runCli(user, "project", "export", project.fullName(), export.toString())
        .requireSuccess();

    StockGit exported = StockGit.inDirectory(export.resolve("repository.git"));
    exported.run("fsck", "--strict");
    assertThat(exported.listRemoteRefs("."))
        .containsEntry("HEAD", tip)
        .containsEntry("refs/pull/" + number + "/head", reviewed)
        .containsKeys("refs/tags/v1", "refs/notes/commits", "refs/imported/changes/21/4321/1");
    assertThat(exported.directory().resolve("lfs"))
        .isDirectoryRecursivelyContaining(
            "glob:**/" + Hashing.sha256().hashString("large content", UTF_8));
    assertThat(exported.directory().resolve("config")).content().doesNotContain(user.token());
    JsonNode review = Json.MAPPER.readTree(export.resolve("reviews.json").toFile()).get(0);
    assertThat(review.at("/comments/0/body").asText()).isEqualTo("Grüße");
    assertThat(review.path("revisions")).hasSize(1);
  }

  @Test
  void importsFromUrlWithLfsObjectsAndHidesItsCredentials() throws IOException {
    TestProject original = cluster.createProject(user);
    String url = cluster.replica().remoteUrl(user, original);
    StockGit source = StockGit.init(directory.resolve("original"), url);
    source.run("lfs", "install", "--local");
    source.commitFile("assets/.gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    source.commitFile("assets/logo.bin", "large content", "Add a logo");
    source.run("push", "origin", "main");
    Path list = Files.writeString(directory.resolve("list"), url + " " + user.login() + "/copy");
    Path workDirectory = directory.resolve("work");
    ImportFixture.assertFailed(
        site.runCli(user, "project", "import", "--list=" + list, "--work-dir=" + workDirectory),
        "may have issues");

    ProcessResult result =
        site.runCli(
                user,
                "project",
                "import",
                "--json",
                "--last-number=0",
                "--list=" + list,
                "--work-dir=" + workDirectory)
            .requireSuccess();

    assertThat(result.output()).contains(original.fullName()).doesNotContain(user.token());
    assertThat(workDirectory).isDirectoryNotContaining(Files::isDirectory);
    assertThat(workDirectory.resolve(user.login() + "%2Fcopy.json"))
        .content()
        .doesNotContain(user.token());
    StockGit copy =
        StockGit.init(
            directory.resolve("copy"), site.remoteUrl(user, new TestProject(user.login(), "copy")));
    copy.run("lfs", "install", "--local");
    copy.run("pull", "origin", "main");
    assertThat(copy.directory().resolve("assets/logo.bin")).hasContent("large content");
  }

  @Test
  void importsManyRefsWithoutListingThemForEachBatchAndNeverForces() throws IOException {
    StockGit source = createSource("many", "--initial-branch=main");
    source.commitFile("README", "text", "Start");
    source.run("tag", "--annotate", "--message=Key", "key", "HEAD:README");
    StringBuilder script = new StringBuilder();
    for (int mark = 1; mark <= 1100; mark++) {
      script.append(
          "commit refs/heads/b%d\nmark :%<d\ncommitter A <a@example.com> %<d +0000\ndata 0\nfrom %s\n"
              .formatted(mark, mark == 1 ? "refs/heads/main" : ":" + mark / 2));
    }
    ProcessResult.run(
            new ProcessBuilder("git", "fast-import")
                .directory(source.directory().toFile())
                .redirectInput(Files.writeString(directory.resolve("script"), script).toFile()),
            TestCluster.TIMEOUT)
        .requireSuccess();
    var project = new TestProject(user.login(), "many");

    assertThat(runImport().requireSuccess().stderr()).contains("1102 refs verified");

    List<String> logLines = new ArrayList<>();
    for (TestNode node : site.nodes()) {
      logLines.addAll(Files.readAllLines(cluster.process(node).getLogFile()));
    }
    assertThat(logLines)
        .filteredOn(line -> line.contains(project.fullName() + ".git/info/refs"))
        .hasSizeBetween(1, 2);
    assertThat(
            site.api(user)
                .get(project.apiPath("/branches?protected=true"))
                .findValuesAsText("name"))
        .containsExactly("main");

    String rewrittenId = source.resolveRevision("b9");
    source.run("update-ref", "refs/heads/b9", "b8");
    source.run("update-ref", "refs/heads/b99", "b198");

    assertThat(runImport().stderr())
        .contains("1 refs were rejected", "refs/heads/b9 is not a fast-forward");
    assertThat(source.listRemoteRefs(site.remoteUrl(user, project)))
        .containsEntry("refs/heads/b9", rewrittenId)
        .containsEntry("refs/heads/b99", source.resolveRevision("b198"));
  }

  @Test
  void reportsEachBadSourceAndImportsTheRest() throws IOException {
    createSource("good").commitFile("README", "text", "Start");
    createSource("empty.git", "--bare");
    createSource("modern", "--object-format=sha256").commitFile("README", "text", "Start");
    StockGit unsafe = createSource("unsafe");
    unsafe.commitFile(
        ".gitmodules", "[submodule \"a\"]\npath = a\nurl = --option\n", "Add a submodule");
    TestProject existing = cluster.createProject(user);
    StockGit unrelated =
        StockGit.init(directory.resolve("unrelated"), site.remoteUrl(user, existing));
    unrelated.commitFile("other", "text", "Start elsewhere");
    unrelated.run("push", "origin", "main");
    createSource(existing.name()).commitFile("README", "text", "Start");

    ProcessResult result = runImport();

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stdout()).contains("2 imported, 0 unchanged, 3 failed");
    assertThat(result.stderr())
        .contains(
            "SHA-256",
            "invalid blob " + unsafe.resolveRevision("HEAD:.gitmodules"),
            "the project exists");
  }

  @Test
  void importsOtherSourcesIfOwnerLoginIsReserved() {
    createSource("api/gateway.git", "--bare");
    createSource(user.login() + "-org/app.git", "--bare");

    ProcessResult result =
        site.runCli(
            cluster.admin(),
            "project",
            "import",
            "--create-owners",
            "--work-dir=" + directory.resolve("work"),
            directory.resolve("sources").toString());

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stdout()).contains("1 imported, 0 unchanged, 1 failed");
    assertThat(result.stderr()).contains("api/gateway: failed: login is reserved", "--list");
  }

  @Test
  void importsLfsObjectsOfRefsOtherThanBranchesAndTags() {
    StockGit source = createSource("app");
    source.commitFile("README", "text", "Start");
    source.run("lfs", "install", "--local");
    source.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    source.commitFile("logo.bin", "large content", "Add a logo");
    source.run("update-ref", "refs/archive/v1", "HEAD");
    source.run("reset", "--hard", "HEAD~2");

    runImport().requireSuccess();

    assertExportsLfsObject(new TestProject(user.login(), "app"));
  }

  @Test
  void importsLfsObjectsOfBranchesWithAmbiguousNames() {
    StockGit source = createSource("app");
    source.run("lfs", "install", "--local");
    source.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    source.run("tag", "--message=Release", "v1");
    source.run("tag", "blob", "HEAD:.gitattributes");
    for (String branch : List.of("v1", "refs/notes/x")) {
      source.commitFile("logo.bin", branch, "Add a logo");
      source.run("update-ref", "refs/heads/" + branch, "HEAD");
      source.run("reset", "--hard", "HEAD~");
    }
    source.commitFile("logo.bin", "large content", "Add a logo");
    source.run("update-ref", "refs/notes/x", "HEAD");
    source.run("reset", "--hard", "HEAD~");

    runImport().requireSuccess();

    // The export fails if any LFS object is missing.
    assertExportsLfsObject(new TestProject(user.login(), "app"));
  }

  @Test
  void importsLfsObjectsThatAnEarlierImportSkipped() {
    StockGit source = createSource("app");
    source.run("lfs", "install", "--local");
    source.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    source.commitFile("logo.bin", "large content", "Add a logo");
    runImport("--skip-lfs").requireSuccess();

    runImport().requireSuccess();

    assertExportsLfsObject(new TestProject(user.login(), "app"));
    assertThat(runImport().stdout()).contains("1 unchanged");
  }

  @Test
  void exportsLfsObjectsThatNoCommittedAttributeNames() throws IOException {
    TestProject project = cluster.createProject(user);
    StockGit source = StockGit.init(directory.resolve("source"), site.remoteUrl(user, project));
    source.run("lfs", "install", "--local");
    Files.writeString(
        source.directory().resolve(".git/info/attributes"), "*.bin filter=lfs -text\n");
    source.commitFile("logo.bin", "large content", "Add a logo");
    source.run("push", "origin", "main");

    assertExportsLfsObject(project);
  }

  @Test
  void refusesSourceWithRefNameThatIsNotUtf8() {
    StockGit source = createSource("app");
    source.commitFile("README", "text", "Start");
    source.runInShell("git branch \"$(printf 'caf\\351')\"").requireSuccess();

    assertThat(runImport().output()).contains("1 failed", "not valid UTF-8");
  }

  @Test
  void refusesImportIntoFormerNameOfAnotherProject() {
    StockGit source = createSource("app", "--initial-branch=main");
    String importedId = source.commitFile("README", "text", "Start");
    runImport().requireSuccess();
    site.api(user).patch(new TestProject(user.login(), "app").apiPath(""), Map.of("name", "moved"));
    source.commitFile("README", "new", "Continue");

    assertThat(runImport().output())
        .contains("1 failed", "former name of " + user.login() + "/moved");
    assertThat(source.listRemoteRefs(site.remoteUrl(user, new TestProject(user.login(), "moved"))))
        .containsEntry("refs/heads/main", importedId);
  }

  @Test
  void importsReviewNumberOfRestoredSite() {
    StockGit source = createSource("app");
    source.commitFile("README", "text", "Start");
    source.run("update-ref", "refs/pull/100000001/head", "HEAD");

    runImport("--last-number=0").requireSuccess();
  }

  private void assertExportsLfsObject(TestProject project) {
    Path export = directory.resolve("export");
    site.runCli(user, "project", "export", project.fullName(), export.toString()).requireSuccess();
    assertThat(export)
        .isDirectoryRecursivelyContaining(
            "glob:**/" + Hashing.sha256().hashString("large content", UTF_8));
  }

  private StockGit createSource(String path, String... options) {
    StockGit git = StockGit.inDirectory(directory.resolve("sources", path));
    git.run(ObjectArrays.concat("init", options));
    return git;
  }

  private ProcessResult runImport(String... options) {
    String[] arguments = {
      "project",
      "import",
      "--owner",
      user.login(),
      "--work-dir",
      directory.resolve("work").toString(),
      directory.resolve("sources").toString()
    };
    return site.runCli(user, ObjectArrays.concat(arguments, options, String.class));
  }
}
