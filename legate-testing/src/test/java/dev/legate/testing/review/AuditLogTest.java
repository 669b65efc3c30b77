package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestProject;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @Test
  void listsVotesDeletionsMembersAndVisibilityOfOneProjectInOrder(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(directory);
    TestProject project = fixture.project;
    RestClient api = fixture.replica.api(fixture.asha);
    int number = fixture.openReview(fixture.replica, "fix", "app.txt", "fixed\n");

    fixture.approveReview(fixture.replica, fixture.ben, number);
    api.patch(project.apiPath(""), Map.of("visibility", "internal"));
    fixture.cluster.createProject(fixture.asha, fixture.ben);
    long commentId = fixture.commentOnLine(fixture.replica, number, 1, "Why?");
    api.delete(project.apiPath("/collaborators/" + fixture.chen.login()));
    api.delete(project.apiPath("/pulls/comments/" + commentId));

    JsonNode entries = api.getAllPages(project.legateApiPath("/audit-log?per_page=1"));
    assertThat(entries.findValuesAsText("action"))
        .filteredOn(action -> action.matches("(review|grant|project)\\..*"))
        .containsExactly(
            "review.comment_deleted",
            "grant.remove",
            "review.comment",
            "project.set",
            "review.approved",
            "review.opened",
            "grant.set",
            "grant.set",
            "project.set");
    assertThat(entries.findValuesAsText("visibility")).containsExactly("internal", "private");
    // Users of other tests on the shared cluster must not find the review.
    api.patch(project.apiPath(""), Map.of("visibility", "private"));
  }

  @Test
  void listsMergeMethodsOfAProject(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(directory);
    RestClient api = fixture.replica.api(fixture.asha);

    api.patch(fixture.project.apiPath(""), Map.of("allow_squash_merge", false));

    JsonNode entries = api.get(fixture.project.legateApiPath("/audit-log"));
    assertThat(entries.findValuesAsText("allow_squash_merge")).containsExactly("false", "true");
  }

  @Test
  void listsStatusReportersOfARule(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(directory);
    Map<String, ?> check = Map.of("context", "ci", "reporters", List.of(fixture.ben.login()));

    fixture.protectMain(Map.of("required_status_checks", Map.of("checks", List.of(check))));

    JsonNode entries =
        fixture.replica.api(fixture.asha).get(fixture.project.legateApiPath("/audit-log"));
    assertThat(entries.findPath("status_reporters").toString())
        .as("status reporters")
        .isEqualTo("[{\"context\":\"ci\",\"login\":\"%s\"}]", fixture.ben.login());
  }
}
