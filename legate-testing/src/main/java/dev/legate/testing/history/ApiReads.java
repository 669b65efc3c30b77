package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.stream.Stream;

/** The REST reads that both the clients and the final inspection make. */
final class ApiReads {
  private ApiReads() {}

  static Action.ReadRefHistory readRefHistory(RestClient api, TestProject project, String ref) {
    JsonNode entries =
        api.getAllPages(project.legateApiPath("/ref-history?ref=" + RestClient.encode(ref)));
    List<RefChange> changes =
        entries
            .valueStream()
            .map(entry ->
                new RefChange(ref, entry.path("oldId").asText(), entry.path("newId").asText()))
            .toList();
    int finalCount = entries.findValuesAsText("final").lastIndexOf("true") + 1;
    return new Action.ReadRefHistory(ref, changes, finalCount);
  }

  static LeaseTable readLeaseTable(TestSite site, TestUser user, TestProject project) {
    RestClient api = site.api(user);
    List<LeaseTable.Row> rows =
        api.getAllPages(project.legateApiPath("/leases"))
            .valueStream()
            .map(row ->
                new LeaseTable.Row(
                    row.path("scope").asText(),
                    row.path("site").asText(),
                    row.path("pinnedTo").asText(""),
                    row.path("returnsTo").asText("")))
            .toList();
    JsonNode rules = api.getAllPages(project.legateApiPath("/protection-rules"));
    return new LeaseTable(site.name(), project.fullName(), rows, rules.findValuesAsText("pattern"));
  }

  /** Returns the comments of a review, followed by its votes. */
  static List<ProjectState.Comment> readComments(RestClient api, TestProject project, int number) {
    return Stream.of("/issues/" + number + "/comments", "/pulls/" + number + "/reviews")
        .flatMap(path -> api.getAllPages(project.apiPath(path)).valueStream())
        .map(item ->
            new ProjectState.Comment(
                item.path("id").asLong(), item.path("body").asText(), item.path("state").asText()))
        .toList();
  }
}
