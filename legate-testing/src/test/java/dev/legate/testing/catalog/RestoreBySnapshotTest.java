package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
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

class RestoreBySnapshotTest {
  /** The events of this many tags exceed one batch. */
  private static final int TAG_COUNT = 60;

  private static final int EVENT_COUNT = 12 + 2 * TAG_COUNT;

  @TempDir Path directory;

  @Test
  void rebuildsWebhookEventsAndEndsMergeWhenReady() throws IOException {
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
      TestProject other = cluster.createProject(user);
      String statusPath = requestAutoMerge(site, user, other);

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
      for (TestProject trimmed : List.of(project, other)) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() ->
                primary.get(trimmed.legateApiPath("/outbox")).path("retainedRecords").asLong(-1)
                    == 0);
      }

      cluster.restoreSite(site, backup);
      receiver.setResponseStatus(202);
      cluster.recoverSite(site);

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

      // The lost disks may have had a cancellation of the request.
      JsonNode review = replica.get(other.apiPath("/pulls")).path(0);
      assertThat(review.hasNonNull("auto_merge")).as("request after the restore").isFalse();
      replica.put(
          other.legateApiPath("/reviews/" + review.path("number") + "/auto-merge"), Map.of());
      replica.post(statusPath, Map.of("state", "success", "context", "ci"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> replica.get(other.apiPath("/pulls")).isEmpty());
    }
  }

  /** Returns the path for the commit status that the merge waits for. */
  private static String requestAutoMerge(TestSite site, TestUser user, TestProject project) {
    TrackedBranch main = new TrackedBranch(user, project, "main");
    main.push(site);
    site.api(user)
        .put(
            project.apiPath("/branches/main/protection"),
            Map.of(
                "required_status_checks",
                Map.of(
                    "checks",
                    List.of(Map.of("context", "ci", "reporters", List.of(user.login()))))));
    main.fork("bangalore/topic").push(site, "review.create", "review.auto_merge");
    return project.apiPath(
        "/statuses/" + site.api(user).get(project.apiPath("/pulls")).at("/0/head/sha").asText());
  }
}
