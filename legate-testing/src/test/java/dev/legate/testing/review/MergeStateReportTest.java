package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What GraphQL, the pages and the search report about a review agrees with the merge rules. */
class MergeStateReportTest {
  private static final Pattern APPROVAL_BADGE =
      Pattern.compile("(?s)class=\"badge success\">(?:(?!badge).)*?</span>\\s*([\\w-]+)</span>");

  private final ReviewFixture fixture;

  MergeStateReportTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
  }

  @Test
  void checksAreTheStatusesThatCount() {
    List<String> reporters = List.of(fixture.chen.login());
    fixture.protectMain(
        Map.of(
            "required_status_checks",
            Map.of(
                "checks",
                List.of(
                    Map.of("context", "ci"),
                    Map.of("context", "named", "reporters", reporters),
                    Map.of("context", "unreported", "reporters", reporters)))));
    int number = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    for (String context : List.of("ci", "named", "optional")) {
      reportStatus(fixture.chen, context, "failure");
      reportStatus(fixture.asha, context, "success");
    }
    reportStatus(fixture.asha, "unreported", "success");

    assertThat(listChecks(number))
        .containsExactly("ci=FAILURE", "named=FAILURE", "optional=SUCCESS", "unreported=PENDING");
    assertThat(readPage("/pull/" + number + "/merge-box"))
        .contains("<strong>ci</strong> failed")
        .doesNotContain("<strong>unreported</strong>");
    assertRefused(fixture.tryMerge(fixture.replica, number, Map.of()), 405, "ci reports failure");
  }

  @Test
  void badgesAreTheApprovalsThatCount() {
    String changeId = "\n\nChange-Id: I" + "3".repeat(40);
    fixture.git.run("switch", "--create", "work");
    fixture.git.commitFile("a.txt", "a\n", "Add a" + changeId);
    int number = fixture.push(fixture.replica, "HEAD:refs/for/main").getFirst();
    fixture.approveReview(fixture.replica, fixture.ben, number);
    fixture.git.run("commit", "--amend", "--message", "Reword" + changeId);
    fixture.git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: I" + "4".repeat(40));
    fixture.push(fixture.replica, "HEAD:refs/for/main");
    TestUser reader = fixture.cluster.createUser("reader");
    fixture
        .replica
        .api(fixture.asha)
        .put(
            fixture.project.apiPath("/collaborators/" + reader.login()),
            Map.of("permission", "read"));
    fixture.approveReview(fixture.replica, reader, number);

    for (String path : List.of("/pulls", "/pull/" + number + "/files")) {
      assertThat(APPROVAL_BADGE.matcher(readPage(path)).results().map(match -> match.group(1)))
          .as(path)
          .containsExactly(fixture.ben.login());
    }
  }

  @Test
  void reviewIsRequestedUntilItsReviewerVotes() {
    int number = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    requestReview(number);
    assertThat(searchNumbers("review-requested:@me")).containsExactly(number);

    fixture.approveReview(fixture.replica, fixture.ben, number);
    assertThat(searchNumbers("review-requested:@me")).isEmpty();
    assertThat(searchNumbers("reviewer:@me")).containsExactly(number);

    requestReview(number);
    assertThat(searchNumbers("review-requested:@me")).containsExactly(number);
  }

  private void requestReview(int number) {
    fixture
        .replica
        .api(fixture.asha)
        .post(
            fixture.formatPullPath(number, "/requested_reviewers"),
            Map.of("reviewers", List.of(fixture.ben.login())));
  }

  private List<Integer> searchNumbers(String query) {
    RestClient api = fixture.replica.api(fixture.ben);
    return api.get("/api/v3/search/issues?q=" + query)
        .path("items")
        .valueStream()
        .map(item -> item.path("number").asInt())
        .toList();
  }

  private void reportStatus(TestUser user, String context, String state) {
    fixture
        .replica
        .api(user)
        .post(
            fixture.project.apiPath("/statuses/" + fixture.git.resolveRevision("HEAD")),
            Map.of("context", context, "state", state));
  }

  private List<String> listChecks(int number) {
    String query =
        """
        { repository(owner: "%s", name: "%s") { pullRequest(number: %d) { commits(last: 1) { nodes {
          commit { statusCheckRollup { contexts(first: 10) { nodes {
            ... on StatusContext { context state } } } } } } } } } }
        """
            .formatted(fixture.asha.login(), fixture.project.name(), number);
    JsonNode response =
        fixture.replica.api(fixture.asha).post("/api/graphql", Map.of("query", query));
    return response
        .findPath("contexts")
        .path("nodes")
        .valueStream()
        .map(node -> node.path("context").asText() + "=" + node.path("state").asText())
        .toList();
  }

  private String readPage(String path) {
    return WebSession.signIn(fixture.replica.url(), fixture.asha.token())
        .get("/" + fixture.project.fullName() + path)
        .body();
  }
}
