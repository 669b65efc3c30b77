package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A form on an older page changes only what its user changed. */
class StaleFormTest extends ReviewBrowserBase {
  @Test
  void keepsVisibilityWhenSavingDescription() {
    String path = review.getApiPath("");
    review.api().patch(path, Map.of("visibility", "internal"));
    Page page = review.openProjectPage("/settings");
    review.api().patch(path, Map.of("visibility", "private"));

    fillField(page, "Description", "Ledger");
    submitForm(page, "Save");

    assertThat(findField(page, "Description")).hasValue("Ledger");
    assertThat(review.api().get(path).path("visibility").asText()).isEqualTo("private");
  }

  @Test
  void replacesNewerDescriptionOnlyAfterShowingIt() {
    String path = review.getApiPath("/pulls/%d");
    review.api().patch(path, Map.of("body", "\nFirst\r\nversion\n"));
    Page page = review.openPage("");
    review.api().patch(path, Map.of("body", "Second version"));
    findButton(page, "Edit review").click();
    fillField(page, "Title", "Better title");
    submitForm(page, "Save");
    assertThat(page.locator("h1")).containsText("Better title");
    assertThat(review.api().get(path).path("body").asText()).isEqualTo("Second version");

    findButton(page, "Edit review").click();
    fillField(page, "Description", "My version");
    review.api().patch(path, Map.of("body", "Third version"));
    page.reload();
    findButton(page, "Save").click();
    assertThat(page.locator("[role=alert]")).containsText("Third version");
    submitForm(page, "Save");
    assertThat(review.api().get(path).path("body").asText()).isEqualTo("My version");
  }

  @Test
  void reportsNewerEditOfComment() {
    chromium.disableLiveUpdates();
    JsonNode comment =
        review.api().post(review.getApiPath("/issues/%d/comments"), Map.of("body", "First"));
    Page page = review.openPage("");
    review
        .api()
        .patch(
            review.getApiPath("/issues/comments/" + comment.path("id")), Map.of("body", "Second"));

    findButton(page, "Edit").click();
    fillField(page, "Edit the comment", "Third");
    findButton(page, "Save").click();

    assertThat(page.locator("[role=alert]")).containsText("Second");
    assertThat(findField(page, "Edit the comment")).hasValue("Third");
  }

  @Test
  void keepsStricterRule() {
    Page page = review.openProjectPage("/settings/protection");
    Page other = review.openProjectPage("/settings/protection");
    fillField(other, "Required approvals", "3");
    submitForm(other, "Save rule");

    findField(page, "Require approval from CODEOWNERS").check();
    submitForm(page, "Save rule");
    page.getByText("New rule").click();
    page.getByPlaceholder("release/*").fill("refs/heads/main");
    findButton(page, "Add rule").click();
    assertThat(page.locator("[role=alert]")).containsText("already has a rule");
    submitForm(page, "Discard");
    assertThat(findField(page, "Required approvals")).hasValue("3");
    assertThat(findField(page, "Require approval from CODEOWNERS")).isChecked();

    submitForm(page, "Delete rule");
    findButton(other, "Save rule").click();
    assertThat(other.locator("[role=alert]")).containsText("has been deleted");
  }

  @Test
  void keepsNewerPermissionOfMember() {
    String login = review.project().reviewer().login();
    Page page = review.openProjectPage("/settings/members");
    fillField(page, "Login", login);
    findField(page, "Permission of the new member").selectOption("read");
    findButton(page, "Add member").click();
    assertThat(page.locator("[role=alert]")).containsText("already has the permission write");

    review.api().delete(review.getApiPath("/collaborators/" + login));
    submitForm(page, "Save");

    assertThat(page.locator(".item-list")).hasText("No user or team has been added.");
  }

