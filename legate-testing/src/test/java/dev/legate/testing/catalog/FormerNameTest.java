package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two members of an organization, of whom only {@code owner} administers {@code project}. */
class FormerNameTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("asha");
  private final TestUser colleague = cluster.createUser("ben");
  private final String organization = "org-" + owner.login();
  private final String creationPath = "/api/v3/orgs/" + organization + "/repos";
  private final TestProject project = new TestProject(organization, "ledger");
  private final TestProject renamed = new TestProject(organization, "private-name");
  private final RestClient api = cluster.primary().api(owner);
  private final RestClient colleagueApi = cluster.primary().api(colleague);

  @BeforeEach
  void createProject() {
    RestClient admin = cluster.primary().api(cluster.admin());
    admin.post("/api/v3/admin/organizations", Map.of("login", organization));
    for (TestUser member : new TestUser[] {owner, colleague}) {
      admin.put("/api/v3/orgs/%s/memberships/%s".formatted(organization, member.login()), Map.of());
    }
    api.post(creationPath, Map.of("name", project.name()));
  }

  @Test
  void reservesTheNameUntilAnAdministratorReleasesIt() {
    api.patch(project.apiPath(""), Map.of("name", renamed.name()));
    colleagueApi.post(creationPath, Map.of("name", "other"));
    colleagueApi.post("/api/v3/user/repos", Map.of("name", project.name()));

    assertReserved(createNamesake(colleagueApi));
    assertReserved(createNamesake(api));
    assertReserved(
        colleagueApi.send(
            "PATCH", new TestProject(organization, "other").apiPath(""), Map.of("name", "LEDGER")));
    assertReserved(
        colleagueApi.send(
            "POST",
            new TestProject(colleague.login(), project.name()).apiPath("/transfer"),
            Map.of("new_owner", organization)));
    String releasePath =
        new TestProject(organization, "other").legateApiPath("/former-names/" + project.fullName());
    assertThat(colleagueApi.send("DELETE", releasePath, null).status()).isEqualTo(404);
    assertThat(api.get(renamed.legateApiPath("/former-names")).findValuesAsText("name"))
        .containsExactly(project.name());

    cluster.primary().runCli(owner, "project", "release-name", project.fullName()).requireSuccess();

    assertThat(api.get(renamed.legateApiPath("/former-names"))).isEmpty();
    assertThat(api.send("GET", project.apiPath(""), null).status()).isEqualTo(404);
    assertThat(api.get(renamed.legateApiPath("/audit-log")).findValuesAsText("action"))
        .contains("former_name.remove");
    assertThat(createNamesake(colleagueApi).status()).isEqualTo(201);
  }

  @Test
  void settingsPageReleasesTheNameOfATransferredProject() {
    api.post(project.apiPath("/transfer"), Map.of("new_owner", owner.login()));
    assertReserved(createNamesake(colleagueApi));
    WebSession session = WebSession.signIn(cluster.primary().url(), owner.token());
    String settingsPath = "/%s/%s/settings".formatted(owner.login(), project.name());
    assertThat(session.get(settingsPath).body()).contains("Former name " + project.fullName());

    session.post(
        settingsPath + "/former-names/release",
        Map.of(
            "_csrf", session.readCsrfToken(settingsPath),
            "former_owner", organization,
            "former_name", project.name()));

    assertThat(createNamesake(colleagueApi).status()).isEqualTo(201);
  }

  @Test
  void projectTakesItsOwnFormerNameBack() {
    api.patch(project.apiPath(""), Map.of("name", renamed.name()));

    api.patch(renamed.apiPath(""), Map.of("name", project.name()));

    assertThat(api.get(project.legateApiPath("/former-names")).findValuesAsText("name"))
        .containsExactly(renamed.name());
  }

  @Test
  void onlyItsAdministratorReusesTheNameOfADeletedProject() {
    assertThat(api.send("DELETE", project.apiPath(""), null).status()).isEqualTo(204);

    assertThat(createNamesake(colleagueApi).errorMessage()).contains("named a deleted project");
    assertThat(createNamesake(api).status()).isEqualTo(201);
  }

  @Test
  void gitPrintsTheNewUrlInPushesAndFetches(@TempDir Path directory) {
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(owner, project));
    String commitId = git.commitFile("README.md", "Hello", "Add a README");
    api.patch(project.apiPath(""), Map.of("name", renamed.name()));

    assertThat(git.run("push", "origin", "main").output()).contains(renamed.fullName() + ".git");
    assertThat(git.run("fetch", "origin").output()).contains(renamed.fullName() + ".git");

    assertThat(api.get(renamed.apiPath("/branches")).findValuesAsText("sha"))
        .containsExactly(commitId);
  }

  private RestResponse createNamesake(RestClient client) {
    return client.send("POST", creationPath, Map.of("name", project.name()));
  }

  private void assertReserved(RestResponse response) {
    assertThat(response.status()).isEqualTo(422);
    assertThat(response.errorMessage()).contains("former name").doesNotContain(renamed.name());
  }
}
