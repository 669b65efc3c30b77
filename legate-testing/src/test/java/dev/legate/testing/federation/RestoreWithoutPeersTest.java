package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreWithoutPeersTest {
  @Test
  void administratorWithoutATokenCanPromoteTheRestoredSite(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.restoreSite(site, backup);
      cluster.startSite(site);
      Path config = cluster.local().getDirectory().configFile(site.node(0).name());

      var result =
          site.runCli(
              admin, "node", "recover-admin", "--config=" + config, "--promote", admin.login());

      assertThat(result.exitCode()).as(result.stderr()).isZero();
      assertThat(site.api(admin).send("GET", "/api/v3/user", null).status()).isEqualTo(401);
      site.api(new TestUser(admin.login(), result.stdout().strip()))
          .post("/api/v3/user/repos", Map.of("name", "later"));
    }
  }

  @Test
  void credentialsExpireWhenNoSiteKnowsTheLaterRevocations(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser admin = cluster.admin();
      TestUser leaver = cluster.createUser("leaver");
      TestSite primary = cluster.primary();
      cluster.awaitConvergence();
      for (TestSite site : cluster.sites()) {
        site.runCli(admin, "backup", "create", backup.resolve(site.name()).toString())
            .requireSuccess();
      }
      primary.api(admin).put("/api/v3/users/" + leaver.login() + "/suspended", Map.of());
      cluster.sites().forEach(site -> cluster.restoreSite(site, backup.resolve(site.name())));
      cluster.nodes().forEach(cluster::startNode);
      cluster.sites().forEach(site -> cluster.awaitState(site, "detached"));

      var result = primary.runCli(admin, "site", "promote", "--confirm=frankfurt").requireSuccess();
      cluster.rejoinSite(cluster.replica());

      for (TestSite site : cluster.sites()) {
        assertThat(site.api(leaver).send("GET", "/api/v3/user", null).status()).isEqualTo(401);
        assertThat(site.api(admin).send("GET", "/api/v3/user", null).status()).isEqualTo(200);
      }
      assertThat(result.stderr()).contains("All other tokens and SSH keys expire");
    }
  }

  @Test
  void administratorWithoutATokenCanContinueWithoutALostReplica(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestUser admin = cluster.admin();
      primary.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.killSite(cluster.replica());
      cluster.restoreSite(primary, backup);
      cluster.startNode(primary.node(0));
      cluster.awaitState(primary, "detached");

      var result =
          primary.runCli(
              admin,
              "node",
              "recover-admin",
              "--config=" + cluster.local().getDirectory().configFile(primary.node(0).name()),
              "--promote",
              "--keep-credentials",
              "--lost=bangalore",
              admin.login());

      assertThat(result.exitCode()).as(result.stderr()).isZero();
      assertThat(result.stdout()).isNotBlank();
      assertThat(primary.api(admin).get("/api/legate/v1/sites").findValuesAsText("role"))
          .containsExactly("primary", "retired");
    }
  }

  @Test
  void lostReplicaReturnsTheFinalPushesThatThePrimaryLost(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      cluster.awaitConvergence();
      primary.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      List<TrackedBranch> branches = new ArrayList<>();
      for (TestSite site : cluster.sites()) {
        branches.add(new TrackedBranch(admin, project, site.name() + "/late"));
        branches.getLast().push(site);
        cluster.awaitConvergence();
      }
      cluster.cutLink();
      cluster.restoreSite(primary, backup);
      cluster.startNode(primary.node(0));
      cluster.awaitState(primary, "detached");
      cluster.promoteSite(primary, cluster.replica());

      cluster.healLink();

      cluster.rejoinSite(cluster.replica());

      for (TrackedBranch branch : branches) {
        cluster.sites().forEach(branch::verifyContent);
      }
      assertThat(primary.api(admin).get("/api/legate/v1/status").path("stoppedStreams")).isEmpty();
    }
  }
}
