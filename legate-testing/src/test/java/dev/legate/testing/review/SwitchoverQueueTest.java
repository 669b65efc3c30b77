package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;

import com.google.common.collect.Maps;
import dev.legate.cli.client.RestClient;
import dev.legate.core.ref.RefNames;
import dev.legate.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwitchoverQueueTest {
  @Test
  void newPrimaryContinuesTheMergeQueueThatTheFormerOneBuilt(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      ReviewFixture fixture = new ReviewFixture(cluster, directory);
      fixture.protectMain(
          Map.of(
              "merge_queue",
              true,
              "required_status_checks",
              Map.of("strict", true, "contexts", List.of("ci"))));
      RestClient api = fixture.primary.api(fixture.asha);
      int number = fixture.openReview(fixture.primary, "one", "one", "text");
      reportSuccess(fixture, fixture.git.resolveRevision("HEAD"));
      api.put(fixture.formatReviewPath(number, "/auto-merge"), Map.of("merge_method", "merge"));
      waitUntil("the queue's commit", () -> !listQueueCommits(fixture).isEmpty());
      String queuedId = listQueueCommits(fixture).getFirst();

      cluster.switchOver(fixture.replica);
      reportSuccess(fixture, queuedId);

      waitUntil(
          "the merge",
          () -> queuedId.equals(fixture.git.listRemoteRefs("origin").get("refs/heads/main")));
      waitUntil("the removal of the queue's branch", () -> listQueueCommits(fixture).isEmpty());
    }
  }

  private static void reportSuccess(ReviewFixture fixture, String commitId) {
    fixture
        .primary
        .api(fixture.ben)
        .post(
            fixture.project.apiPath("/statuses/" + commitId),
            Map.of("context", "ci", "state", "success"));
  }

  private static List<String> listQueueCommits(ReviewFixture fixture) {
    return List.copyOf(
        Maps.filterKeys(
                fixture.git.listRemoteRefs("origin"),
                name -> name.startsWith(RefNames.QUEUE_PREFIX))
            .values());
  }
}
