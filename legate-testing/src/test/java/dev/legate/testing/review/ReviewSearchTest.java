package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReviewSearchTest {
  private final ReviewFixture fixture;

  ReviewSearchTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
  }

  @Test
  void everyNodeFindsWhatWasJustWritten() {
    int login = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    int billing = fixture.openReview(fixture.replica, "billing", "b.txt", "b\n");
    RestClient asha = fixture.replica.api(fixture.asha);
    asha.post(
        fixture.formatPullPath(login, "/requested_reviewers"),
        Map.of("reviewers", List.of(fixture.ben.login())));
    asha.post(fixture.formatIssuePath(login, "/labels"), List.of("On hold"));
    asha.post(
        fixture.formatIssuePath(billing, "/comments"),
        Map.of("body", "See Invoice.java: Größe 发票金额, timeouts in SessionStore at the Café"));
    asha.patch(fixture.formatPullPath(billing, ""), Map.of("state", "closed"));

    for (TestNode node : fixture.replica.nodes()) {
      RestClient ben = node.api(fixture.ben);
      for (String query :
          List.of("is:open", "reviewer:@me", "label:\"on hold\"", "LOGIN", "#" + login)) {
        assertThat(searchTitles(ben, query)).as(query).containsExactly("Change login");
      }
      for (String query :
          List.of(
              "is:closed",
              "invoice größe",
              "timeout session cafe",
              "sessionstore",
              "发票",
              "-login",
              fixture.git.resolveRevision("HEAD").substring(0, 9))) {
        assertThat(searchTitles(ben, query)).as(query).containsExactly("Change billing");
      }
      assertThat(listValues(ben.get("/api/legate/v1/dashboard").at("/your_turn/items"), "/title"))
          .containsExactly("Change login");
    }
    assertRefused(asha.send("GET", "/api/v3/search/issues?q=is:opne", null), 422, "is:opne");
  }

  @Test
  void resultsSpanShardsInOrderAndOmitUnreadableProjects() {
    List<String> titles = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      TestProject project =
          index % 2 == 0
              ? fixture.cluster.createProject(fixture.asha, fixture.ben)
              : fixture.cluster.createProject(fixture.asha);
      String remoteUrl = fixture.replica.remoteUrl(fixture.asha, project);
      fixture.git.run("push", remoteUrl, "main");
      titles.addFirst("Work " + index);
      fixture.git.commitFile("a.txt", titles.getFirst(), titles.getFirst());
      fixture.git.run("push", remoteUrl, "HEAD:refs/for/main");
    }

    JsonNode secondPage =
        fixture.replica.api(fixture.asha).get("/api/v3/search/issues?q=work&per_page=4&page=2");
    assertThat(listValues(secondPage.path("items"), "/title")).isEqualTo(titles.subList(4, 6));
    assertThat(searchTitles(fixture.replica.api(fixture.ben), "author:" + fixture.asha.login()))
        .containsExactly("Work 4", "Work 2", "Work 0");
    assertThat(searchTitles(fixture.replica.api(fixture.chen), "work")).isEmpty();
  }

  @Test
  void corruptIndexIsRebuiltWhileOtherReplicasAnswer() throws IOException {
    fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    TestNode node = fixture.replica.node(0);
    fixture.cluster.process(node).kill();
    Path corruptFile =
        Files.createDirectories(node.dataDirectory().resolve("search")).resolve("segments_zz");
    Files.writeString(corruptFile, "corrupt");
    fixture.cluster.startNode(node);
    fixture.cluster.awaitReady(node);

    assertThat(searchTitles(node.api(fixture.ben), "login")).containsExactly("Change login");
    await().atMost(ClusterClient.TIMEOUT).until(() -> Files.notExists(corruptFile));
    assertThat(searchTitles(node.api(fixture.ben), "login")).containsExactly("Change login");
  }

  @Test
  void marksResultThatTextBeyondTheLimitCouldChange() {
    RestClient asha = openReviewWithLongComments();

    assertThat(List.of("deadlock", "-deadlock"))
        .allMatch(query ->
            asha.get("/api/v3/search/issues?q=" + query).path("incomplete_results").asBoolean());
    assertThat(searchTitles(asha, "login")).containsExactly("Change login");
    assertThat(searchTitles(asha, "deadlock is:closed")).isEmpty();
    assertThat(searchTitles(fixture.replica.api(fixture.cluster.createUser("eve")), "deadlock"))
        .isEmpty();
  }

  @Test
  @ExpectedFailure(journal = "bug-search-omits-text.md", message = "late comment")
  void findsTextAfterTheFirstMebibyte() {
    RestClient asha = openReviewWithLongComments();

    assertThat(
            asha.get("/api/v3/search/issues?q=deadlock+org:" + fixture.asha.login()).path("items"))
        .as("matches of the late comment")
        .hasSize(1);
  }

  /** Returns the author's client. */
  private RestClient openReviewWithLongComments() {
    int number = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    RestClient asha = fixture.replica.api(fixture.asha);
    String path = fixture.formatIssuePath(number, "/comments");
    for (int index = 0; index < 17; index++) {
      asha.post(path, Map.of("body", "log ".repeat(16_000)));
    }
    asha.post(path, Map.of("body", "A deadlock"));
    return asha;
  }

  /** Searches only Asha's projects, because other tests create projects that everyone can read. */
  private List<String> searchTitles(RestClient client, String query) {
    JsonNode result =
        client.get(
            "/api/legate/v1/reviews?q="
                + RestClient.encode(query + " org:" + fixture.asha.login()));
    assertThat(result.path("incomplete_results").asBoolean()).isFalse();
    assertThat(result.path("items")).hasSize(result.path("total_count").asInt());
    return listValues(result.path("items"), "/title");
  }
}
