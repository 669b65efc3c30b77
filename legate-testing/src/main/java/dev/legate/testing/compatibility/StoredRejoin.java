package dev.legate.testing.compatibility;

import static com.google.common.base.Preconditions.checkState;

import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Two sites of one node, which were stopped while the former primary was rejoining. It has an
 * orphaned branch and review, and the promoted site has a backlog with a revocation.
 *
 * @param aliasOwner created {@link #COLLIDING_BRANCH} in a cut, as {@code colleague} did
 * @param commitIds the commit that each branch's creator pushed, by "LOGIN:BRANCH"
 * @param revokedUser all tokens of this user were revoked after the promotion
 */
public record StoredRejoin(
    String adminToken,
    TestProject project,
    TestUser aliasOwner,
    TestUser colleague,
    TestUser revokedUser,
    Map<String, String> commitIds) {
  static final String COLLIDING_BRANCH = "fix";
  static final String ORPHANED_BRANCH = "orphaned";
  static final String BACKLOG_BRANCH = "backlog";

  /** Writes such a data set in the current format to the ZIP file named by the only argument. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("legate");
    try (TestCluster cluster =
        TestCluster.builder().parentDirectory(directory).nodesPerSite(1).start()) {
      ClusterArchive.writeCluster(Path.of(arguments[0]), cluster, populate(cluster, directory));
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
  }

  String getCommitId(TestUser creator, String branch) {
    return commitIds.getOrDefault(creator.login() + ":" + branch, "");
  }

  private static StoredRejoin populate(TestCluster cluster, Path directory) {
    TestSite former = cluster.primary();
    TestSite promoted = cluster.replica();
    TestUser asha = cluster.createUser("asha");
    TestUser lena = cluster.createUser("lena");
    TestUser ravi = cluster.createUser("ravi");
    TestProject project = cluster.createProjectWithMain(asha, lena);
    var dataSet =
        new StoredRejoin(cluster.admin().token(), project, asha, lena, ravi, new HashMap<>());
    cluster.awaitConvergence();

    cluster.cutLinkAndAwaitDetection();
    dataSet.pushBranch(promoted, asha, COLLIDING_BRANCH, directory);
    dataSet.pushBranch(former, lena, COLLIDING_BRANCH, directory);
    cluster.healLink();
    cluster.awaitConvergence();

    cluster.cutLinkAndAwaitDetection();
    dataSet.pushBranch(former, lena, ORPHANED_BRANCH, directory);
    cluster.promoteSite(promoted, former);
    // The rejoin needs many round trips, so the cut comes long before its end.
    cluster.setRoundTripTime(Duration.ofMillis(700));
    cluster.healLink();
    cluster.awaitState(former, "detached");
    promoted.runCli(cluster.admin(), "site", "rejoin", former.name(), "--no-wait").requireSuccess();
    cluster.awaitState(former, "rejoining");
    cluster.cutLinkAndAwaitDetection();

    dataSet.pushBranch(promoted, asha, BACKLOG_BRANCH, directory);
    promoted.api(cluster.admin()).delete("/api/v3/admin/users/" + ravi.login() + "/authorizations");
    String state = former.api(cluster.admin()).get("/api/legate/v1/status").path("state").asText();
    checkState(state.equals("rejoining"), "The state of %s is %s", former.name(), state);
    cluster.nodes().forEach(node -> cluster.process(node).stop());
    return dataSet;
  }

  /** Also opens a review, whose title is the key of the commit in {@link #commitIds}. */
  private void pushBranch(TestSite site, TestUser user, String branch, Path directory) {
    String key = user.login() + ":" + branch;
    StockGit git =
        StockGit.clone(directory.resolve(user.login() + branch), site.remoteUrl(user, project));
    commitIds.put(key, git.commitFile("change.txt", key, key));
    git.run("push", "--push-option=review.create", "origin", "HEAD:refs/heads/" + branch);
  }
}