  @Test
  void keepsWebhookInactiveWhenSavingEvents() {
    String suffix = createHook();
    Page page = review.openProjectPage("/settings" + suffix);
    review.api().patch(review.getApiPath(suffix), Map.of("active", false));

    findField(page, "status").check();
    submitForm(page, "Save webhook");

    assertThat(findField(page, "status")).isChecked();
    assertThat(findField(page, "Active")).not().isChecked();
  }

  @Test
  void warnsAboutEachChangeThatItWouldReplace() {
    Page first = review.openProjectPage("/settings/protection");
    Page second = review.openProjectPage("/settings/protection");
    fillField(first, "Required approvals", "2");
    submitForm(first, "Save rule");
    fillField(second, "Required approvals", "3");
    findStatusesField(second).fill("ci/build");
    findButton(second, "Save rule").click();
    assertThat(second.locator("[role=alert]")).containsText("required approvals");

    findStatusesField(first).fill("ci/security");
    submitForm(first, "Save rule");
    findButton(second, "Save rule").click();

    assertThat(second.locator("[role=alert]")).containsText("ci/security");
    submitForm(second, "Save rule");
    assertThat(findField(second, "Required approvals")).hasValue("3");
    assertThat(findStatusesField(second)).hasValue("ci/build");
  }

  @Test
  void warnsBeforeReplacingNewerSecretOfWebhook() {
    String suffix = createHook();
    Page page = review.openProjectPage("/settings" + suffix);
    Page other = review.openProjectPage("/settings" + suffix);
    fillField(other, "Secret", "colleague");
    submitForm(other, "Save webhook");

    fillField(page, "Secret", "mine");
    findButton(page, "Save webhook").click();

    assertThat(page.locator("[role=alert]")).containsText("secret has changed");
    assertThat(page.locator("[role=alert]")).not().containsText("colleague");
    submitForm(page, "Save webhook");
  }

  @Test
  void keepsUnsavedRowWhenAnotherIsSaved() {
    String login = review.project().reviewer().login();
    Page page = review.openProjectPage("/settings/members");
    findField(page, "Permission of " + login).selectOption("read");

    fillField(page, "Login", review.project().cluster().createUser("mira").login());
    submitForm(page, "Add member");

    assertThat(findField(page, "Permission of " + login)).hasValue("read");
    assertThat(page.locator("[data-unsaved]:visible")).hasCount(1);
    submitForm(page, "Discard");
    assertThat(findField(page, "Permission of " + login)).hasValue("write");
    assertThat(page.locator("[data-unsaved]:visible")).hasCount(0);
  }

  @Test
  void keepsUnsavedRuleWhenAnotherIsAdded() {
    Page page = review.openProjectPage("/settings/protection");
    fillField(page, "Required approvals", "4");
    findField(page, "Allow no merge commits").check();

    page.getByText("New rule").click();
    page.getByPlaceholder("release/*").fill("stable");
    submitForm(page, "Add rule");

    Locator rule = page.locator("form:has([name=pattern][value=main])");
    assertThat(rule.getByLabel("Required approvals")).hasValue("4");
    assertThat(rule.getByLabel("Allow no merge commits")).isChecked();
    assertThat(page.locator("[data-unsaved]:visible")).hasCount(1);
  }

  @Test
  void sendsNoPingWhileWebhookHasUnsavedUrl() {
    Page page = review.openProjectPage("/settings" + createHook());

    fillField(page, "Payload URL", review.project().cluster().replica().url() + "/api/other");

    assertThat(findButton(page, "Send a ping")).isDisabled();
    submitForm(page, "Save webhook");
    assertThat(findButton(page, "Send a ping")).isEnabled();
  }

  private static Locator findStatusesField(Page page) {
    return page.locator("[name=required_statuses]:visible");
  }

  /** Returns the new hook's path below the project. */
  private String createHook() {
    String url = review.project().cluster().replica().url() + "/api/absent";
    return "/hooks/"
        + review
            .api()
            .post(review.getApiPath("/hooks"), Map.of("config", Map.of("url", url)))
            .path("id");
  }
}
