package dev.legate.testing.transfer;

import static dev.legate.testing.transfer.ImportFixture.assertFailed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Old histories can be imported, and then read and built on like any other. */
class OddObjectsTest {
  private static final String IDENTITY = " A <a@example.com> 1500000000 +0000\n";

  @TempDir Path directory;

  private ImportFixture fixture;
  private StockGit source;

  @BeforeEach
  void createSource() {
    fixture = new ImportFixture(directory);
    source = fixture.source;
  }

  @Test
  void servesAndMergesCommitsWithUnusualHeaders() throws IOException {
    fixture.assertImportsExactly();
    String author = "author" + IDENTITY;
    String committer = "committer" + IDENTITY;
    List<String> ids = new ArrayList<>();
    source.run("switch", "--create", "odd");
    for (String headers :
        List.of(
            author + author + committer,
            committer + author,
            "encoding ISO-8859-1\n" + author + committer,
            author,
            committer,
            "")) {
      source.commitFile("README", "text\n".repeat(ids.size() + 1), "Replaced");
      String text =
          "tree %s\nparent %s\n%s\nOdd message\n"
              .formatted(
                  source.resolveRevision("HEAD^{tree}"), source.resolveRevision("HEAD~"), headers);
      ids.add(writeObject("commit", text.getBytes(UTF_8)));
      source.run("update-ref", "refs/heads/odd", ids.getLast());
    }
    source.run("switch", "main");
    source.commitFile("other", "text", "Diverge");

    fixture.assertImportsExactly();

    for (String id : ids) {
      assertReadable(id);
      assertThat(
              fixture
                  .api
                  .get(fixture.project.apiPath("/commits/" + id))
                  .at("/commit/message")
                  .asText())
          .startsWith("Odd message");
    }
    for (String method : List.of("merge", "squash", "rebase")) {
      source.run("push", fixture.url, "main:refs/heads/" + method, "odd:refs/heads/odd-" + method);
      String path =
          fixture.project.apiPath("/pulls/")
              + fixture
                  .api
                  .post(
                      fixture.project.apiPath("/pulls"),
                      Map.of("title", "Odd", "head", "odd-" + method, "base", method))
                  .path("number");
      assertThat(fixture.api.get(path + "/commits")).hasSameSizeAs(ids);
      fixture.api.put(path + "/merge", Map.of("merge_method", method));
    }
  }

  @Test
  void importsDuplicateTreeEntriesOnceASiteAdministratorAllowsThem() throws IOException {
    List<String> blobIds =
        List.of(writeObject("blob", new byte[] {'1'}), writeObject("blob", new byte[] {'2'}));
    var entries = new ByteArrayOutputStream();
    for (String blobId : blobIds) {
      entries.write("100644 README\0".getBytes(UTF_8));
      entries.write(HexFormat.of().parseHex(blobId));
    }
    entries.write(("100644 " + fixture.user.login() + "\0").getBytes(UTF_8));
    entries.write(HexFormat.of().parseHex(blobIds.getFirst()));
    String treeId = writeObject("tree", entries.toByteArray());
    String oddId = source.run("commit-tree", "-p", "HEAD", "-m", "Odd", treeId).stdout().strip();
    String tipId =
        source.run("commit-tree", "-p", oddId, "-m", "Repair", "HEAD^{tree}").stdout().strip();
    source.run("update-ref", "HEAD", tipId);
    String option =
        "--allow-objects="
            + Files.writeString(directory.resolve("skip"), "# Old\r\n" + treeId + "\r\n");

    assertFailed(fixture.runImport(), "invalid tree " + treeId, "administrator can allow");
    assertFailed(fixture.runImport(option), "403");
    fixture.runImport(fixture.cluster.admin(), source.directory(), option).requireSuccess();

    fixture.cluster.awaitConvergence();
    StockGit clone =
        StockGit.clone(
            directory.resolve("clone"),
            fixture.cluster.replica().remoteUrl(fixture.user, fixture.project));
    blobIds.forEach(id -> clone.run("cat-file", "-e", id));
    assertReadable(oddId);
    RestClient admin = fixture.site.api(fixture.cluster.admin());
    String path = "/api/legate/v1/allowed-objects";
    assertThat(admin.get(path).findValuesAsText("objectId")).contains(treeId);
    admin.delete(path + "/" + treeId);
    String otherUrl =
        fixture.site.remoteUrl(fixture.user, fixture.cluster.createProject(fixture.user));
    assertThat(source.tryRun("push", otherUrl, "main").stderr()).contains("invalid tree " + treeId);
  }

  private void assertReadable(String commitId) {
    for (String path :
        List.of("/commits/", "/git/commits/", "/commits?sha=", "/compare/main...", "/tarball/")) {
      fixture.api.send("GET", fixture.project.apiPath(path + commitId), null).requireSuccess();
    }
    fixture
        .api
        .send(
            "GET",
            fixture.project.apiPath("/commits/" + commitId),
            null,
            Map.of("Accept", "application/vnd.github.patch"))
        .requireSuccess();
    WebSession browser = WebSession.signIn(fixture.site.url(), fixture.user.token());
    for (String path : List.of("/commit/%s", "/commits/%s", "/tree/%s", "/blame/%s/README")) {
      assertThat(
              browser
                  .get("/" + fixture.project.fullName() + path.replace("%s", commitId))
                  .statusCode())
          .as(path)
          .isEqualTo(200);
    }
  }

  private String writeObject(String type, byte[] content) throws IOException {
    Path file = Files.write(directory.resolve("object"), content);
    return source
        .run("hash-object", "-w", "--literally", "-t", type, file.toString())
        .stdout()
        .strip();
  }
}
