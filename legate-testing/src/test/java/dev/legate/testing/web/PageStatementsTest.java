package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.submitForm;
import static dev.legate.testing.web.Chromium.triggerPoll;

import com.microsoft.playwright.Page;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pages state only what is true, and offer only what works. */
class PageStatementsTest extends ReviewBrowserBase {
  private final TestCluster cluster = TestCluster.shared();

  @Test
  void countsOnlyViewedFilesThatItShows() {
    Page page = review.openPage("/files");
    findField(page, "Viewed").check();
    assertThat(page.locator("#viewed-count")).hasText("1");
    review.project().git().commitFile("other.txt", "text\n", "Add a file");
    review.project().git().run("push", "origin", "HEAD:bangalore/change");

    page.navigate(review.getPath("/files?from=1&to=2"));

    assertThat(page.locator("#viewed-count")).hasText("0");
  }

  @Test
  void saysThatTokenCannotOutlastTheCredentialOfTheSession() {
    Page page = signInWithScopes("repo", "user");
    page.navigate("/settings/tokens");
    fillField(page, "Name", "laptop");
    fillField(page, "Lifetime in days", "3650");

    findButton(page, "Create token").click();

    assertThat(page.locator("main")).containsText("expires earlier than you asked");
  }

  @Test
  void offersNoCredentialPagesToASessionWithoutTheirScope() {
    Page page = signInWithScopes("repo");

    assertThat(page.locator(".masthead")).containsText("sign in with the scope user");
    assertThat(page.locator("[href='/settings/tokens']")).hasCount(0);
  }

  @Test
  void disablesFlaggedEntriesDuringACut() {
    cluster.cutLinkAndAwaitDetection();

    Page page = chromium.openPage(cluster.replica(), cluster.admin(), "/-/audit");

    assertThat(findField(page, "Only flagged entries")).isDisabled();
  }

  @Test
  void leadsFromHistoryOfEmptyProjectToItsInstructions() {
    TestUser user = review.project().author();
    TestProject empty = cluster.createProject(user);

    Page page = chromium.openPage(cluster.replica(), user, "/" + empty.fullName() + "/commits");

    assertThat(page.locator("h1")).hasText("Push the first commit");
  }

  @Test
  void refusesOwnerAsMemberAndLeadsRemovedAdministratorToTheProjects() {
    TestUser member = review.project().reviewer();
    review
        .api()
        .put(review.getApiPath("/collaborators/" + member.login()), Map.of("permission", "admin"));
    Page page =
        chromium.openPage(cluster.replica(), member, review.project().getPath("/settings/members"));
    fillField(page, "Login", review.project().author().login());
    findButton(page, "Add member").click();
    assertThat(page.locator("[role=alert]")).containsText("always an administrator");

    submitForm(page, "Remove");

    assertThat(page.locator("h1")).hasText("Projects");
  }

  @Test
  void offersNoBranchChangeAfterArchiving() {
    Page page = review.openProjectPage("/settings");

    submitForm(page, "Archive project");
    page.navigate(review.project().getPath("/branches"));

    assertThat(page.locator(".item-list")).containsText("bangalore/change");
    assertThat(page.locator(".item-list summary")).hasCount(0);
  }

  @Test
  void marksOmittedAndDeletedProjectsOnTheSitesPage() {
    TestUser owner = cluster.createUser("mira");
    IntStream.range(0, 11).forEach(_ -> cluster.createProject(owner));
    Page page =
        chromium.openPage(cluster.primary(), cluster.admin(), "/-/sites?q=" + owner.login());
    assertThat(page.locator("#projects")).containsText("Only the first 10 projects");

    String name = page.locator("#projects .title-link").first().innerText();
    cluster.primary().api(owner).delete("/api/v3/repos/" + name);
    triggerPoll(page);

    assertThat(page.locator("#projects")).containsText("No longer exists");
    assertThat(page.locator("#outdated-banner")).isHidden();
  }

  @Test
  void refusesHeadAsDefaultBranch() {
    Page page = review.openProjectPage("/settings");

    fillField(page, "Default branch", "HEAD");
    findButton(page, "Save").click();

    assertThat(page.locator("[role=alert]")).containsText("not a valid branch name");
  }

  @Test
  void leadsFromCloneUrlToTheProject() {
    assertThat(review.openProjectPage(".git").locator("main")).containsText("README.md");
  }

  @Test
  void suggestsMergeWhenReadyOnlyUntilItIsChosen() {
    cluster.cutLinkAndAwaitDetection();
    Page page = review.openPage("");
    assertThat(page.locator("#merge-checks")).containsText("choose");

    submitForm(page, "Merge when ready");

    assertThat(page.locator("#merge-checks")).containsText("disconnected");
    assertThat(page.locator("#merge-checks")).not().containsText("choose");
  }

  /** Signs in with a token that expires in 30 days. */
  private Page signInWithScopes(String... scopes) {
    String login = review.project().author().login();
    String token =
        cluster
            .primary()
            .api(cluster.admin())
            .post(
                "/api/v3/admin/users/" + login + "/authorizations",
                Map.of(
                    "scopes",
                    List.of(scopes),
                    "expires_at",
                    Instant.now().plus(Duration.ofDays(30)).toString()))
            .path("token")
            .asText();
    return chromium.openPage(cluster.primary(), new TestUser(login, token), "/");
  }
}
