package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GraphQlTest {
  private final ReviewFixture fixture;
  private final int number;

  GraphQlTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    number = fixture.openReview(fixture.replica, "fix", "a.txt", "a");
  }

  @Test
  void refusesQueryWhoseResultGrowsExponentially() {
    fixture.openReview(fixture.replica, "second", "b.txt", "b");
    String query =
        "query($id: ID!) {node(id: $id) {... on PullRequest {%sid%s}}}"
            .formatted("repository {pullRequests {nodes {".repeat(30), "}}}".repeat(30));

    assertThat(sendQuery(query).at("/errors/0/type").asText()).isIn("INVALID", "OVERLOADED");
  }

  @Test
  void appliesEachMutationOfARepeatedRequestOnce() {
    String mutation =
        """
        mutation($id: ID!) {
          first: addComment(input: {subjectId: $id, body: "one"}) {commentEdge {node {id}}}
          second: addComment(input: {subjectId: $id, body: "two"}) {commentEdge {node {id}}}
        }
        """;

    JsonNode response = sendQuery(mutation);

    assertThat(sendQuery(mutation)).isEqualTo(response);
    assertThat(
            fixture
                .replica
                .api(fixture.ben)
                .get(fixture.formatIssuePath(number, "/comments"))
                .findValuesAsText("body"))
        .containsExactly("one", "two");
  }

  private JsonNode sendQuery(String query) {
    RestClient api = fixture.replica.api(fixture.ben);
    Map<String, JsonNode> variables =
        Map.of("id", api.get(fixture.formatPullPath(number, "")).path("node_id"));
    return api.send(
            "POST",
            "/api/graphql",
            Map.of("query", query, "variables", variables),
            Map.of("Idempotency-Key", "once"))
        .requireSuccess()
        .json();
  }
}
