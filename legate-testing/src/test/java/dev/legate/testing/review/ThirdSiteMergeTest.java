package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica learns the state of another replica from the primary. */
class ThirdSiteMergeTest {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start();

  @Test
  void reportAndMergeAgreeWhileAThirdSiteIsDown(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(cluster, directory);
    int number = fixture.openReview(fixture.replica, "work", "a.txt", "a\n");
    fixture.approveReview(fixture.replica, fixture.ben, number);
    cluster.awaitConvergence();

    cluster.killSite(cluster.site("austin"));

    fixture.awaitText(number, "blockers", "austin, which is disconnected");
    assertThat(fixture.getReview(number, "").required("mergeable").asBoolean()).isFalse();
    assertRefused(fixture.tryMerge(fixture.replica, number, Map.of()), 503, "austin");

    // A request for changes waits for no disconnected site.
    int vetoed = fixture.openReview(fixture.replica, "other", "b.txt", "b\n");
    fixture
        .replica
        .api(fixture.ben)
        .post(fixture.formatPullPath(vetoed, "/reviews"), Map.of("event", "REQUEST_CHANGES"));

    cluster.startSite(cluster.site("austin"));
    cluster.awaitConvergence();

    fixture.awaitText(number, "mergeable", "true");
    fixture.tryMerge(fixture.replica, number, Map.of()).requireSuccess();
  }

  @Test
  void vetoDoesNotWaitForADetachedSite(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(cluster, directory);
    int number = fixture.openReview(fixture.replica, "work", "a.txt", "a\n");
    cluster.awaitConvergence();
    TestSite wiped = cluster.site("austin");
    cluster.local().wipeSite(wiped.name());
    fixture.awaitText(number, "blockers", "austin, which is disconnected");

    cluster.startNode(wiped.node(0));
    RestClient adminApi = fixture.primary.api(cluster.admin());
    waitUntil(
        "the report of austin",
        () ->
            adminApi
                .get("/api/legate/v1/status")
                .path("peers")
                .findValuesAsText("state")
                .contains("detached"));
    waitUntil(
        "the link to austin",
        () -> !fixture.getReview(number, "").path("blockers").toString().contains("disconnected"));

    String votesPath = fixture.formatPullPath(number, "/reviews");
    fixture.primary.api(fixture.ben).post(votesPath, Map.of("event", "REQUEST_CHANGES"));
    fixture.replica.api(fixture.chen).post(votesPath, Map.of("event", "REQUEST_CHANGES"));
    assertThat(fixture.getReview(number, "").path("blockers").toString())
        .contains(fixture.ben.login() + " requested", fixture.chen.login() + " requested");
  }
}
