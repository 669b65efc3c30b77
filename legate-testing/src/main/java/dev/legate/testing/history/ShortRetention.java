package dev.legate.testing.history;

import dev.legate.cli.local.Polling;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The mode in which a run of minutes meets the trimming, pruning and erasure of an old site. */
final class ShortRetention {
  private static final Duration RETENTION = Duration.ofSeconds(12);

  /** A site forgets a request ID with the retention, and would then apply a repeat again. */
  static final Duration MAX_REPEAT_DELAY = RETENTION.dividedBy(4);

  private ShortRetention() {}

  static TestCluster.Builder configureCluster() {
    String retention = RETENTION.toSeconds() + "s";
    return HistoryRun.configureCluster()
        .config("cluster.payloadRetention", retention)
        .config("cluster.recordRetention", retention)
        .config("catalog.deletedProjectRetention", retention)
        .config("storage.scrubInterval", retention)
        // A file must outlast the request that uploads it.
        .config("storage.orphanGracePeriod", "30s")
        .config("storage.repackObjectCount", 64);
  }

  /**
   * Abandons a commit in each project, and waits until every node has pruned it. By then all
   * earlier records are trimmed, so only the refs retain the objects of the final state.
   */
  static void awaitPruning(ClientContext context) {
    Workspace workspace = context.workspace();
    Map<TestProject, String> commitIds = new HashMap<>();
    for (TestProject project : workspace.projects()) {
      Optional<String> commitId =
          new RetentionClient(context).abandonCommit(project).map(commit -> commit.id().name());
      commitIds.put(
          project,
          commitId.orElseThrow(() -> new AssertionError("A push failed after the last fault")));
    }
    workspace.cluster().awaitConvergence();
    List<TestNode> nodes = workspace.membership().listAllMembers();
    commitIds.forEach((project, commitId) -> {
      String path = project.apiPath("/commits/" + commitId);
      for (TestNode node : nodes) {
        if (!Polling.waitUntil(ClusterClient.TIMEOUT, () -> isPruned(workspace, node, path))) {
          throw new AssertionError("%s did not prune %s".formatted(node.name(), path));
        }
      }
    });
  }

  private static boolean isPruned(Workspace workspace, TestNode node, String commitPath) {
    int status = node.api(workspace.author()).send("GET", commitPath, null).status();
    return status == 404 || status == 422;
  }
}
