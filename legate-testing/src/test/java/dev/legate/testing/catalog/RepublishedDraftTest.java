package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.kohsuke.github.GHEventPayload;

/** A user publishes a draft on another site's review while replies are lost, and then again. */
class RepublishedDraftTest {
  private final TestCluster cluster = TestCluster.shared();
  @AutoClose private final WebhookReceiver receiver = new WebhookReceiver();
  private final TestProject project;
  private final RestClient ownerApi;
  private final RestClient voterApi;
  private final int number;

  RepublishedDraftTest(@TempDir Path directory) throws IOException {
    TestUser author = cluster.createUser("asha");
    TestUser voter = cluster.createUser("ben");
    project = cluster.createProject(author, voter);
    ownerApi = cluster.primary().api(author);
    voterApi = cluster.replica().api(voter);
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(author, project));
    git.commitFile("file", "first", "Add a file");
    git.run("push", "origin", "main");
    git.commitFile("file", "second", "Change the file");
    git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/frankfurt/topic");
    number = ownerApi.get(project.apiPath("/pulls")).at("/0/number").asInt();
    ownerApi.post(
        project.apiPath("/hooks"),
        Map.of(
            "events", List.of("pull_request_review_comment"),
            "config", Map.of("url", receiver.getUrl())));
    cluster.awaitConvergence();
  }

  @Test
  void publicationAfterTheCutSendsNoSecondEvent() {
    publishDuringOneWayCut();
    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(publishDraft()).isEqualTo(200);

    assertThat(listActions()).containsExactly("created");
  }

  @Test
  void publicationDuringTheCutSendsNoSecondEvent() {
    publishDuringOneWayCut();
    assertThat(publishDraft()).isEqualTo(200);
    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(ownerApi.get(getCommentsPath()).findValuesAsText("body")).containsExactly("Why?");
    assertThat(listActions()).containsExactly("created");
  }

  private void publishDuringOneWayCut() {
    voterApi.post(getDraftPath() + "/comments", createComment("Why?"));
    cluster.awaitConvergence();
    cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    assertThat(publishDraft()).isEqualTo(200);
    cluster.cutLinkAndAwaitDetection();
  }

  private int publishDraft() {
    return voterApi.send("POST", getDraftPath() + "/publish", Map.of("event", "APPROVE")).status();
  }

  /** A project's events arrive in order, so a last comment marks the end of the draft's. */
  private List<String> listActions() {
    ownerApi.post(getCommentsPath(), createComment("Sentinel"));
    var _ = receiver.awaitBodyContaining("Sentinel");
    return receiver.awaitDeliveries(200, 1).stream()
        .filter(delivery -> !delivery.body().contains("Sentinel"))
        .map(
            delivery -> delivery.parseAs(GHEventPayload.PullRequestReviewComment.class).getAction())
        .toList();
  }

  private static Map<String, ?> createComment(String body) {
    return Map.of("path", "file", "line", 1, "body", body);
  }

  private String getDraftPath() {
    return project.legateApiPath("/reviews/" + number + "/draft");
  }

  private String getCommentsPath() {
    return project.apiPath("/pulls/" + number + "/comments");
  }
}
