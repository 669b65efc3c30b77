package dev.legate.testing.compatibility;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.local.ClusterSpec;
import dev.legate.cli.local.LocalCluster;
import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredDataSetTest {
  private static final Path DATA_SETS = Path.of("src/test/resources/compatibility");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"format-3.zip", "format-4.zip", "format-5.zip", "format-6.zip"})
  void opensReleasedFormatAndDeliversItsOutbox(String fileName) throws Exception {
    LocalCluster local = createCluster();
    StoredDataSet dataSet = StoredDataSet.install(DATA_SETS.resolve(fileName), local);
    try {
      local.start(LocalCluster.Lifetime.ATTACHED);
      ClusterClient cluster = new ClusterClient(local.getDescriptor());
      cluster.awaitConvergence();

      for (TestSite site : cluster.sites()) {
        assertHasDataAndTakesWrites(site, dataSet, directory);
        waitUntil(
            "the facts of the stored review are published",
            () ->
                site.api(dataSet.user())
                    .get(dataSet.project().legateApiPath("/reviews/1/revisions"))
                    .at("/0/facts_stored")
                    .asBoolean());
        for (TestNode node : site.nodes()) {
          assertThat(
                  node.api(dataSet.user())
                      .get(dataSet.project().apiPath("/issues/1/comments"))
                      .findValuesAsText("body"))
              .containsExactly(StoredDataSet.COMMENT);
        }
      }
      // Nodes that were behind copy the state instead of evaluating old commands by new rules.
      for (TestNode node : cluster.replica().nodes().subList(1, 3)) {
        assertThat(cluster.sumMetric(node, "legate_cluster_snapshots_installed_total"))
            .isPositive();
      }
      if (fileName.equals("format-5.zip")) {
        awaitRevokedDelegation(cluster, "refs/heads/" + dataSet.user().login());
      }
      cluster.awaitConvergence();
      cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
    } finally {
      local.kill();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void refusesUpgradeAfterAPowerLossAndKeepsTheFormat(int format) throws Exception {
    LocalCluster local = createCluster();
    StoredDataSet.install(DATA_SETS.resolve("format-" + format + ".zip"), local);
    List<TestNode> nodes = new ClusterClient(local.getDescriptor()).replica().nodes();
    // The first two nodes then have the last acknowledged writes only in their logs.
    Path database = nodes.get(0).dataDirectory().resolve(ClusterArchive.DATABASE_DIRECTORY);
    LocalFiles.deleteRecursively(database);
    LocalFiles.copyRecursively(
        nodes.get(1).dataDirectory().resolve(ClusterArchive.DATABASE_DIRECTORY), database);
    try {
      assertThatThrownBy(() -> local.start(LocalCluster.Lifetime.ATTACHED))
          .hasMessageContainingAll("Refusing the upgrade", "Start the earlier release");
    } finally {
      local.kill();
    }

    for (TestNode node : nodes) {
      StoppedNodeStore.useStore(
          local, node, store -> assertThat(store.getFormatVersion()).isEqualTo(format));
    }
  }

  private static void awaitRevokedDelegation(ClusterClient cluster, String scope) {
    await()
        .atMost(ClusterClient.TIMEOUT)
        .until(() ->
            cluster
                .primary()
                .api(cluster.admin())
                .getAllPages("/api/legate/v1/audit-log")
                .findParents("scope")
                .stream()
                .anyMatch(event ->
                    event.path("scope").asText().equals(scope)
                        && event.path("site").asText().isEmpty()));
  }

  private LocalCluster createCluster() {
    ClusterSpec spec =
        new ClusterSpec(
            StoredDataSet.SITES,
            3,
            0,
            0,
            List.of(),
            false,
            Map.of(),
            List.of("-XX:TieredStopAtLevel=1"));
    return LocalCluster.create(directory.resolve("cluster"), spec, OptionalInt.empty());
  }

  static void assertHasDataAndTakesWrites(TestSite site, StoredDataSet dataSet, Path directory) {
    StockGit git =
        StockGit.clone(
            directory.resolve(site.name()), site.remoteUrl(dataSet.user(), dataSet.project()));
    git.run("fsck", "--strict");
    JsonNode project = site.api(dataSet.user()).get(dataSet.project().apiPath(""));
    assertThat(project.path("pushed_at").asText())
        .isGreaterThan(project.path("created_at").asText());
    git.run("lfs", "install", "--local");
    git.run("switch", StoredDataSet.BRANCH);
    git.commitFile("new.txt", site.name(), "Write after the upgrade");
    String output = git.run("push", "origin", "HEAD:refs/for/main/" + site.name()).output();

    assertThat(git.listRemoteRefs("origin")).containsAllEntriesOf(dataSet.refs());
    assertThat(git.directory().resolve(StoredDataSet.LFS_PATH))
        .hasContent(StoredDataSet.LFS_CONTENT);
    assertThat(PushReport.parseReviewNumbers(output)).hasSize(1).doesNotContain(1);
  }
}
