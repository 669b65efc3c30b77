package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static dev.legate.testing.web.Chromium.triggerPoll;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.Page;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A whole review at the replica with the link cut, through a browser, stock Git and a CI hook. */
class ReviewThroughCutTest {
  @RegisterExtension static final Chromium chromium = new Chromium();

  private final Set<String> builtCommits = ConcurrentHashMap.newKeySet();
  private ProjectFixture fixture;
  private TestCluster cluster;
  private HttpServer buildServer;

  @BeforeEach
  void createProjectWithBuildHook(@TempDir Path directory) throws IOException {
    fixture = ProjectFixture.create(directory);
    cluster = fixture.cluster();
    buildServer =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::reportBuild);
    buildServer.start();
    Map<String, String> config =
        Map.of(
            "url",
            "http://127.0.0.1:" + buildServer.getAddress().getPort(),
            "content_type",
            "json");
    cluster
        .replica()
        .api(fixture.author())
        .post(
            fixture.project().apiPath("/hooks"),
            Map.of("events", List.of("pull_request"), "config", config));
  }

  @AfterEach
  void stopBuildServer() {
    buildServer.stop(0);
  }

  @Test
  void reviewsDuringCutAndMergesAfterHealing() {
    fixture.git().commitFile("retry.py", "def retry():\n    return 1\n", "Add retry");
    fixture.pushMain();
    fixture.git().commitFile("notes.txt", "notes\n", "Add notes");
    String frankfurtReviewPath =
        fixture.getPath("/pull/" + fixture.pushReview(cluster.primary(), "frankfurt/notes"));
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    fixture.git().run("checkout", "-b", "bangalore/retry", "HEAD~1");
    fixture.git().commitFile("retry.py", "def retry():\n    return 100\n", "Retry more often");
    fixture.git().run("push", "origin", "HEAD");
    Page author = openReview();
    String reviewPath = author.url().substring(author.url().indexOf(fixture.getPath("")));

    Page reviewer = chromium.openPage(cluster.replica(), fixture.reviewer(), frankfurtReviewPath);
    commentOnFrankfurtReview(reviewer);
    checkVoteIsPending(reviewer);
    commentOnChangedLine(reviewer);

    String fix =
        fixture.git().commitFile("retry.py", "def retry():\n    return 3\n", "Retry three times");
    fixture.git().run("push", "origin", "HEAD");
    approveFix(reviewer);
    Awaitility.await().atMost(TestCluster.TIMEOUT).until(() -> builtCommits.contains(fix));
    checkMergeIsRefused(author);

    cluster.healLink();
    cluster.awaitConvergence();
    triggerPoll(author);
    assertThat(author.locator(".banner:visible, .pending")).hasCount(0);
    submitForm(author, "Merge");
    assertThat(author.locator("#review-state")).hasText("Merged");

    cluster.awaitConvergence();
    Page frankfurt =
        chromium.openPage(
            cluster.primary(), fixture.author(), fixture.getPath("/blob/main/retry.py"));
    assertThat(frankfurt.locator("#L2")).containsText("return 3");
    assertThat(readConversation(frankfurt, reviewPath))
        .contains("That is too many.", "approved revision 2", "merged this as")
        .isEqualTo(readConversation(author, reviewPath));
    assertThat(readConversation(frankfurt, frankfurtReviewPath))
        .contains("Greetings from Bangalore.")
        .isEqualTo(readConversation(author, frankfurtReviewPath));
  }

  private Page openReview() {
    Page page =
        chromium.openPage(cluster.replica(), fixture.author(), fixture.getPath("/branches"));
    assertThat(page.locator(".banner:visible")).containsText("The link to frankfurt went down");
    assertThat(page.locator("li:has(.pending) .site")).hasText("bangalore");
    followLink(page, "Compare");
    fillField(page, "Reviewers", fixture.reviewer().login());
    submitForm(page, "Open review");
    assertThat(page.locator("h1")).containsText("Retry more often");
    return page;
  }

  private static void commentOnFrankfurtReview(Page page) {
    assertThat(page.locator(".sidebar .notice:visible"))
        .containsText("Changing the state of this review needs frankfurt");
    fillField(page, "Add a comment", "Greetings from Bangalore.");
    submitForm(page, "Comment");
    assertThat(page.locator(".comment:has(.pending)")).containsText("Greetings from Bangalore.");
  }

  private static void checkVoteIsPending(Page page) {
    page.locator("#review-menu").click();
    findField(page, "Approve").check();
    findButton(page, "Publish review").click();
    assertThat(page.locator("#review-menu")).containsText("pending vote");
    page.reload();
    assertThat(page.locator("#review-menu")).containsText("pending vote");
  }

  private static void commentOnChangedLine(Page page) {
    followLink(page, "Dashboard");
    followLink(page, "Retry more often");
    followLink(page, "Files");
    page.locator(".number.added").last().click();
    fillField(page, "Write a comment", "That is too many.");
    findButton(page, "Comment now").click();
    assertThat(page.locator(".thread:has(.pending)")).containsText("That is too many.");
    page.locator("#review-menu").click();
    fillField(page, "Summary", "One problem.");
    submitForm(page, "Publish review");
  }

  private static void approveFix(Page page) {
    followLink(page, "Conversation");
    // A general comment does not count as a review of the new revision.
    fillField(page, "Add a comment", "I will look again.");
    submitForm(page, "Comment");
    followLink(page, "See what changed since");
    assertThat(page.locator(".code.deleted")).hasText("return 100");
    assertThat(page.locator(".code.added mark")).hasText("3");
    assertThat(page.locator(".thread")).containsText("That is too many.");
    page.locator("#review-menu").click();
    findField(page, "Approve").check();
    submitForm(page, "Publish review");
    assertThat(page.locator("#reviewers")).containsText("approved revision 2");
  }

  private static void checkMergeIsRefused(Page page) {
    page.reload();
    assertThat(page.locator("#merge")).containsText("ci/build passed");
    assertThat(findButton(page, "Merge")).isDisabled();
    // A page that was loaded before the cut still has an enabled button.
    findButton(page, "Merge").evaluate("button => button.disabled = false");
    findButton(page, "Merge").click();
    assertThat(page.locator("#merge [role=alert]")).containsText("disconnected");
    page.reload();
    assertThat(page.locator("#review-state")).hasText("Open");
  }

  /** Returns the text of a conversation in which everything is final, without relative times. */
  private static String readConversation(Page page, String path) {
    page.navigate(path);
    assertThat(page.locator(".pending")).hasCount(0);
    page.locator("time")
        .evaluateAll("times => times.forEach(time => time.textContent = time.dateTime)");
    return page.locator("#timeline").innerText();
  }

  private void reportBuild(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode head =
          new ObjectMapper().readTree(exchange.getRequestBody()).at("/pull_request/head/sha");
      if (head.isTextual()) {
        cluster
            .replica()
            .api(fixture.author())
            .post(
                fixture.project().apiPath("/statuses/" + head.asText()),
                Map.of("state", "success", "context", "ci/build"));
        builtCommits.add(head.asText());
      }
      exchange.sendResponseHeaders(204, -1);
    }
  }
}
