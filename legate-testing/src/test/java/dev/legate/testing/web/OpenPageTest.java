package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.submitForm;
import static dev.legate.testing.web.Chromium.triggerPoll;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An open page is about what it loaded, whatever has changed since. */
class OpenPageTest extends ReviewBrowserBase {
  @Test
  void emailSettingsSaveOnlyChangedFields() {
    TestSite site = review.project().cluster().primary();
    RestClient api = site.api(review.project().author());
    api.patch("/api/v3/user", Map.of("home_site", "frankfurt"));
    Page page = chromium.openPage(site, review.project().author(), "/settings/email");
    api.patch("/api/v3/user", Map.of("email_disabled", true));

    page.locator("select[name=home_site]").selectOption("bangalore");
    submitForm(page, "Save");

    JsonNode user = api.get("/api/v3/user");
    assertThat(user.path("home_site").asText()).isEqualTo("bangalore");
    assertThat(user.path("email_disabled").asBoolean()).as("email_disabled").isTrue();
  }

  @Test
  void emailSettingsDoNotSaveTheDefaultHomeSite() {
    TestSite site = review.project().cluster().primary();
    TestUser newUser = review.project().cluster().createUser("unassigned");
    RestClient api = site.api(newUser);
    Page page = chromium.openPage(site, newUser, "/settings/email");
    api.patch("/api/v3/user", Map.of("home_site", "bangalore"));

    page.locator("input[name=enabled]").uncheck();
    submitForm(page, "Save");

    JsonNode user = api.get("/api/v3/user");
    assertThat(user.path("email_disabled").asBoolean()).as("email_disabled").isTrue();
    assertThat(user.path("home_site").asText()).isEqualTo("bangalore");
  }

  @Test
  void keepsUnsentTextThroughRenameOfProject() {
    Page page = review.openPage("");
    fillField(page, "Add a comment", "Unsent");

    renameProject();
    page.reload();

    assertThat(findField(page, "Add a comment")).hasValue("Unsent");
  }

  @Test
  void doesNotPollAnotherProjectThatTookItsName() {
    ProjectFixture project = review.project();
    Page page = review.openPage("");

    renameProject();
    review
        .api()
        .delete(project.project().legateApiPath("/former-names/" + project.project().fullName()));
    review.api().post("/api/v3/user/repos", Map.of("name", project.project().name()));
    project.pushMain();
    project.git().commitFile("other.txt", "a\n", "Change the other project");
    assertThat(project.pushReview(project.cluster().replica(), "bangalore/other"))
        .isEqualTo(review.number());
    triggerPoll(page);

    assertThat(page.locator("#outdated-banner")).isVisible();
  }

  private void renameProject() {
    review.api().patch(review.getApiPath(""), Map.of("name", "renamed"));
  }
}
