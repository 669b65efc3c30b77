package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cli.local.LocalFiles;
import dev.legate.core.site.Incarnations;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The incarnations that restores take from the witness. */
class IncarnationTest {
  @TempDir Path directory;

  @Test
  void salvageOfTwoSurvivorsKeepsTheirWritesInOneIncarnation() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(3).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      site.nodes().forEach(main::push);
      cluster.killSite(site);
      Path backup = directory.resolve("salvaged");

      assertThat(salvage(cluster, site.node(0), backup)).contains("Repeat", "frankfurt-3");
      assertThat(salvage(cluster, site.node(2), backup)).contains("Wrote the backup");
      cluster.restoreSite(site, backup);
      cluster.promoteSite(site);

      site.nodes().forEach(main::verifyContent);
      assertThat(site.api(admin).get(STATUS_PATH).path("incarnation").asInt())
          .isEqualTo(Incarnations.FIRST);
    }
  }

  /** Format 5 had 20 incarnations, and relied on the operator's count of them. */
  @Test
  void manyIncarnationsFromOneBackupRepeatNoIdAndStillIssueTokens() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      Path backup = createBackup(cluster);
      List<Long> userIds = new ArrayList<>();

      for (int ordinal : List.of(Incarnations.FIRST, Incarnations.FIRST + 30)) {
        takeOrdinal(cluster, ordinal - 1);
        cluster.restoreSite(site, backup);
        cluster.promoteSite(site);
        assertThat(site.api(admin).get(STATUS_PATH).path("incarnation").asInt()).isEqualTo(ordinal);
        userIds.add(
            site.api(admin)
                .post("/api/v3/admin/users", Map.of("login", "asha"))
                .path("id")
                .asLong());
      }

      assertThat(userIds).as("user IDs").doesNotHaveDuplicates();
      String token =
          site.runCli(
                  admin,
                  "node",
                  "recover-admin",
                  getConfigOption(cluster, site.node(0)),
                  admin.login())
              .requireSuccess()
              .stdout();
      assertThat(site.api(new TestUser(admin.login(), token.strip())).isAvailable("/api/v3/user"))
          .isTrue();
    }
  }

  @Test
  void siteWithoutUnusedIncarnationsServesReads() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      main.push(site);
      cluster.restoreSite(site, createBackup(cluster));
      takeOrdinal(cluster, Incarnations.LAST);
      cluster.startSite(site);

      assertThat(site.runCli(admin, "site", "promote", "--confirm=frankfurt").stderr())
          .contains("error: ", "incarnation");

      main.verifyContent(site);
      assertThat(main.tryPush(site, 1).rejections()).isNotEmpty();
    }
  }

  @Test
  void restoreRefusesAWitnessWithoutTheSiteUntilItIsDeclaredNew() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      var _ = cluster.createUser("asha");
      Path backup = createBackup(cluster);
      cluster.killSite(site);
      LocalFiles.deleteRecursively(
          cluster.local().getDirectory().witnessDirectory(site.name()).resolve(site.name()));

      assertThatThrownBy(() -> cluster.restoreSite(site, backup))
          .hasMessageContaining("--new-witness");
      site.runCli(
              admin,
              "backup",
              "restore",
              "--new-witness",
              getConfigOption(cluster, site.node(0)),
              backup.toString())
          .requireSuccess();

      cluster.promoteSite(site);
    }
  }

  private static void takeOrdinal(TestCluster cluster, int ordinal) throws IOException {
    Files.createDirectories(
        cluster
            .local()
            .getDirectory()
            .witnessDirectory("frankfurt")
            .resolve("frankfurt/incarnation-" + ordinal));
  }

  private static String salvage(TestCluster cluster, TestNode survivor, Path backup) {
    return survivor
        .runCli(
            cluster.admin(),
            "backup",
            "salvage",
            getConfigOption(cluster, survivor),
            "--survivors=frankfurt-1,frankfurt-3",
            backup.toString())
        .requireSuccess()
        .stdout();
  }

  private static String getConfigOption(TestCluster cluster, TestNode node) {
    return "--config=" + cluster.local().getDirectory().configFile(node.name());
  }

  private Path createBackup(TestCluster cluster) {
    Path backup = directory.resolve("backup");
    cluster
        .primary()
        .runCli(cluster.admin(), "backup", "create", backup.toString())
        .requireSuccess();
    return backup;
  }
}
