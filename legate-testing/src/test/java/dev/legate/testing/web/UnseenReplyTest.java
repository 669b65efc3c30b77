package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A resolution covers only the comments that its user's page showed. */
class UnseenReplyTest extends ReviewBrowserBase {
  private long threadId;
  private Page page;

  @BeforeEach
  void openPageWithThread() {
    threadId =
        review
            .api()
            .post(
                review.getApiPath("/pulls/%d/comments"),
                Map.of("path", "lines.txt", "line", 1, "body", "Why?"))
            .path("id")
            .asLong();
    chromium.disableLiveUpdates();
    page = review.openPage("/files");
    assertThat(page.locator(".thread")).containsText("Why?");
  }

  @Test
  void resolvingShowsUnseenReplyAndKeepsThreadOpen() {
    addReply();

    findButton(page, "Resolve").click();

    assertThreadIsOpen();
    assertThat(chromium.listQuestions()).singleElement().asString().contains("has a new reply");
    findButton(page, "Resolve").click();
    assertThat(page.locator(".thread > summary")).containsText("resolved · 2 comments");
  }

  @Test
  void draftDoesNotResolveLaterReply() {
    page.locator(".thread summary.button").click();
    fillField(page, "Write a reply", "Done.");
    findField(page, "Resolve the thread").check();
    findButton(page, "Save draft").click();
    assertThat(page.locator("#review-menu")).containsText("1 draft");
    addReply();

    page.locator("#review-menu").click();
    submitForm(page, "Publish review");

    assertThreadIsOpen();
  }

  @Test
  void applyingSuggestionDoesNotResolveUnseenReply() {
    review
        .api()
        .patch(
            review.getApiPath("/pulls/comments/" + threadId),
            Map.of("body", "```suggestion\nSuggested\n```"));
    page.reload();
    addReply();

    submitForm(page, "Apply suggestion");

    assertThreadIsOpen();
  }

  private void addReply() {
    review
        .project()
        .cluster()
        .replica()
        .api(review.project().reviewer())
        .post(
            review.getApiPath("/pulls/%d/comments/" + threadId + "/replies"),
            Map.of("body", "Still wrong."));
  }

  private void assertThreadIsOpen() {
    assertThat(page.locator(".thread")).containsText("Still wrong.");
    Assertions.assertThat(page.locator(".thread > summary").innerText()).doesNotContain("resolved");
    assertThat(page.locator(".thread .markdown").getByText("Still wrong.")).isVisible();
  }
}
