package dev.legate.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import dev.legate.testing.client.StockGit;
import org.junit.jupiter.api.Test;

class RevisionComparisonPageTest extends ReviewBrowserBase {
  @Test
  void showsRemovedLinesOfTheOldRevisionAndOfTheTarget() {
    StockGit git = review.project().git();
    String context = "context\n".repeat(10);
    git.run("reset", "--hard", "HEAD^");
    git.commitFile("lines.txt", "fix\na\n" + context, "Add lines to the target");
    review.project().pushMain();
    git.commitFile("lines.txt", "a\n" + context + "b\nd\ne\n", "Resolve the conflict");
    git.run("push", "--force", "origin", "HEAD:bangalore/change");

    Page page = review.openPage("/files?from=1&to=2");
    Locator betweenHeads = page.locator(".file").first();
    Locator againstBase = page.locator(".file").last();
    assertThat(betweenHeads.locator(".code.deleted").allInnerTexts()).containsExactly("c");
    assertThat(againstBase.locator(".code.deleted").allInnerTexts()).containsExactly("fix");
    assertThat(againstBase.innerText()).contains("compared with the base");
    assertThat(page.locator(".file[data-commentable]").count()).isOne();

    againstBase.locator("[data-expand]").first().click();
    againstBase.locator(".code[data-old='8'][data-new='7']").waitFor();
  }
}
