package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.BoundingBox;
import dev.legate.testing.cluster.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReviewNavigationTest extends ReviewBrowserBase {
  @Test
  void clearsMentionOnClosedReview() {
    String login = review.project().author().login();
    review.api().patch(review.getApiPath("/pulls/%d"), Map.of("state", "closed"));
    review
        .reviewerApi()
        .post(review.getApiPath("/issues/%d/comments"), Map.of("body", "@" + login));
    Page page = review.openPage("");

    submitForm(page, "Stop waiting for " + login);

    assertThat(page.locator("#attention")).hasCount(0);
  }

  @Test
  void movesToThreadInFileThatIsNotLoaded() {
    for (String name : List.of("m", "n", "o", "p", "z")) {
      review.addRevision(name + ".txt", "line\n".repeat(900));
    }
    review.startThread("z.txt", 450, "Last");
    Page page = review.openPage("/files");
    assertThat(page.locator(".file[data-path='z.txt'] [data-lazy]")).hasCount(1);

    page.keyboard().press("N");

    assertThat(page.locator(".thread.cursor")).containsText("Last");
  }

  @Test
  void showsLinkedThreadBelowToolbar() {
    review.addRevision("long.txt", "line\n".repeat(300));
    review.startThread("long.txt", 150, "Middle");
    Page page = review.openPage("");

    followLink(page, "Show in the diff");

    assertThat(page.locator(".thread")).isInViewport();
    BoundingBox header = page.locator(".file:has(.thread) > .card-header").boundingBox();
    assertThat(page.locator(".thread").boundingBox().y)
        .isGreaterThanOrEqualTo(header.y + header.height);
  }

  @Test
  void cherryPicksAndReverts() {
    review.project().git().run("push", "origin", "HEAD~:refs/heads/bangalore/stable");
    review.reviewerApi().post(review.getApiPath("/pulls/%d/reviews"), Map.of("event", "APPROVE"));
    review.api().put(review.getApiPath("/pulls/%d/merge"), Map.of());
    Page page = review.openPage("");

    fillField(page, "Branch for the cherry-pick", "bangalore/stable");
    submitForm(page, "Cherry-pick");
    assertThat(page.locator("main")).containsText("Cherry-picked from #");
    page.navigate(review.getPath(""));
    submitForm(page, "Revert");

    assertThat(page.locator("h1")).containsText("Revert \"Add lines\"");
  }

  @Test
  void listsProjectWithBacklogFirst() {
    TestCluster cluster = review.project().cluster();
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    review.addRevision("more.txt", "more");

    Page page = chromium.openPage(cluster.replica(), cluster.admin(), "/-/sites");

    assertThat(page.locator("#projects li").first())
        .containsText(review.project().project().fullName());
    assertThat(page.locator("#projects li").first()).containsText("to deliver");
  }
}
