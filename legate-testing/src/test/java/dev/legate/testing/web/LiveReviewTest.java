package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.findLineNumber;
import static dev.legate.testing.web.Chromium.submitForm;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Clock;
import com.microsoft.playwright.Page;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open review shows what others write, and leaves alone what its user is typing. */
class LiveReviewTest extends ReviewBrowserBase {
  @Test
  void showsCommentVoteAndStatusWithinOneCheckInterval() {
    Page page = review.openPage("");
    page.clock().install(new Clock.InstallOptions().setTime(0L));
    page.clock().pauseAt(60_000L);
    page.reload();
    fillField(page, "Add a comment", "Half a");
    addComment("From a colleague");
    review.reviewerApi().post(review.getApiPath("/pulls/%d/reviews"), Map.of("event", "APPROVE"));
    reportStatus("failure");

    page.clock().runFor(1000L);

    assertThat(page.locator("#timeline")).containsText("From a colleague");
    assertThat(page.locator("#reviewers")).containsText("approved revision 1");
    assertThat(page.locator("#merge-checks")).containsText("ci failed");
    page.keyboard().type(" thought");
    assertThat(findField(page, "Add a comment")).hasValue("Half a thought");
  }

  @Test
  void showsStatusThatArrivesAlone() {
    Page page = review.openPage("/commits");

    reportStatus("success");

    assertThat(page.locator("#revisions")).containsText("ci passed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/files"})
  void keepsCaretOfReplyWhileItsThreadChanges(String tab) {
    long threadId = review.startThread("lines.txt", 2, "Why?");
    Page page = review.openPage(tab);
    typeReply(page, "Becse.");
    IntStream.range(0, 3).forEach(_ -> page.keyboard().press("ArrowLeft"));

    review.startThread("lines.txt", 1, "Another thread");
    review
        .reviewerApi()
        .post(
            review.getApiPath("/pulls/%d/comments/" + threadId + "/replies"),
            Map.of("body", "Never mind."));
    review
        .reviewerApi()
        .put(
            review
                .project()
                .project()
                .legateApiPath(
                    "/reviews/%d/threads/%d/resolution".formatted(review.number(), threadId)),
            Map.of());

    assertThat(page.locator("#thread-" + threadId)).containsText("resolved · 2 comments");
    assertThat(page.locator(".thread")).hasCount(2);
    page.keyboard().type("au");
    assertThat(findField(page, "Write a reply")).hasValue("Because.");
    findButton(page, "Reply now").click();
    assertThat(page.locator("#thread-" + threadId + " .comment")).hasCount(3);
  }

  @Test
  void keepsTypedLabelAndNewCommentOnLine() {
    Page conversation = review.openPage("");
    Page files = review.openPage("/files");
    fillField(conversation, "Add labels", "typed");
    findLineNumber(files, 3).click();
    files.keyboard().type("Mine");

    review.api().post(review.getApiPath("/issues/%d/labels"), List.of("theirs"));
    review.startThread("lines.txt", 3, "Theirs");

    assertThat(conversation.locator("#labels .badge")).hasText("theirs");
    assertThat(findField(conversation, "Add labels")).hasValue("typed");
    assertThat(findField(conversation, "Add labels")).isFocused();
    assertThat(files.locator("tr:has([data-new='3']) + tr .thread")).containsText("Theirs");
    assertThat(files.locator("#comment-count")).hasText("· 1 comment");
    files.keyboard().type(" too");
    assertThat(findField(files, "Write a comment")).hasValue("Mine too");
  }

  @Test
  void showsThreadOnCollapsedLineAndRemovesItAgain() {
    String lines = "line\n".repeat(60);
    var git = review.project().git();
    git.run("reset", "--hard", "HEAD^");
    git.commitFile("long.txt", lines, "Add a long file");
    review.project().pushMain();
    git.commitFile("long.txt", "first\n" + lines, "Add a line");
    git.run("push", "--force", "origin", "HEAD:bangalore/change");
    Page page = review.openPage("/files");
    assertThat(page.locator("[data-new='30']")).hasCount(0);

    long threadId = review.startThread("long.txt", 30, "Far below");

    assertThat(page.locator("tr:has([data-new='30']) + tr .thread")).containsText("Far below");
    review.reviewerApi().delete(review.getApiPath("/pulls/comments/" + threadId));
    assertThat(page.locator(".thread")).hasCount(0);
  }

  @Test
  void keepsReplyToDeletedThreadInPlaceAndThroughReload() {
    long threadId = review.startThread("lines.txt", 1, "Why?");
    Page page = review.openPage("/files");
    typeReply(page, "Because");

    review.reviewerApi().delete(review.getApiPath("/pulls/comments/" + threadId));

    assertThat(page.locator(".thread [role=alert]")).containsText("deleted");
    page.keyboard().type(".");
    page.reload();
    assertThat(findField(page, "Your unsent text")).hasValue("Because.");
    submitForm(page, "Send reply");
    assertThat(page.locator(".thread .comment")).containsText("Because.");
    assertThat(page.locator("#orphaned-text form")).hasCount(0);
  }

  @Test
  void keepsReplyWhenItsUserDeletesTheThread() {
    review.startThread("lines.txt", 1, "Why?");
    Page page = review.openPage("");
    typeReply(page, "Because.");

    findButton(page, "Delete").click();

    assertThat(findField(page, "Your unsent text")).hasValue("Because.");
    findButton(page, "Discard").click();
    page.reload();
    assertThat(page.locator("#orphaned-text form")).hasCount(0);
  }

  @Test
  void offersEditOfDeletedCommentAsNewComment() {
    JsonNode comment =
        review.api().post(review.getApiPath("/issues/%d/comments"), Map.of("body", "First"));
    Page page = review.openPage("");
    findButton(page, "Edit").click();
    fillField(page, "Edit the comment", "A long edit");
    review.api().delete(review.getApiPath("/issues/comments/" + comment.path("id")));

    page.reload();
    submitForm(page, "Send as a comment");

    assertThat(page.locator(".comment > .markdown")).hasText("A long edit");
  }

  private static void typeReply(Page page, String text) {
    page.locator("summary:text-is('Reply')").click();
    assertThat(findField(page, "Write a reply")).isFocused();
    page.keyboard().type(text);
  }

  private void addComment(String body) {
    review.reviewerApi().post(review.getApiPath("/issues/%d/comments"), Map.of("body", body));
  }

  private void reportStatus(String state) {
    review
        .reviewerApi()
        .post(
            review.getApiPath("/statuses/" + review.headId()),
            Map.of("state", state, "context", "ci"));
  }
}
