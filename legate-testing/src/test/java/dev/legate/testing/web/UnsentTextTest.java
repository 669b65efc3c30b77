package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.findLineNumber;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Typed text stays where it was typed until it is sent, and not afterwards. */
class UnsentTextTest extends ReviewBrowserBase {
  @Test
  void restoresCommentOnItsRange() {
    Page page = review.openPage("/files");
    findLineNumber(page, 2).dragTo(findLineNumber(page, 4));
    fillField(page, "Write a comment", "```suggestion\nbcd\n```");
    page.reload();
    assertThat(page.locator("tr:has([data-new='4']) + tr form")).containsText("lines 2 to 4");

    findLineNumber(page, 4).click();
    page.keyboard().type("Only this line.");
    findButton(page, "Comment now").last().click();
    assertThat(page.locator(".thread")).containsText("Line 4");
    assertThat(page.locator(".new-comment")).containsText("lines 2 to 4");

    review.project().git().commitFile("lines.txt", "0\na\nb\nc\nd\ne\n", "Shift the lines");
    review.project().git().run("push", "origin", "HEAD:bangalore/change");
    page.reload();
    assertThat(page.locator(".new-comment")).containsText("lines 2 to 4 (lines.txt, revision 1)");
    submitForm(page, "Comment now");
    assertThat(page.locator(".suggestion del")).hasText(new String[] {"b", "c", "d"});
  }

  @Test
  void keepsReplyUntilItIsSent() {
    review
        .api()
        .post(
            review.getApiPath("/pulls/%d/comments"),
            Map.of("body", "Why?", "path", "lines.txt", "line", 1));
    Page page = review.openPage("/files");
    page.locator("summary:text-is('Reply')").click();
    fillField(page, "Write a reply", "Because.");

    followLink(page, "Conversation");
    assertThat(findField(page, "Write a reply")).hasValue("Because.");
    findButton(page, "Reply now").click();

    assertThat(page.locator(".comment")).hasCount(2);
    assertThat(page.getByLabel("Write a reply")).hasValue("");
    page.reload();
    assertThat(page.getByLabel("Write a reply")).hasValue("");
  }

  @Test
  void asksBeforePublishingWithoutTypedComment() {
    Page page = review.openPage("/files");
    findLineNumber(page, 1).click();
    fillField(page, "Write a comment", "Half a thought");
    followLink(page, "Conversation");

    page.locator("#review-menu").click();
    fillField(page, "Summary", "Done.");
    submitForm(page, "Publish review");

    assertThat(chromium.listQuestions())
        .singleElement()
        .asString()
        .contains("Half a thought")
        .doesNotContain("Done.");
    followLink(page, "Files");
    assertThat(findField(page, "Write a comment")).hasValue("Half a thought");
  }

  @Test
  void restoresChoicesWithTheirText() {
    ProjectFixture project = review.project();
    Page page =
        chromium.openPage(project.cluster().replica(), project.reviewer(), review.getPath(""));
    findField(page, "Merge method").selectOption("squash");
    findField(page, "Delete the branch").check();
    page.locator("#review-menu").click();
    findField(page, "Approve").check();
    fillField(page, "Summary", "Good.");

    page.reload();

    assertThat(findField(page, "Merge method")).hasValue("squash");
    assertThat(findField(page, "Delete the branch")).isChecked();
    page.locator("#review-menu").click();
    assertThat(findField(page, "Approve")).isChecked();

    project.git().commitFile("lines.txt", "other\n", "Replace the lines");
    project.git().run("push", "origin", "HEAD:bangalore/change");
    page.reload();

    page.locator("#review-menu").click();
    assertThat(findField(page, "Summary")).hasValue("Good.");
    assertThat(findField(page, "No vote")).isChecked();
  }

  @Test
  void asksOnlyOnceAboutReplyToDeletedThread() {
    JsonNode comment =
        review
            .api()
            .post(
                review.getApiPath("/pulls/%d/comments"),
                Map.of("body", "Why?", "path", "lines.txt", "line", 1));
    Page page = review.openPage("/files");
    page.locator("summary:text-is('Reply')").click();
    fillField(page, "Write a reply", "Because.");
    review.api().delete(review.getApiPath("/pulls/comments/" + comment.path("id")));

    for (String summary : List.of("First", "Second")) {
      page.locator("#review-menu").click();
      fillField(page, "Summary", summary);
      submitForm(page, "Publish review");
    }

    assertThat(chromium.listQuestions()).singleElement().asString().contains("Because.");
  }
}
