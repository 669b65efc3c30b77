package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testsupport.ExpectedFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The incarnations that restores and recoveries use. */
class RestoreCountTest {
  @TempDir Path directory;

  @Test
  void forcedRecoveryWithTwoSurvivorsUsesOneIncarnation() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(5).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TestNode first = site.node(2);
      TestNode second = site.node(4);
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      main.push(first);
      main.push(second);
      cluster.killSite(site);
      assertThat(forceRecovery(cluster, first).stdout()).contains("Wrote the report");
      for (TestNode survivor : List.of(second, first)) {
        forceRecovery(cluster, survivor).requireSuccess();
        assertThat(getDataLossMarker(survivor)).exists();
      }
      cluster.startNode(first);
      waitUntil(
          "the restore count",
          () ->
              !getDataLossMarker(first).toFile().exists()
                  && first
                      .api(admin)
                      .post("/api/legate/v1/recovery", Map.of("restoresSinceBackup", 0))
                      .has("recovering"));
      TestSite firstOnly = new TestSite(site.name(), site.url(), List.of(first));
      waitUntil("the incarnation", () -> Rollbacks.countStartedRecoveries(cluster, firstOnly) > 0);

      cluster.startNode(second);
      waitUntil("the second survivor", () -> !getDataLossMarker(second).toFile().exists());

      // A second recovery would wait for another restore count.
      waitUntil(
          "the recovery's end",
          () -> !second.api(admin).get(STATUS_PATH).path("recovering").asBoolean());
      assertThat(second.api(admin).get("/api/legate/v1/sites").findValuesAsText("incarnation"))
          .containsExactly("1");
    }
  }

  @Test
  @ExpectedFailure(journal = "bugs/true-restore-count-reuses-ids.md", message = "user IDs")
  void exactCountAfterAnExcessiveOneRepeatsNoId() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      Path backup = createBackup(cluster);
      List<Long> userIds = new ArrayList<>();

      for (String login : List.of("first", "second")) {
        cluster.restoreSite(site, backup);
        cluster.startSite(site);
        site.runCli(admin, "site", "recover", "--restores-since-backup=1").requireSuccess();
        userIds.add(
            site.api(admin)
                .post("/api/v3/admin/users", Map.of("login", login))
                .path("id")
                .asLong());
      }

      assertThat(userIds).as("user IDs").doesNotHaveDuplicates();
    }
  }

  @Test
  void primaryBeyondTheLimitServesReadsWithoutItsLostReplica() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      main.push(site);
      site.runCli(admin, "site", "recover", "--restores-since-backup=19").requireSuccess();
      Path backup = createBackup(cluster);
      cluster.killSite(cluster.replica());
      assertThatThrownBy(() -> cluster.restoreSite(site, backup))
          .hasMessageContaining("more than 20 restores");
      cluster.startNode(site.node(0));
      waitUntil(
          "the recovery", () -> site.api(admin).get(STATUS_PATH).path("recovering").asBoolean());

      assertThat(
              site.runCli(
                      admin,
                      "site",
                      "retire",
                      "bangalore",
                      "--confirm=bangalore",
                      "--restores-since-backup=0")
                  .stderr())
          .contains("has recovered without bangalore");

      waitUntil("readiness", site.node(0)::isReady);
      main.verifyContent(site.node(0));
      assertThat(main.tryPush(site.node(0), 1).rejections().toString())
          .contains("more than 20 restores");
    }
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/recover-admin-beyond-restore-limit.md",
      message = "recover-admin: .*cannot write after more than 20 restores")
  void recoverAdminIssuesATokenBeyondTheRestoreLimit() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      site.runCli(admin, "site", "recover", "--restores-since-backup=19").requireSuccess();
      Path backup = createBackup(cluster);
      assertThatThrownBy(() -> cluster.restoreSite(site, backup))
          .hasMessageContaining("more than 20 restores");
      cluster.startSite(site);

      ProcessResult result =
          site.runCli(
              admin,
              "node",
              "recover-admin",
              "--config=" + cluster.local().getDirectory().configFile(site.node(0).name()),
              "--restores-since-backup=0",
              admin.login());

      assertThat(result.exitCode()).as("recover-admin: %s", result.stderr()).isZero();
      TestUser recovered = new TestUser(admin.login(), result.stdout().strip());
      assertThat(site.api(recovered).get("/api/v3/user").path("login").asText())
          .isEqualTo(admin.login());
    }
  }

  private ProcessResult forceRecovery(TestCluster cluster, TestNode survivor) {
    return cluster
        .primary()
        .runCli(
            cluster.admin(),
            "node",
            "force-recovery",
            "--config=" + cluster.local().getDirectory().configFile(survivor.name()),
            "--lost=frankfurt-1,frankfurt-2,frankfurt-4",
            "--reports=" + directory,
            "--accept-data-loss");
  }

  private Path createBackup(TestCluster cluster) {
    Path backup = directory.resolve("backup");
    cluster
        .primary()
        .runCli(cluster.admin(), "backup", "create", backup.toString())
        .requireSuccess();
    return backup;
  }

  private static Path getDataLossMarker(TestNode node) {
    return node.dataDirectory().resolve("accepted-data-loss");
  }
}
