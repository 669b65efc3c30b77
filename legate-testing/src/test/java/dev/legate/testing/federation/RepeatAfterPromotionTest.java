package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A request is repeated at the site of its first attempt, which has become an orphan. */
class RepeatAfterPromotionTest {
  private static final int LARGE_PUSH_BYTES = 8 << 20;
  private static final long THROTTLED_BITS_PER_SECOND = 1_000_000;

  @Test
  void repeatWaitsForTheRescueOfItsFirstAttempt() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestSite austin = cluster.site("austin");
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      TrackedBranch branch = new TrackedBranch(admin, project, "frankfurt/topic");
      branch.push(frankfurt, "review.create");
      RestClient lostApi = frankfurt.api(admin);
      String number = lostApi.get(project.apiPath("/pulls")).at("/0/number").asText();
      String commentsPath = project.apiPath("/issues/" + number + "/comments");
      frankfurt.runCli(admin, "site", "unsubscribe", "austin", "*").requireSuccess();
      cluster.awaitConvergence();
      Function<TestSite, RestResponse> postComment =
          site ->
              site.api(admin)
                  .send(
                      "POST",
                      commentsPath,
                      Map.of("body", site.name()),
                      Map.of("Idempotency-Key", site.name()));

      cluster.killSite(bangalore);
      branch.fork("frankfurt/large").tryPush(frankfurt, LARGE_PUSH_BYTES).requireAcknowledged();
      List<TestSite> clientSites = List.of(frankfurt, austin);
      List<JsonNode> ids =
          clientSites.stream().map(site -> awaitCommentId(postComment, site)).toList();
      // A repeat cannot replace a first attempt that a later orphan uses.
      for (JsonNode id : ids) {
        lostApi.patch(project.apiPath("/issues/comments/" + id), Map.of("body", "Edited"));
      }
      cluster.killSite(frankfurt);
      cluster.promoteSite(bangalore, frankfurt);
      cluster.awaitConvergence();

      assertThat(awaitAnswer(postComment, austin).errorCode()).isEqualTo("outcome_unknown");

      // The large push delays the rescue, so that both sites would relay their repeats meanwhile.
      long bitsPerSecond = cluster.local().getNetworkConditions().bitsPerSecond();
      cluster.setBandwidth(THROTTLED_BITS_PER_SECOND);
      cluster.startNode(frankfurt.node(0));
      cluster.awaitState(frankfurt, "detached");
      waitUntil(
          "the start of the rejoin",
          () -> bangalore.runCli(admin, "site", "rejoin", "frankfurt", "--no-wait").isSuccessful());
      for (TestSite site : clientSites) {
        JsonNode firstId = ids.get(clientSites.indexOf(site));
        assertThat(awaitAnswer(postComment, site))
            .satisfiesAnyOf(
                answer -> assertThat(answer.errorCode()).isEqualTo("outcome_unknown"),
                answer -> assertThat(answer.json().path("id")).isEqualTo(firstId));
      }
      cluster.setBandwidth(bitsPerSecond);
      cluster.awaitState(frankfurt, "serving");
      cluster.awaitConvergence();

      assertThat(clientSites).map(site -> awaitCommentId(postComment, site)).isEqualTo(ids);
      assertThat(bangalore.api(admin).get(commentsPath)).hasSize(2);
    }
  }

  private static JsonNode awaitCommentId(Function<TestSite, RestResponse> request, TestSite site) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> request.apply(site), response -> response.status() < 503)
        .requireSuccess()
        .json()
        .path("id");
  }

  private static RestResponse awaitAnswer(Function<TestSite, RestResponse> request, TestSite site) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> request.apply(site), response -> response.status() != 503);
  }
}
