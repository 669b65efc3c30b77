package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreWithoutPeersTest {
  @Test
  void administratorWithoutATokenCanEndTheRecovery(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.restoreSite(site, backup);
      cluster.startSite(site);
      Path config = cluster.local().getDirectory().configFile(site.node(0).name());

      var result =
          site.runCli(
              admin,
              "node",
              "recover-admin",
              "--config=" + config,
              "--restores-since-backup=0",
              admin.login());

      assertThat(result.exitCode()).as(result.stderr()).isZero();
      cluster.createProjectWithMain(admin);
    }
  }

  @Test
  void administratorWithoutATokenCanRetireALostReplica(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestUser admin = cluster.admin();
      primary.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.killSite(cluster.replica());
      cluster.restoreSite(primary, backup);
      cluster.startNode(primary.node(0));
      waitUntil(
          "the start", () -> primary.api(admin).get("/api/legate/v1/status").has("recovering"));

      var result =
          primary.runCli(
              admin,
              "node",
              "recover-admin",
              "--config=" + cluster.local().getDirectory().configFile(primary.node(0).name()),
              "--restores-since-backup=0",
              "--retire-lost-site=bangalore",
              admin.login());

      assertThat(result.exitCode()).as(result.stderr()).isZero();
      assertThat(result.stdout()).isNotBlank();
      assertThat(primary.api(admin).get("/api/legate/v1/sites").findValuesAsText("role"))
          .containsExactly("primary", "retired");
    }
  }

  @Test
  void retiredReplicaReturnsTheFinalPushesThatThePrimaryLost(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      cluster.awaitConvergence();
      primary.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      new TrackedBranch(admin, project, "frankfurt/late").push(primary);
      cluster.awaitConvergence();
      new TrackedBranch(admin, project, "bangalore/late").push(cluster.replica());
      cluster.awaitConvergence();
      cluster.cutLink();
      cluster.restoreSite(primary, backup);
      cluster.startNode(primary.node(0));
      waitUntil(
          "the start", () -> primary.api(admin).get("/api/legate/v1/status").has("recovering"));
      primary
          .runCli(
              admin,
              "site",
              "retire",
              "bangalore",
              "--confirm=bangalore",
              "--restores-since-backup=0")
          .requireSuccess();

      cluster.healLink();

      waitUntil(
          "the rescue",
          () ->
              primary
                  .smartHttp(admin, project)
                  .listRefs("refs/rescue/")
                  .containsKey("refs/rescue/bangalore/heads/bangalore/late"));
      assertThat(primary.api(admin).get("/api/legate/v1/status").path("stoppedStreams")).isEmpty();
    }
  }
}
