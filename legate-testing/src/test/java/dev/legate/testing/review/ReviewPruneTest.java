package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A prune changes no answer about a review. Only the primary prunes, and no test has cached there.
 */
class ReviewPruneTest {
  private static TestCluster cluster;

  private final ReviewFixture fixture;
  private final TestSite primary;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient primaryApi;

  ReviewPruneTest(@TempDir Path directory) {
    fixture = new ReviewFixture(cluster, directory);
    primary = fixture.primary;
    replica = fixture.replica;
    git = fixture.git;
    primaryApi = primary.api(fixture.asha);
  }

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("frankfurt:cluster.payloadRetention", "1s")
            .config("frankfurt:cluster.recordRetention", "1s")
            .start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void lostBaseStillBlocks() {
    int number = openReviewBehindTarget();
    fixture.push(replica, "main:bangalore/target");
    awaitPrune();

    assertThat(primaryApi.get(fixture.formatReviewPath(number, "")).path("blockers").toString())
        .contains("no longer contains");
  }

  @Test
  void purgeOfTheFormerTargetTipLiftsNoBlocker() {
    int number = openReviewBehindTarget();
    fixture.push(replica, "main:bangalore/target");
    purgeTargetTip();

    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "rebase onto the target");
    git.run("rebase", "--onto", "main", "HEAD^");
    fixture.push(replica, "HEAD");
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @Test
  void mergedReviewKeepsItsFilesWithoutItsTarget() {
    int number = openReviewBehindTarget();
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
    fixture.push(replica, ":bangalore/target", ":bangalore/work");
    awaitPrune();

    assertThat(listValues(primaryApi.get(fixture.formatPullPath(number, "/files")), "/filename"))
        .containsExactly("work.txt");
  }

  @Test
  void mergedReviewKeepsItsFilesAfterItsDeletedTargetIsPurged() {
    int number = openReviewBehindTarget();
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
    fixture.push(replica, ":bangalore/target", ":bangalore/work");
    purgeTargetTip();

    assertThat(listValues(primaryApi.get(fixture.formatPullPath(number, "/files")), "/filename"))
        .containsExactly("work.txt");
  }

  @Test
  void earlierRevisionsKeepTheirFilesAfterTheirTargetIsPurged() {
    int number = openReviewBehindTarget();
    // The node cannot predict the facts of a push that also moves the target.
    git.commitFile("second.txt", "text\n", "Continue");
    git.run("switch", "target");
    git.commitFile("last.txt", "text\n", "Advance the target again");
    fixture.push(replica, "target:bangalore/target", "bangalore/work");
    fixture.push(replica, ":bangalore/work");
    fixture.push(replica, ":bangalore/target");

    purgeTargetTip();

    assertThat(
            listValues(
                primaryApi.get(fixture.formatReviewPath(number, "/revisions/1/files")),
                "/filename"))
        .containsExactly("work.txt");
    assertThat(
            listValues(
                primaryApi.get(fixture.formatReviewPath(number, "/revisions/2/files")),
                "/filename"))
        .containsExactly("second.txt", "work.txt");
  }

  @Test
  void droppedPushStillMakesNoContributor() {
    git.run("switch", "--create", "bangalore/first");
    git.commitFile("dropped.txt", "dropped\n", "Add a file");
    git.run("push", replica.remoteUrl(fixture.ben, fixture.project), "HEAD");
    git.run("reset", "--hard", "main");
    git.commitFile("work.txt", "work\n", "Work");
    int number = fixture.push(replica, "-o", "review.create", "HEAD").getFirst();
    replica
        .api(fixture.asha)
        .post(
            fixture.project.apiPath("/branches/bangalore/first/rename"),
            Map.of("new_name", "bangalore/work"));
    fixture.approveReview(replica, fixture.ben, number);
    awaitPrune();

    assertThat(primaryApi.get(fixture.formatReviewPath(number, "")).findValuesAsText("validity"))
        .containsExactly("current");
  }

  /** Opens a review that is based on the first of its target's two commits. */
  private int openReviewBehindTarget() {
    git.run("switch", "--create", "target");
    git.commitFile("base.txt", "base\n", "Add the base");
    git.commitFile("later.txt", "later\n", "Advance the target");
    fixture.push(replica, "HEAD:refs/heads/bangalore/target");
    git.run("switch", "--create", "bangalore/work", "HEAD^");
    git.commitFile("work.txt", "work\n", "Work");
    return fixture
        .push(replica, "-o", "review.create", "-o", "review.target=bangalore/target", "HEAD")
        .getFirst();
  }

  private void purgeTargetTip() {
    cluster.awaitConvergence();
    String purgesPath = fixture.project.legateApiPath("/purges");
    primaryApi.put(purgesPath + "/" + git.resolveRevision("target:later.txt"), Map.of());
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(listValues(primaryApi.get(purgesPath).at("/0/sites"), ""))
                .containsExactly("removed", "removed"));
  }

  /** Waits until the primary has pruned a commit that became unreachable after all others. */
  private void awaitPrune() {
    cluster.awaitConvergence();
    git.run("switch", "--create", "sentinel", "main");
    String path = fixture.project.apiPath("/commits/" + git.commitFile("s.txt", "s\n", "Mark"));
    fixture.push(primary, "HEAD:refs/heads/frankfurt/sentinel");
    primaryApi.get(path);
    fixture.push(primary, ":frankfurt/sentinel");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> primaryApi.send("GET", path, null).status(),
            status -> status == 404 || status == 422);
  }
}
