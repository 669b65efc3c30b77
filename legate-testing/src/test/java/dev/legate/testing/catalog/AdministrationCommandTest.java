package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdministrationCommandTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("asha");

  @Test
  void givesTeamAccessToProject() {
    String organization = user.login() + "-org";
    String team = organization + "/build-tools";
    TestProject project = new TestProject(organization, "ledger");
    RestClient admin = site.api(cluster.admin());
    String permissionPath = project.apiPath("/collaborators/" + user.login() + "/permission");

    runCommand("org", "create", organization, "--name", "Cindral");
    runCommand("org", "edit", organization, "--base-permission", "read");
    runCommand("team", "create", organization + "/Build Tools");
    runCommand("team", "add-member", team, user.login());
    admin.post("/api/v3/orgs/" + organization + "/repos", Map.of("name", project.name()));
    runCommand("team", "grant", team, project.fullName(), "write");

    assertThat(admin.get(permissionPath).path("permission").asText()).isEqualTo("write");
    assertThat(runCommand("org", "list")).containsPattern(organization + " +Cindral +read");
    assertThat(runCommand("team", "projects", team)).contains(project.fullName());
    runCommand("team", "remove-member", team, user.login());
    assertThat(admin.get(permissionPath).path("permission").asText()).isEqualTo("read");
    runCommand("org", "set-member", organization, user.login(), "owner");
    assertThat(runCommand("org", "members", organization, "--owners")).contains(user.login());
  }

  @Test
  void restoresProjectWithItsTagAndRelease() {
    TestProject project = cluster.createProjectWithMain(user);
    RestClient admin = site.api(cluster.admin());
    String id = admin.get(project.apiPath("")).path("id").asText();
    runCommand("release", "create-tag", project.fullName(), "v1", "main");
    runCommand("release", "create", project.fullName(), "v2", "--title", "Second");
    admin.delete(project.apiPath(""));

    assertThat(runCommand("project", "list-deleted"))
        .containsPattern(id + " +" + project.fullName());
    runCommand("project", "restore", id);

    assertThat(runCommand("release", "list", project.fullName())).containsPattern("v2 +Second");
    assertThat(admin.get(project.apiPath("/tags")).findValuesAsText("name"))
        .containsExactlyInAnyOrder("v1", "v2");
  }

  private String runCommand(String... arguments) {
    return site.runCli(cluster.admin(), arguments).requireSuccess().output();
  }
}
