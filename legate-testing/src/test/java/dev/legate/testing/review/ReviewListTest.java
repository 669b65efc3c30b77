package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReviewListTest {
  @Test
  void honorsOrRefusesGitHubsListParameters(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(directory);
    RestClient api = fixture.replica.api(fixture.ben);
    int number = fixture.openReview(fixture.replica, "first", "app.txt", "one\ntwo\n");
    fixture.openReview(fixture.replica, "second", "other.txt", "one\n");
    String lastCommitId = fixture.git.commitFile("other.txt", "two\n", "Change again");
    fixture.push(fixture.replica, "HEAD");
    long commentId = fixture.commentOnLine(fixture.replica, number, 1, "Older");
    fixture.commentOnLine(fixture.replica, number, 2, "Newer");
    api.patch(fixture.project.apiPath("/pulls/comments/" + commentId), Map.of("body", "Edited"));
    String search = "/api/v3/search/issues?q=repo:" + fixture.project.fullName();
    String issues = fixture.project.apiPath("/issues");

    assertThat(listValues(api.get(search + "&sort=created").path("items"), "/title"))
        .containsExactly("Change second", "Change first");
    assertThat(listValues(api.get(search + "&sort=created&order=asc").path("items"), "/title"))
        .containsExactly("Change first", "Change second");
    assertThat(
            listValues(api.get(fixture.formatPullPath(number, "/comments?sort=updated")), "/body"))
        .containsExactly("Newer", "Edited");
    assertThat(api.get(issues + "?since=2000-01-01T00:00:00Z&assignee=none")).hasSize(2);
    assertThat(api.get(issues + "?since=2200-01-01T00:00:00Z")).isEmpty();
    assertThat(api.get(issues + "?milestone=1")).isEmpty();
    assertThat(
            listValues(
                api.get(
                        fixture.project.apiPath(
                            "/compare/main..." + lastCommitId + "?per_page=1&page=2"))
                    .path("commits"),
                "/sha"))
        .containsExactly(lastCommitId);
    assertRefused(api.send("GET", search + "&sort=reactions", null), 422, "sort");
    assertRefused(api.send("GET", search + "+review:approved", null), 422, "review:");
    assertRefused(api.send("GET", issues + "?mentioned=ben", null), 422, "mentioned");
    assertRefused(
        api.send("PATCH", fixture.formatIssuePath(number, ""), Map.of("assignees", List.of("ben"))),
        422,
        "assignees");
  }
}
