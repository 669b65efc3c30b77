package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.submitForm;
import static dev.legate.testing.web.Chromium.triggerPoll;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Open pages follow the server without a reload. */
class LivePageTest extends ReviewBrowserBase {
  @Test
  void followsCutAndHealing() {
    ProjectFixture fixture = review.project();
    var cluster = fixture.cluster();
    cluster.awaitConvergence();
    Page sites =
        chromium.openPage(
            cluster.replica(), cluster.admin(), "/-/sites?q=" + fixture.project().fullName());
    Page members = review.openProjectPage("/settings/members");
    fillField(members, "Login", "typed");
    assertThat(sites.locator("#link-frankfurt .badge")).hasText("connected");

    cluster.cutLinkAndAwaitDetection();
    fixture.git().run("push", "origin", "HEAD:bangalore/work");
    Page audit = review.openProjectPage("/settings/audit");
    Page branches = review.openProjectPage("/branches");

    assertThat(sites.locator("#link-frankfurt .badge")).hasText("disconnected");
    assertThat(sites.locator("#link-frankfurt .metric").first()).hasText("1 record");
    assertThat(sites.locator("#nodes .badge.success")).hasCount(3);
    assertThat(sites.locator("#projects")).containsText("1 pending record");
    assertThat(members.getByText("Changing permissions needs frankfurt")).isVisible();
    assertThat(findButton(members, "Add member")).isDisabled();
    assertThat(audit.locator(".pending")).hasCount(1);
    assertThat(branches.locator(".badge.warning:visible"))
        .hasText(new String[] {"read-only now", "pending"});

    Page signIn = review.openPage("");
    signIn.navigate("/login");
    fillField(signIn, "Access token", "unknown");
    findButton(signIn, "Sign in").click();
    assertThat(signIn.locator("main")).containsText("Use an older token");

    cluster.healLink();
    cluster.awaitConvergence();

    for (Page page : List.of(sites, members, audit, branches)) {
      triggerPoll(page);
      assertThat(page.locator(".warning:visible")).hasCount(0);
    }
    assertThat(findButton(members, "Add member")).isEnabled();
    assertThat(findField(members, "Login")).hasValue("typed");

    sites.context().setOffline(true);
    triggerPoll(sites);
    assertThat(sites.getByText("may be out of date")).isVisible();
  }

  @Test
  void enablesMergeOfShownRevisionOnly() {
    Page page = review.openProjectPage("/settings/protection");
    fillField(page, "Required approvals", "0");
    page.locator("[name=required_statuses]").first().fill("ci");
    submitForm(page, "Save rule");
    page.navigate(review.getPath(""));
    page.getByText("Edit commit message").click();
    fillField(page, "Commit title", "Typed title");
    assertThat(findButton(page, "Merge")).isDisabled();

    reportSuccess(review.headId());
    triggerPoll(page);
    assertThat(page.locator("#merge")).containsText("Ready to merge");
    assertThat(findButton(page, "Merge")).isEnabled();
    assertThat(findField(page, "Commit title")).isFocused();

    String unseenId = review.project().git().commitFile("more.txt", "more\n", "Add more");
    review.project().git().run("push", "origin", "HEAD:bangalore/change");
    reportSuccess(unseenId);
    triggerPoll(page);
    assertThat(page.locator("#merge-buttons")).hasText("See revision 2 before merging");

    page.reload();
    assertThat(findField(page, "Commit title")).hasValue("Typed title");
    review.api().put(review.getApiPath("/pulls/%d/merge"), Map.of());
    triggerPoll(page);
    assertThat(page.locator("#review-state")).hasText("Merged");
    assertThat(page.locator("#merge form")).isHidden();
  }

  private void reportSuccess(String commitId) {
    review
        .project()
        .cluster()
        .replica()
        .api(review.project().reviewer())
        .post(
            review.getApiPath("/statuses/" + commitId),
            Map.of("state", "success", "context", "ci"));
  }
}
