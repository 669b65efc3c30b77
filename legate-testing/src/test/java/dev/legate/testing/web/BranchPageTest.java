package dev.legate.testing.web;

import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import dev.legate.testing.client.StockGit;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BranchPageTest extends ReviewBrowserBase {
  @Test
  void renamesABranch() {
    StockGit git = review.project().git();
    git.run("push", "origin", "HEAD:refs/heads/bangalore/saved");
    Page page = review.openProjectPage("/branches?q=saved");

    page.locator("summary:text-is('Rename')").click();
    fillField(page, "New name of bangalore/saved", "saved");
    submitForm(page, "Rename branch");

    assertThat(git.listRemoteRefs("origin"))
        .containsKey("refs/heads/saved")
        .doesNotContainKey("refs/heads/bangalore/saved");
  }

  @Test
  void warnsBeforeDeletingTheTargetOfAnOpenReview() {
    review.project().git().run("push", "origin", "HEAD^:refs/heads/bangalore/base");
    review
        .api()
        .send("PATCH", review.getApiPath("/pulls/%d"), Map.of("base", "bangalore/base"))
        .requireSuccess();
    Page page = review.openProjectPage("/branches?q=base");

    page.locator("summary:text-is('Delete')").click();

    assertThat(page.locator("details[open]").innerText())
        .contains("target of 1 open review", "#" + review.number());
  }

  @Test
  void deletesBranchOnlyWithTheDisplayedReviews() {
    StockGit git = review.project().git();
    git.run("push", "origin", "HEAD:refs/heads/frankfurt/shared");
    Page page = review.openProjectPage("/branches?q=shared");
    ProjectFixture project = review.project();
    project
        .cluster()
        .primary()
        .api(project.reviewer())
        .post(
            review.getApiPath("/pulls"),
            Map.of("head", "frankfurt/shared", "base", "main", "title", "New"));

    page.locator("summary:text-is('Delete')").click();
    Chromium.findButton(page, "Delete branch").click();

    assertThat(page.locator("[role=alert]").innerText())
        .contains("open review", project.reviewer().login());
    project.cluster().awaitConvergence();
    page.reload();
    page.locator("summary:text-is('Delete')").click();
    submitForm(page, "Delete branch");
    assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/frankfurt/shared");
  }

  @Test
  void deletesBranchOnlyAtTheDisplayedCommit() {
    StockGit git = review.project().git();
    Page page = review.openProjectPage("/branches?q=change");
    git.commitFile("more.txt", "1\n", "Add more");
    git.run("push", "origin", "HEAD:bangalore/change");

    page.locator("summary:text-is('Delete')").click();
    Chromium.findButton(page, "Delete branch").click();
    page.locator("[role=alert]").waitFor();
    page.reload();
    assertThat(page.locator(".item-list").innerText()).contains("committed", "2 ahead, 0 behind");
    page.locator("summary:text-is('Delete')").click();
    submitForm(page, "Delete branch");

    assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/bangalore/change");
  }
}
