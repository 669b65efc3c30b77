package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.awaitPageLoad;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class AdministrationPageTest {
  @RegisterExtension static final Chromium chromium = new Chromium();

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.replica();
  private final RestClient admin = site.api(cluster.admin());
  private final String name = "unit-" + UUID.randomUUID().toString().substring(0, 8);

  @Test
  void createsOrganizationWithMembersAndTeam() {
    TestUser owner = cluster.createUser("asha");
    TestUser member = cluster.createUser("ravi");
    Page adminPage = chromium.openPage(site, cluster.admin(), "/organizations");
    fillField(adminPage, "Login", name);
    fillField(adminPage, "First owner", owner.login());
    submitForm(adminPage, "Create organization");

    Page page = chromium.openPage(site, owner, "/organizations");
    followLink(page, name);
    fillField(page, "Login", owner.login());
    findButton(page, "Add member").click();
    assertThat(page.locator("[role=alert]")).containsText("is already a member");
    fillField(page, "Login", member.login());
    submitForm(page, "Add member");
    followLink(page, "Profile");
    page.locator("[name=permission]").selectOption("read");
    submitForm(page, "Save profile");
    followLink(page, "Teams");
    fillField(page, "Name", "Build Tools");
    submitForm(page, "Create team");
    fillField(page, "Login", member.login());
    submitForm(page, "Add member");
    fillField(page, "Name", "Tools");
    submitForm(page, "Save team");

    String path = "/api/v3/orgs/" + name;
    assertThat(admin.get(path).path("default_repository_permission").asText()).isEqualTo("read");
    assertThat(admin.get(path + "/teams/tools/members").findValuesAsText("login"))
        .containsExactly(member.login());
    Page memberPage = chromium.openPage(site, member, page.url());
    assertThat(memberPage.locator("main")).containsText(member.login());
    assertThat(findButton(memberPage, "Delete team")).hasCount(0);

    submitForm(page, "Delete team");
    followLink(page, "People");
    clickInRow(page, member.login(), "Make owner");
    clickInRow(page, owner.login(), "Remove");
    assertThat(page.locator("main")).containsText("You belong to no organization");
    assertThat(admin.get(path + "/teams")).isEmpty();
    assertThat(admin.get(path + "/members?role=admin").findValuesAsText("login"))
        .containsExactly(member.login());
  }

  @Test
  void createsUserAndSuspendsThemDuringCut() {
    Page page = chromium.openPage(site, cluster.admin(), "/-/users");
    fillField(page, "Login", name);
    submitForm(page, "Create user");
    fillField(page, "Email address", name + "@example.com");
    submitForm(page, "Save user");
    findButton(page, "Create token").click();
    RestClient user = site.api(new TestUser(name, page.locator(".copy-field code").textContent()));
    await().atMost(TestCluster.TIMEOUT).until(() -> user.isAvailable("/api/v3/user"));
    assertThat(user.get("/api/v3/user").path("email").asText()).isEqualTo(name + "@example.com");

    cluster.cutLinkAndAwaitDetection();
    page.navigate("/-/users/" + name);
    assertThat(findButton(page, "Suspend at all sites")).isDisabled();
    submitForm(page, "Suspend at bangalore only");
    await().atMost(TestCluster.TIMEOUT).until(() -> !user.isAvailable("/api/v3/user"));
    page.navigate("/-/users?suspended=on&q=" + name);
    assertThat(page.locator(".item-list")).containsText("suspended at bangalore");
  }

  @Test
  void restoresDeletedProject() {
    TestProject project = cluster.createProjectWithMain(cluster.createUser("asha"));
    RestClient primary = cluster.primary().api(cluster.admin());
    primary.delete(project.apiPath(""));
    Page page = chromium.openPage(cluster.primary(), cluster.admin(), "/projects");

    followLink(page, "Deleted projects");
    while (!page.locator("main").textContent().contains(project.fullName())) {
      followLink(page, "Next");
    }
    clickInRow(page, project.fullName(), "Restore");

    assertThat(primary.get(project.apiPath("")).path("archived").asBoolean()).isTrue();
    assertThat(primary.get(project.apiPath("/branches")).findValuesAsText("name"))
        .containsExactly("main");
  }

  @Test
  void createsTagAndRelease(@TempDir Path directory) {
    ProjectFixture fixture = ProjectFixture.create(directory);
    String first = fixture.git().commitFile("a.txt", "a", "Add a");
    fixture.git().run("tag", "--annotate", "--message=First", "v0");
    String second = fixture.git().commitFile("b.txt", "b", "Add b");
    fixture.git().run("push", "origin", "HEAD:main", "v0");
    Page page = chromium.openPage(site, fixture.author(), fixture.getPath("/tags"));
    assertThat(page.locator(".item-list")).containsText(first.substring(0, 7));

    fillField(page, "New tag", "v0");
    findButton(page, "Create tag").click();
    assertThat(page.locator("[role=alert]")).containsText("v0 already exists");
    fillField(page, "New tag", "v1");
    fillField(page, "Branch or commit", first);
    submitForm(page, "Create tag");
    followLink(page, "Releases");
    page.getByText("New release").click();
    fillField(page, "Tag", "v2");
    fillField(page, "Notes, in Markdown", "**Faster**");
    submitForm(page, "Publish release");

    assertThat(page.locator(".markdown strong")).hasText("Faster");
    assertThat(fixture.git().listRemoteRefs("origin"))
        .containsEntry("refs/tags/v1", first)
        .containsEntry("refs/tags/v2", second);
  }

  private static void clickInRow(Page page, String text, String button) {
    Locator row = page.locator(".item-list li", new Page.LocatorOptions().setHasText(text));
    awaitPageLoad(page, () -> findButton(row, button).click());
  }
}
