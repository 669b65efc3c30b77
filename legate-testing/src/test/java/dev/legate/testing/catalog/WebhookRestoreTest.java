package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.catalog.WebhookReceiver.Received;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.kohsuke.github.GHEventPayload;
import org.kohsuke.github.GHIssueState;

class WebhookRestoreTest {
  /** The events of this many tags exceed one batch. */
  private static final int TAG_COUNT = 60;

  private static final int EVENT_COUNT = 12 + 2 * TAG_COUNT;

  @TempDir Path directory;

  @Test
  void rebuildsEventsOfSnapshotInOrderWithSameDeliveryIds() throws IOException {
    try (WebhookReceiver receiver = new WebhookReceiver();
        TestCluster cluster =
            TestCluster.builder()
                .nodesPerSite(1)
                .config("frankfurt:cluster.payloadRetention", "1s")
                .config("frankfurt:cluster.recordRetention", "1s")
                .start()) {
      TestSite site = cluster.replica();
      TestUser user = cluster.admin();
      TestProject project = cluster.createProject(user);
      RestClient replica = site.api(user);
      RestClient primary = cluster.primary().api(user);
      StockGit git = StockGit.init(directory.resolve("work"), site.remoteUrl(user, project));
      git.commitFile("file", "base", "Start");
      git.run("push", "origin", "main", "main:refs/heads/target");
      replica.post(
          project.apiPath("/hooks"),
          Map.of("events", List.of("*"), "config", Map.of("url", receiver.getUrl())));
      Path backup = directory.resolve("backup.zip");
      site.runCli(user, "backup", "create", backup.toString()).requireSuccess();

      git.run(
          Stream.concat(
                  Stream.of("push", "--atomic", "origin"),
                  IntStream.range(0, TAG_COUNT).mapToObj("main:refs/tags/v%02d"::formatted))
              .toArray(String[]::new));
      String firstId = git.commitFile("file", "first", "First");
      int number =
          PushReport.parseReviewNumbers(
                  git.run(
                          "push",
                          "-o",
                          "review.create",
                          "-o",
                          "review.target=target",
                          "origin",
                          "HEAD:bangalore/topic")
                      .stderr())
              .getFirst();
      cluster.awaitConvergence();
      long commentId =
          primary
              .post(project.apiPath("/issues/" + number + "/comments"), Map.of("body", "Draft"))
              .path("id")
              .asLong();
      primary.patch(project.apiPath("/issues/comments/" + commentId), Map.of("body", "Edited"));
      cluster.awaitConvergence();
      String secondId = git.commitFile("file", "second", "Second");
      git.run("push", "origin", "HEAD:bangalore/topic");
      replica.post(project.apiPath("/statuses/" + secondId), Map.of("state", "success"));
      replica.put(project.apiPath("/pulls/" + number + "/merge"), Map.of());
      git.run("push", "origin", ":bangalore/topic");
      List<Received> original = receiver.awaitDeliveries(200, EVENT_COUNT);
      cluster.awaitConvergence();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              primary.get(project.legateApiPath("/outbox")).path("retainedRecords").asLong(-1)
                  == 0);

      cluster.restoreSite(site, backup);
      receiver.setResponseStatus(202);
      cluster.startSite(site);

      List<Received> rebuilt = receiver.awaitDeliveries(202, EVENT_COUNT);
      assertThat(rebuilt)
          .map(Received::getGuid)
          .isEqualTo(original.stream().map(Received::getGuid).toList());
      assertThat(rebuilt).allMatch(delivery -> delivery.body().contains("\"rebuilt\":true"));
      assertThat(rebuilt)
          .filteredOn(delivery -> delivery.getEvent().equals("pull_request"))
          .map(delivery -> delivery.parseAs(GHEventPayload.PullRequest.class))
          .map(event ->
              tuple(
                  event.getAction(),
                  event.getPullRequest().getHead().getSha(),
                  event.getPullRequest().getState()))
          .containsExactly(
              tuple("opened", firstId, GHIssueState.OPEN),
              tuple("synchronize", secondId, GHIssueState.OPEN),
              tuple("closed", secondId, GHIssueState.CLOSED));

      git.run("push", "origin", "HEAD:refs/heads/bangalore/restored");
      assertThat(receiver.awaitDeliveries(202, EVENT_COUNT + 2).getLast().body())
          .contains("refs/heads/bangalore/restored")
          .doesNotContain("\"rebuilt\"");
    }
  }
}
