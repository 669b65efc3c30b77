package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class SettingsPageTest {
  @RegisterExtension static final Chromium chromium = new Chromium();

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("asha");

  @Test
  void createsAndConfiguresProject() {
    TestUser member = cluster.createUser("ravi");
    TestProject project = new TestProject(user.login(), "ledger");
    RestClient api = cluster.replica().api(user);
    Page page = chromium.openPage(cluster.replica(), user, "/new");

    fillField(page, "Name", "no spaces allowed");
    findButton(page, "Create project").click();
    assertThat(page.locator("[role=alert]")).containsText("no spaces allowed");
    fillField(page, "Name", project.name());
    submitForm(page, "Create project");
    assertThat(page.locator("h1")).hasText("Push the first commit");

    followLink(page, "Settings");
    followLink(page, "Members");
    fillField(page, "Login", member.login());
    submitForm(page, "Add member");
    assertThat(
            api.get(project.apiPath("/collaborators/" + member.login() + "/permission"))
                .path("permission")
                .asText())
        .isEqualTo("write");

    followLink(page, "Branch protection");
    page.locator("[name=required_statuses]").first().fill("ci/build\n\nci/lint");
    submitForm(page, "Save rule");
    assertThat(page.locator("[name=required_statuses]").first()).hasValue("ci/build\nci/lint");

    followLink(page, "Webhooks");
    fillField(page, "Payload URL", cluster.replica().url() + "/api/absent");
    submitForm(page, "Add webhook");
    submitForm(page, "Send a ping");
    assertThat(page.locator("#deliveries")).containsText("ping");
    followLink(page, "Payload");
    assertThat(page.locator("pre")).containsText("Leases do not expire.");
    followLink(page, "Webhooks");
    page.waitForCondition(() -> page.reload().text().contains("failing"));

    followLink(page, "Audit log");
    assertThat(page.locator("main")).containsText("ci/lint");

    followLink(page, "General");
    submitForm(page, "Archive project");
    assertThat(api.get(project.apiPath("")).path("archived").asBoolean()).isTrue();
  }

  @Test
  void releasesAFormerName() {
    TestProject project = cluster.createProject(user);
    RestClient api = cluster.replica().api(user);
    api.patch(project.apiPath(""), Map.of("name", "renamed"));
    Page page =
        chromium.openPage(cluster.replica(), user, "/" + user.login() + "/renamed/settings");

    submitForm(page, "Release name");

    assertThat(page.locator("main")).not().containsText("Former name");
    assertThat(api.send("GET", project.apiPath(""), null).status()).isEqualTo(404);
  }

  @Test
  void namesTheSiteThatLacksAMembersRemoval() {
    TestProject project = cluster.createProject(user, cluster.createUser("ravi"));
    cluster.cutLinkAndAwaitDetection();
    Page page =
        chromium.openPage(cluster.primary(), user, "/" + project.fullName() + "/settings/members");

    submitForm(page, "Remove");

    assertThat(chromium.listQuestions()).last().asString().contains("has not reached bangalore");
    assertThat(page.locator(".item-list")).containsText("No user or team has been added.");
  }

  @Test
  void listsSuspendedUsers() {
    Page page =
        chromium.openPage(
            cluster.replica(), cluster.admin(), "/-/users?suspended=on&q=" + user.login());
    assertThat(page.locator(".item-list")).hasText("No users found.");

    cluster
        .replica()
        .api(cluster.admin())
        .put("/api/legate/v1/local-suspensions/" + user.login(), null);
    page.reload();

    assertThat(page.locator(".item-list")).containsText("suspended at bangalore");
  }

  @Test
  void createsAndRevokesToken() {
    Page page = chromium.openPage(cluster.replica(), user, "/settings/tokens");
    fillField(page, "Name", "laptop");
    findButton(page, "Create token").dblclick(new Locator.DblclickOptions().setDelay(50));
    RestClient api =
        new RestClient(cluster.replica().url(), page.locator(".copy-field code").innerText());
    assertThat(api.get("/api/v3/user").path("login").asText()).isEqualTo(user.login());

    page.reload();
    assertThat(page.locator("li:has-text('laptop')")).hasCount(1);
    findButton(page.locator("li:has-text('laptop')"), "Revoke").click();

    assertThat(page.locator("li:has-text('laptop')")).hasCount(0);
    assertThat(api.isAvailable("/api/v3/user")).isFalse();
  }

  @Test
  void addsAndRemovesSshKey(@TempDir Path directory) throws IOException {
    ProcessBuilder keygen =
        new ProcessBuilder("ssh-keygen", "-t", "ed25519", "-N", "", "-C", "laptop", "-f", "key");
    ProcessResult.run(keygen.directory(directory.toFile()), TestCluster.TIMEOUT).requireSuccess();
    Page page = chromium.openPage(cluster.replica(), user, "/settings/keys");

    fillField(page, "Public key", Files.readString(directory.resolve("key.pub")));
    submitForm(page, "Add key");
    assertThat(page.locator(".item-list")).containsText("laptop SHA256:");

    submitForm(page, "Remove");
    assertThat(page.locator(".item-list")).hasText("No key has been added.");
  }

  @Test
  void signsInOnceWithLink() {
    String link =
        cluster
            .replica()
            .api(user)
            .post("/api/legate/v1/user/sign-in-links", Map.of())
            .path("url")
            .asText();
    Page page = chromium.openPage(cluster.replica(), user, "/");
    page.locator(".masthead summary").click();
    submitForm(page, "Sign out");
    page.navigate("/");
    assertThat(page.locator("h1")).hasText("Sign in to Legate");

    page.navigate(link);
    submitForm(page, "Sign in");
    assertThat(page.locator("h1")).hasText("Dashboard");

    page.navigate(link);
    findButton(page, "Sign in").click();
    assertThat(page.locator("[role=alert]")).containsText("already used");
  }
}
