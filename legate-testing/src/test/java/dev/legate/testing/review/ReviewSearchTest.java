package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
  void findsTextAfterTheFirstMebibyte() {
    fixture.openReview(fixture.replica, "billing", "b.txt", "b\n");
    int number = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    postLongComments(number);
    postComment(number, "A deadlock in SessionStore");
    postComment(number, "Timeouts");

    for (TestNode node : fixture.replica.nodes()) {
      RestClient api = node.api(fixture.asha);
      for (String query :
          List.of("login", "deadlock", "login deadlock timeout", "\"a deadlock\"", "session")) {
        assertThat(searchTitles(api, query)).as(query).containsExactly("Change login");
      }
      assertThat(searchTitles(api, "-deadlock")).containsExactly("Change billing");
      assertThat(searchTitles(api, "")).containsExactly("Change login", "Change billing");
      assertThat(searchTitles(api, "billing deadlock")).isEmpty();
      assertThat(searchTitles(api, "deadlock is:closed")).isEmpty();
    }
    assertThat(searchTitles(fixture.replica.api(fixture.cluster.createUser("eve")), "deadlock"))
        .isEmpty();
  }

  @Test
  void followsEditsAndDeletionsAfterTheFirstMebibyte() {
    int number = fixture.openReview(fixture.replica, "login", "a.txt", "a\n");
    RestClient api = fixture.replica.node(0).api(fixture.asha);
    List<String> longPaths = postLongComments(number);
    String editedPath = postComment(number, "deadlock");
    String deletedPath = postComment(number, "timeout");
    assertThat(searchTitles(api, "deadlock timeout")).containsExactly("Change login");

    api.patch(editedPath, Map.of("body", "livelock"));
    api.delete(deletedPath);
    assertThat(searchTitles(api, "livelock -deadlock -timeout")).containsExactly("Change login");

    // The edited comment moves into the first MiB.
    api.delete(longPaths.getFirst());
    assertThat(searchTitles(api, "livelock")).containsExactly("Change login");
    api.delete(editedPath);
    assertThat(searchTitles(api, "livelock")).isEmpty();
  }

  /** Posts just over a MiB, and returns the comments' paths. */
  @CanIgnoreReturnValue
  private List<String> postLongComments(int number) {
    return IntStream.range(0, 17)
        .mapToObj(_ -> postComment(number, "log ".repeat(16_000)))
        .toList();
  }

  /** Returns the comment's path. */
  @CanIgnoreReturnValue
  private String postComment(int number, String body) {
    JsonNode comment =
        fixture
            .replica
            .api(fixture.asha)
            .post(fixture.formatIssuePath(number, "/comments"), Map.of("body", body));
    return fixture.project.apiPath("/issues/comments/" + comment.path("id"));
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
