package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.awaitPageLoad;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.followLink;

import com.microsoft.playwright.Locator.ClickOptions;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.KeyboardModifier;
import dev.legate.testing.client.StockGit;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class CodeNavigationTest extends ReviewBrowserBase {
  @Test
  void findsFileAndLinksToRangeOfLines() {
    Page page = review.openProjectPage("/tree/bangalore/change");

    page.getByText("Go to file").click();
    fillField(page, "Parts of a path", "TXT lin");
    assertThat(page.locator("[data-options*=file-options] a")).hasText(new String[] {"lines.txt"});
    followLink(page, "lines.txt");
    page.locator("#L4 a").click();
    page.locator("#L2 a").click(new ClickOptions().setModifiers(List.of(KeyboardModifier.SHIFT)));
    followLink(page, "Permalink");

    assertThat(page).hasURL(Pattern.compile(review.headId() + "/lines.txt#L2-L4$"));
    assertThat(page.locator(".linked .code")).hasText(new String[] {"b", "c", "d"});
  }

  @Test
  void choosesAmongManyFilesWithKeyboardAndFollowsRename() throws IOException {
    StockGit git = review.project().git();
    for (int index = 10; index < 70; index++) {
      Files.writeString(git.directory().resolve("part-" + index), "Part " + index);
    }
    git.run("add", ".");
    git.run("commit", "--message=Add parts");
    git.run("mv", "lines.txt", "letters.txt");
    git.run("commit", "--message=Rename lines");
    review.project().pushMain();
    Page page = review.openProjectPage("");

    page.getByText("Go to file").click();
    fillField(page, "Parts of a path", "part");
    assertThat(page.locator("[data-options*=file-options] a").first()).hasText("part-10");
    assertThat(page.locator("[data-options*=file-options]")).containsText("first 50 matches");
    page.keyboard().press("ArrowDown");
    page.keyboard().press("ArrowDown");
    awaitPageLoad(page, () -> page.keyboard().press("Enter"));
    assertThat(page).hasURL(Pattern.compile("/part-11$"));

    page.getByText("Go to file").click();
    fillField(page, "Parts of a path", "letters");
    awaitPageLoad(page, () -> page.keyboard().press("Enter"));
    followLink(page, "History");
    followLink(page, "Earlier history, as lines.txt");
    assertThat(page.locator("main")).containsText("Add lines");
  }

  @Test
  void searchesTextFiles() {
    StockGit git = review.project().git();
    git.commitFile("src/menu.txt", "tea\r\n<b>Café</b>\r\n", "Add a menu");
    git.commitFile("binary", "café\0", "Add a binary file");
    git.commitFile("many.txt", "again\n".repeat(600), "Add many matches");
    review.project().pushMain();
    Page page = review.openProjectPage("");

    fillField(page, "Search in files", "CAFÉ");
    awaitPageLoad(page, () -> findField(page, "Search in files").press("Enter"));
    assertThat(page.locator(".code")).hasText(new String[] {"<b>Café</b>"});
    followLink(page, "2");
    assertThat(page.locator(".linked .code")).hasText("<b>Café</b>");

    page.navigate(review.project().getPath("/search/main?q=again"));
    assertThat(page.locator(".code")).hasCount(500);
    assertThat(page.locator("main")).containsText("matches may be missing");
  }

  @Test
  void showsCommitLinkInBlameBesideLongAuthorName() {
    StockGit git = review.project().git();
    git.run("commit", "--amend", "--no-edit", "--author", "Long ".repeat(30) + "<a@example.com>");
    review.project().pushMain();

    Page page = review.openProjectPage("/blame/main/lines.txt");

    assertThat(page.locator(".blame a")).isInViewport();
  }

  @Test
  void keepsRangeOfLinesThroughSignInBlameAndPermalink() {
    Page page = review.openProjectPage("/blame/main/README.md#L1");
    assertThat(page).hasURL(Pattern.compile("#L1$"));

    followLink(page, "View file");
    followLink(page, "Permalink");

    assertThat(page.locator(".linked .code")).hasText("Hello");
  }
}
