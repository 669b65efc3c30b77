package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tries every field of the GraphQL schema as users who are signed in, on one node. */
record GraphAccessCheck(GraphDocuments documents, TestNode node) {
  /** These root fields name a user, who owns no project. All others must lead to the project. */
  private static final Set<String> DIRECTORY_QUERIES = Set.of("viewer", "user");

  private static final Set<String> READER_MUTATIONS = Set.of("addComment", "addPullRequestReview");

  /** Shows that the queries are valid, and return what the others must not see. */
  void checkOwner(TestUser owner) {
    documents
        .listQueries()
        .forEach((field, query) -> {
          JsonNode response = sendDocument(owner, query);
          assertThat(response.path("errors")).as(field).isEmpty();
          assertThat(response.toString().contains(PrivateProjectFixture.SECRET))
              .as(field)
              .isEqualTo(!DIRECTORY_QUERIES.contains(field));
        });
    assertThat(sendDocument(owner, documents.listQueries().get("organization")).toString())
        .contains("Team_slug");
  }

  void checkOutsider(TestUser outsider) {
    documents
        .listQueries()
        .forEach((field, query) ->
            assertThat(sendDocument(outsider, query).toString())
                .as(field)
                .doesNotContain(PrivateProjectFixture.SECRET, "Repository_", "PullRequest_"));
    documents
        .listMutations()
        .forEach((field, mutation) ->
            assertThat(listErrorTypes(outsider, mutation))
                .as(field)
                // This one names the organization, which is no secret, instead of the project.
                .containsExactly(field.equals("createRepository") ? "FORBIDDEN" : "NOT_FOUND"));
  }

  void checkTeamsAreHidden(TestUser nonMember) {
    assertThat(sendDocument(nonMember, documents.listQueries().get("organization")).toString())
        .contains("FORBIDDEN")
        .doesNotContain("\"Team");
  }

  void checkReader(TestUser reader, boolean hasReadOnlyToken) {
    assertThat(listErrorTypes(reader, documents.listQueries().get("node")))
        .doesNotContain("NOT_FOUND");
    documents
        .listMutations()
        .forEach((field, mutation) ->
            assertThat(listErrorTypes(reader, mutation))
                .as(field)
                .isEqualTo(
                    READER_MUTATIONS.contains(field) && !hasReadOnlyToken
                        ? List.of()
                        : List.of("FORBIDDEN")));
  }

  private List<String> listErrorTypes(TestUser user, String document) {
    return sendDocument(user, document)
        .path("errors")
        .valueStream()
        .map(error -> error.path("type").asText())
        .toList();
  }

  private JsonNode sendDocument(TestUser user, String document) {
    return node.api(user).post("/api/graphql", Map.of("query", document));
  }
}
