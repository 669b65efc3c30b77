package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;

/** Writes from the replica that need the primary, prepared before a cut and timed after it. */
final class UrgentWrites {
  private final ClusterClient cluster;
  private final TestUser user;
  private final TrackedBranch local;
  private final TrackedBranch forwarded;
  private final String reviewPath;

  UrgentWrites(ClusterClient cluster, TestUser user, TestProject project) {
    this.cluster = cluster;
    this.user = user;
    local = new TrackedBranch(user, project, cluster.replica().name() + "/urgent");
    forwarded = new TrackedBranch(user, project, cluster.primary().name() + "/urgent");
    String targetName = cluster.primary().name() + "/target";
    TrackedBranch target = new TrackedBranch(user, project, targetName);
    target.push(cluster.primary());
    cluster.awaitConvergence();
    PushReport review =
        target
            .fork(cluster.replica().name() + "/source")
            .push(cluster.replica(), "review.create", "review.target=" + targetName);
    reviewPath = project.apiPath("/pulls/" + review.reviewNumbers().getFirst());
  }

  Map<String, Runnable> listWritesByName() {
    return ImmutableMap.of(
        "push",
        this::pushUntilFinal,
        "forward",
        () -> forwarded.push(cluster.replica()),
        "merge",
        this::mergeReview);
  }

  void verifyResults() {
    TrackedBranch.verifyAll(cluster, List.of(local, forwarded));
    for (TestSite site : cluster.sites()) {
      checkState(
          site.api(user).get(reviewPath).path("merged").asBoolean(),
          "%s is not merged at %s",
          reviewPath,
          site.name());
    }
  }

  private void pushUntilFinal() {
    local.push(cluster.replica(), "urgent");
    local.awaitVisible(cluster.primary());
  }

  private void mergeReview() {
    cluster
        .replica()
        .api(user)
        .withTimeout(TrackedBranch.BACKLOG_TIMEOUT)
        .put(reviewPath + "/merge", Map.of());
  }
}
