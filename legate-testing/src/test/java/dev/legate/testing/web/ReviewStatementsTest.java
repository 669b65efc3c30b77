package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.submitForm;
import static dev.legate.testing.web.Chromium.triggerPoll;

import com.microsoft.playwright.Page;
import dev.legate.testing.cluster.TestCluster;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** The pages of a review say what happened, and do what they offer. */
class ReviewStatementsTest extends ReviewBrowserBase {
  private final TestCluster cluster = TestCluster.shared();

  @Test
  void showsCommentOnUnchangedLeftLineOfSplitComparison() {
    chromium.disableLiveUpdates();
    review.addRevision("lines.txt", "a\nb\nC\nd\ne\n");
    Page page = review.openPage("/files?from=1&to=2");
    submitForm(page, "Split");
    page.locator(".number:has(+ [data-old='2'])").click();
    fillField(page, "Write a comment", "On the left");

    findButton(page, "Comment now").click();

    assertThat(page.locator(".thread")).containsText("On the left");
    assertThat(page.locator(".new-comment")).hasCount(0);
  }

  @Test
  void shortcutMarksTheFileOnScreenAsViewed() {
    review.addRevision("a.txt", "line\n".repeat(200));
    review.addRevision("z.txt", "line\n".repeat(200));
    Page page = review.openPage("/files");
    page.keyboard().press("]");
    page.locator("[data-path='z.txt'] [data-new='150']").scrollIntoViewIfNeeded();

    page.keyboard().press("v");

    assertThat(page.locator(".file.collapsed .file-path")).hasText("z.txt");
  }

  @Test
  void refusesRebaseWithTypedTitleAndKeepsIt() {
    review.reviewerApi().post(review.getApiPath("/pulls/%d/reviews"), Map.of("event", "APPROVE"));
    Page page = review.openPage("");
    page.getByText("Edit commit message").click();
    fillField(page, "Commit title", "Typed title");
    findField(page, "Merge method").selectOption("rebase");

    findButton(page, "Merge").click();

    assertThat(page.locator("#merge [role=alert]")).containsText("rebase keeps the message");
    findField(page, "Merge method").selectOption("squash");
    submitForm(page, "Merge");
    Assertions.assertThat(
            review.api().get(review.getApiPath("/commits/main")).at("/commit/message").asText())
        .startsWith("Typed title");
  }

  @Test
  void primaryDescribesCutAndTakesVoteAndLabelOnReplicasReview() {
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    Page page =
        chromium.openPage(cluster.primary(), review.project().reviewer(), review.getPath(""));

    assertThat(page.locator(".banner:visible"))
        .containsText("You can comment on, vote on and label");
    assertThat(page.locator(".banner:visible")).containsText("also of reviews at frankfurt, wait");

    fillField(page, "Add labels", "urgent");
    Chromium.awaitPageLoad(page, () -> page.keyboard().press("Enter"));
    page.locator("#review-menu").click();
    findField(page, "Request changes").check();
    submitForm(page, "Publish review");
    assertThat(page.locator("#labels .badge")).hasText("urgent");
    assertThat(page.locator("#reviewers")).containsText("requested changes to revision 1");
  }

  @Test
  void tellsNoDeveloperToRetireSite() {
    ProjectFixture project = review.project();
    int number = project.pushReview(cluster.primary(), "frankfurt/change");
    cluster.cutLinkAndAwaitDetection();

    Page page =
        chromium.openPage(cluster.primary(), project.author(), project.getPath("/pull/" + number));

    assertThat(page.locator("#merge-checks")).containsText("votes at bangalore");
    assertThat(page.locator("body")).not().containsText("retire");
  }

  @Test
  void refusesVoteOnRevisionWhoseNumberHasAnotherCommit() {
    Page page =
        chromium.openPage(cluster.replica(), review.project().reviewer(), review.getPath(""));
    // A page of a history that a rescue has replaced names another head.
    page.locator("[name=head]").evaluate("input => input.value = '1'.repeat(40)");
    page.locator("#review-menu").click();
    findField(page, "Approve").check();

    findButton(page, "Publish review").click();

    assertThat(page.locator("[role=alert]")).containsText("no longer the commit");
    Assertions.assertThat(review.api().get(review.getApiPath("/pulls/%d/reviews"))).isEmpty();
  }

  @Test
  void showsFailedQueueRunAndThatTheServerCanceledTheRequest() {
    review
        .api()
        .put(
            review.getApiPath("/branches/main/protection"),
            Map.of(
                "merge_queue", true, "required_status_checks", Map.of("contexts", List.of("ci"))));
    reportStatus(review.headId(), "success");
    Page page = review.openPage("");
    submitForm(page, "Merge when ready");
    String queuedId =
        Awaitility.await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    review
                        .api()
                        .get(review.getApiPath("/git/matching-refs/heads/gh-readonly-queue")),
                refs -> !refs.isEmpty())
            .at("/0/object/sha")
            .asText();
    reportStatus(queuedId, "pending");
    assertThat(page.locator("#merge-checks")).containsText("ci running in the merge queue");

    reportStatus(queuedId, "failure");

    assertThat(page.locator("#merge-checks li:has(.danger)")).containsText("in the merge queue");
    assertThat(page.locator(".event").last())
        .containsText("Legate canceled the request of " + review.project().author().login());
  }

  @Test
  void showsMessageOfDismissal() {
    review
        .reviewerApi()
        .post(review.getApiPath("/pulls/%d/reviews"), Map.of("event", "REQUEST_CHANGES"));
    Page page = review.openPage("");
    page.getByText("Dismiss vote").click();
    page.getByPlaceholder("Reason").fill("Fixed in <b>another</b> review");

    submitForm(page, "Dismiss");

    assertThat(page.locator(".event").last()).containsText("Fixed in <b>another</b> review");
    assertThat(page.locator("#reviewers")).not().containsText("requested changes");
  }

  @Test
  void showsThatApprovalLostToConcurrentVeto() {
    String votesPath = review.getApiPath("/pulls/%d/reviews");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    cluster.primary().api(cluster.admin()).post(votesPath, Map.of("event", "REQUEST_CHANGES"));
    cluster.replica().api(cluster.admin()).post(votesPath, Map.of("event", "APPROVE"));
    Page page = review.openPage("");
    assertThat(page.locator("#timeline .badge.success")).containsText("approved");

    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(page.locator("#timeline .badge.danger")).containsText("requested changes");
    assertThat(page.locator("#timeline .badge.success")).hasCount(0);
    assertThat(page.locator("#timeline")).containsText("approved revision 1 (does not count)");
  }

  @Test
  void marksReleaseAsPendingUntilThePrimaryHasIt() {
    review.project().git().run("push", "origin", "HEAD:refs/tags/v1");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    review.api().post(review.getApiPath("/releases"), Map.of("tag_name", "v1"));

    Page page = review.openProjectPage("/releases");

    assertThat(page.locator("main .pending")).isVisible();
    cluster.healLink();
    cluster.awaitConvergence();
    triggerPoll(page);
    assertThat(page.getByText("✓ final")).isVisible();
  }

  private void reportStatus(String commitId, String state) {
    review
        .reviewerApi()
        .post(review.getApiPath("/statuses/" + commitId), Map.of("state", state, "context", "ci"));
  }
}
