package dev.legate.testing.web;

import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import dev.legate.testing.client.StockGit;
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
}
