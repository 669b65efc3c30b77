package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What build and release tools need besides Git and statuses. */
class CiToolsTest {
  private final Path directory;
  private final ReviewFixture fixture;
  private final RestClient asha;

  CiToolsTest(@TempDir Path directory) {
    this.directory = directory;
    fixture = new ReviewFixture(directory.resolve("work"));
    asha = fixture.replica.api(fixture.asha);
  }

  @ParameterizedTest
  @CsvSource({"tarball, tar xzf", "zipball, unzip"})
  void archiveExtractsToTheCommitsTree(String format, String extractCommand) throws IOException {
    fixture.git.commitFile("é/" + "n".repeat(200), "text", "Add a long name");
    runScript("cd work; ln -s app.txt link; echo true > run.sh; chmod +x run.sh");
    fixture.git.run("add", ".");
    fixture.git.run("commit", "--message", "Add a link and a script");
    fixture.cluster.cutLink();
    fixture.git.run("push", "origin", "HEAD:refs/heads/bangalore/files");

    try (InputStream archive =
        asha.openStream(
            asha.newRequest(fixture.project.apiPath("/" + format + "/bangalore/files")).build())) {
      Files.copy(archive, directory.resolve("archive"));
    }

    assertThat(
            runScript(
                "%s archive; cd %s-*; git init; git add .; git write-tree"
                    .formatted(extractCommand, fixture.project.owner())))
        .contains(fixture.git.resolveRevision("HEAD^{tree}"));
  }

  @Test
  void formerNamesWorkUntilAnotherProjectTakesThem() {
    String path = fixture.project.apiPath("");
    asha.patch(path, Map.of("name", "second"));
    asha.patch(path, Map.of("name", "third"));

    fixture.git.run("push", "origin", "HEAD:refs/heads/bangalore/a");
    assertThat(asha.get(path).path("name").asText()).isEqualTo("third");
    RestClient outsider = fixture.replica.api(fixture.cluster.createUser("outsider"));
    assertThat(outsider.send("GET", path, null).status()).isEqualTo(404);

    asha.delete(fixture.project.legateApiPath("/former-names/" + fixture.project.fullName()));
    long id =
        asha.post("/api/v3/user/repos", Map.of("name", fixture.project.name())).path("id").asLong();
    for (TestNode node : fixture.replica.nodes()) {
      assertThat(node.api(fixture.asha).get(path).path("id").asLong()).isEqualTo(id);
    }
  }

  @Test
  void formerGitApiAndPageUrlsWorkAfterTransfer() {
    String organization = "org-" + fixture.asha.login();
    fixture
        .replica
        .api(fixture.cluster.admin())
        .post(
            "/api/v3/admin/organizations",
            Map.of("login", organization, "admin", fixture.asha.login()));
    asha.post(fixture.project.apiPath("/transfer"), Map.of("new_owner", organization));
    fixture.cluster.cutLink();

    fixture.git.run("push", "origin", "HEAD:refs/heads/bangalore/a");
    assertThat(asha.get(fixture.project.apiPath("")).at("/owner/login").asText())
        .isEqualTo(organization);
    assertThat(
            WebSession.signIn(fixture.replica.url(), fixture.asha.token())
                .get("/" + fixture.project.fullName() + "/branches")
                .body())
        .contains(organization, "bangalore/a");
  }

  @Test
  void releasesConvergeAfterEditsAtBothSidesOfCut() {
    String path = fixture.project.apiPath("/releases");
    long id = asha.post(path, Map.of("tag_name", "v1")).path("id").asLong();
    fixture.cluster.awaitConvergence();

    fixture.cluster.cutLink();
    for (TestSite site : fixture.cluster.sites()) {
      site.api(fixture.asha).patch(path + "/" + id, Map.of("body", site.name()));
    }
    fixture.cluster.replica().api(fixture.asha).patch(path + "/" + id, Map.of("name", "First"));
    fixture.primary.api(fixture.asha).patch(path + "/" + id, Map.of("prerelease", true));
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    for (TestSite site : fixture.cluster.sites()) {
      var release = site.api(fixture.asha).get(path + "/" + id);
      assertThat(release.path("name").asText()).isEqualTo("First");
      assertThat(release.path("prerelease").asBoolean()).isTrue();
    }
    assertThat(asha.get(path).findValuesAsText("body"))
        .containsExactly(
            fixture.primary.api(fixture.asha).get(path + "/tags/v1").path("body").asText());
  }

  @Test
  void latestReleaseIsThatOfItsTagAfterBothSitesPublishInCut() {
    String path = fixture.project.apiPath("/releases");
    fixture.push(fixture.primary, "HEAD:refs/tags/v1");
    fixture.cluster.awaitConvergence();

    fixture.cluster.cutLink();
    for (TestSite site : fixture.cluster.sites()) {
      site.api(fixture.asha).post(path, Map.of("tag_name", "v1", "body", site.name()));
    }
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    assertThat(asha.get(path + "/latest").path("body").asText())
        .as("the latest release")
        .isEqualTo(asha.get(path + "/tags/v1").path("body").asText());
  }

  @Test
  void answersGoImportRequestWithoutRevealingWhetherTheProjectExists() {
    URI baseUrl = asha.baseUrl();
    RestClient anonymous = new RestClient(baseUrl, null);

    assertThat(anonymous.send("GET", "/any/name/package?go-get=1", null).body())
        .contains(
            "%s/any/name git %s".formatted(baseUrl.getHost(), baseUrl.resolve("/any/name.git")));
  }

  @CanIgnoreReturnValue
  private String runScript(String script) {
    ProcessBuilder shell = new ProcessBuilder("sh", "-ec", script).directory(directory.toFile());
    shell.environment().put("LC_ALL", "C.UTF-8");
    return ProcessResult.run(shell, TestCluster.TIMEOUT).requireSuccess().stdout();
  }
}
