package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.findField;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each response is bounded, and every item of a long list can be reached. */
class LongListTest extends ReviewBrowserBase {
  @Test
  void pagesThreadsBySize() {
    for (int batch = 0; batch < 2; batch++) {
      List<?> comments =
          IntStream.range(batch * 10, batch * 10 + 10)
              .mapToObj(index ->
                  Map.of("body", createLongBody(index), "path", "lines.txt", "line", 1 + index / 4))
              .toList();
      review
          .api()
          .post(
              review.getApiPath("/pulls/%d/reviews"),
              Map.of("event", "COMMENT", "comments", comments));
    }
    String listPath = review.getApiPath("/pulls/%d/comments?per_page=100");
    assertThat(review.api().get(listPath)).hasSize(17);
    assertThat(review.api().getAllPages(listPath))
        .map(comment -> comment.path("body").asText())
        .isEqualTo(IntStream.range(0, 20).mapToObj(LongListTest::createLongBody).toList());

    Page page = review.openPage("");
    assertThat(page.locator(".comment h1")).hasText(listHeadings(14, 20));
    followLink(page, "Older activity");
    assertThat(page.locator(".comment h1")).hasText(listHeadings(8, 14));

    followLink(page, "Files");
    assertThat(page.locator(".comment h1")).hasText(listHeadings(14, 20));
    followLink(page, "Older threads");
    findButton(page, "Resolve").first().click();
    assertThat(page.locator(".thread").first()).containsText("resolved ·");
    assertThat(page.locator(".comment h1")).hasText(listHeadings(8, 14));

    String anchor =
        "#comment-" + review.api().get(review.getApiPath("/pulls/%d/reviews")).at("/0/id");
    page.navigate(review.getPath(anchor));
    assertThat(page.locator(anchor)).isInViewport();
  }

  @Test
  void pagesRepliesOfLongThread() {
    String path = review.getApiPath("/pulls/%d/comments");
    JsonNode threadId =
        review
            .api()
            .post(path, Map.of("body", createLongBody(0), "path", "lines.txt", "line", 1))
            .path("id");
    List<JsonNode> replies =
        IntStream.range(1, 20)
            .mapToObj(index ->
                review
                    .api()
                    .post(path, Map.of("body", createLongBody(index), "in_reply_to", threadId)))
            .toList();
    String threadsPath =
        "/api/legate/v1/repos"
            + review.project().getPath("/reviews/" + review.number() + "/threads");
    JsonNode thread = review.api().get(threadsPath).get(0);
    assertThat(thread.path("comment_count").asInt()).isEqualTo(20);
    assertThat(thread.path("comments")).hasSize(17);
    assertThat(review.api().getAllPages(threadsPath + "/" + threadId + "/comments")).hasSize(20);

    Page page = review.openPage("");
    assertThat(page.locator(".comment h1")).hasText(new String[] {"0", "19"});
    followLink(page, "Show the whole thread, with 18 more comments");
    assertThat(page.locator(".comment h1")).hasText(listHeadings(14, 20));

    page.navigate(review.getPath("#comment-" + replies.get(3).path("id")));
    assertThat(page.locator(".comment h1")).hasText(listHeadings(2, 8));
  }

  @Test
  void showsSourceOfCommentThatCannotBeRendered() {
    String table = "|a".repeat(8000) + "\n" + "|-".repeat(8000) + "\n" + "|b\n".repeat(11_000);
    String links = "[a]: " + "x".repeat(30_000) + "\n\n" + "[a] ".repeat(8000);
    for (String body : List.of(table, links)) {
      review.api().post(review.getApiPath("/issues/%d/comments"), Map.of("body", body));
    }

    assertThat(review.openPage("").locator(".comment pre").allTextContents())
        .containsExactly(table, links);
  }

  @Test
  void pagesDirectoryAndLoadsThreadsWithTheirFile() throws IOException {
    var git = review.project().git();
    for (int index = 1000; index < 2010; index++) {
      Files.writeString(git.directory().resolve("z" + index), (index + "\n").repeat(100));
    }
    git.run("add", "--all");
    git.run("commit", "--quiet", "--message", "Add files");
    git.run("push", "origin", "HEAD:bangalore/change");
    review
        .api()
        .post(
            review.getApiPath("/pulls/%d/comments"),
            Map.of("body", "Why this file?", "path", "z1050"));

    Page page = review.openProjectPage("/tree/bangalore/change");
    followLink(page, "Next");
    assertThat(page.locator(".item-list li")).hasCount(12);

    page.navigate(review.getPath("/files"));
    assertThat(page.locator(".thread")).hasCount(0);
    page.locator(".file-tree a[title=z1050]").click();
    assertThat(page.locator(".thread")).containsText("Why this file?");
  }

  @Test
  void listsFailedStatusAheadOfManySuccesses() {
    for (int index = 100; index <= 200; index++) {
      review
          .api()
          .post(
              review.getApiPath("/statuses/" + review.headId()),
              Map.of("context", "ci/" + index, "state", index == 200 ? "failure" : "success"));
    }

    Locator contexts = review.openPage("").locator("#merge-checks strong");

    assertThat(contexts).hasCount(100);
    assertThat(contexts.first()).hasText("ci/200");
  }

  @Test
  void findsAnyBranchInMenus() {
    List<String> arguments = new ArrayList<>(List.of("push", "origin"));
    IntStream.range(100, 230)
        .forEach(index -> arguments.add("HEAD:refs/heads/bangalore/b" + index));
    review.project().git().run(arguments.toArray(String[]::new));
    Page page = review.openProjectPage("");

    page.locator("main summary").first().click();
    assertThat(page.getByText("Type to find more.")).isVisible();
    fillField(page, "Filter branches", "B229");
    followLink(page, "bangalore/b229");
    assertThat(page.locator(".item-list")).containsText("lines.txt");

    page.navigate(review.project().getPath("/compare"));
    fillField(page, "Source", "b228");
    assertThat(page.locator("#branches option[value='bangalore/b228']")).isAttached();
  }

  @Test
  void keepsQueryWhenSelectingState() {
    Page page = review.openProjectPage("/pulls");
    fillField(page, "Query", "lines State:open \"not is:open\"");
    submitForm(page, "Search");

    followLink(page, "Closed");

    assertThat(findField(page, "Query")).hasValue("is:closed lines \"not is:open\"");
    assertThat(page.locator("main .segmented [aria-current]")).hasText("Closed");
  }

  private static String createLongBody(int index) {
    return "# " + index + "\n" + "text ".repeat(12_000);
  }

  private static String[] listHeadings(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(Integer::toString).toArray(String[]::new);
  }
}
