package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a site refuses while its disks are outdated. */
class OutdatedSiteTest {
  @TempDir Path backup;

  @Test
  void siteWithoutPeersServesReadsOnlyAfterARestoreAndWritesNoBackup() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      Rollbacks.saveDisk(cluster, site);
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();

      cluster.rollBackDisk(site.node(0));
      cluster.startNode(site.node(0));
      cluster.awaitState(site, "detached");
      assertRefusesBackup(cluster, "rolled back");
      assertRefusesReads(cluster, project, "rolled back");

      cluster.restoreSite(site, backup);
      cluster.startSite(site);
      assertThat(site.api(admin).isAvailable(project.apiPath(""))).isTrue();
      assertRefusesBackup(cluster, "restored from a backup");

      cluster.promoteSite(site);
      Path witness = cluster.local().getDirectory().witnessDirectory(site.name());
      Files.createFile(
          Files.createDirectory(witness.resolve("frankfurt/incarnation-200")).resolve("admitted"));
      cluster.awaitState(site, "detached");
      assertRefusesReads(cluster, project, "has replaced these disks");
    }
  }

  @Test
  void revokedAdministratorCannotPromoteARestoredReplica() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      RestClient primary = cluster.primary().api(cluster.admin());
      TestSite replica = cluster.replica();
      String login = cluster.createUser("former").login();
      primary.put("/api/v3/users/" + login + "/site_admin", Map.of());
      String tokensPath = "/api/v3/admin/users/" + login + "/authorizations";
      String token =
          primary.post(tokensPath, Map.of("scopes", List.of("site_admin"))).path("token").asText();
      cluster.awaitConvergence();
      replica.runCli(cluster.admin(), "backup", "create", backup.toString()).requireSuccess();
      assertThat(primary.send("DELETE", tokensPath, null).isSuccessful()).isTrue();
      cluster.restoreSite(replica, backup);
      cluster.startNode(replica.node(0));
      cluster.awaitState(replica, "detached");
      waitUntil(
          "the link",
          () -> replica.api(cluster.admin()).get(STATUS_PATH).at("/peers/0/connected").asBoolean());

      RestResponse response =
          replica
              .api(new TestUser(login, token))
              .send(
                  "POST",
                  "/api/legate/v1/sites/bangalore/promote",
                  Map.of("lost", List.of("frankfurt")));

      assertThat(response.status()).as(response.body()).isEqualTo(403);
      assertThat(response.body()).contains("frankfurt does not accept this credential");
      cluster.promoteSite(replica, cluster.primary());
    }
  }

  @Test
  void sealedPrimaryNamesItsSuccessor() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      RestClient former = cluster.primary().api(cluster.admin());
      cluster.awaitConvergence();

      cluster.promoteSite(cluster.replica(), cluster.primary());

      cluster.awaitState(cluster.primary(), "detached");
      waitUntil(
          "the role of the promoted site",
          () -> former.get(STATUS_PATH).at("/peers/0/role").asText().equals("primary"));
      assertThat(former.get(STATUS_PATH).path("primary").asText()).isEqualTo("bangalore");
    }
  }

  private void assertRefusesBackup(TestCluster cluster, String reason) {
    var result = cluster.primary().runCli(cluster.admin(), "backup", "create", backup.toString());
    assertThat(result.isSuccessful()).as("success of the backup").isFalse();
    assertThat(result.stderr()).contains(reason);
  }

  private static void assertRefusesReads(TestCluster cluster, TestProject project, String reason) {
    TestSite site = cluster.primary();
    RestResponse response = site.api(cluster.admin()).send("GET", project.apiPath(""), null);
    assertThat(response.status()).isEqualTo(503);
    assertThat(response.body()).contains(reason);
    // Git would erase a token that gets a 401, and the outdated catalog may only lack it.
    TestUser laterUser = new TestUser("later", "unknown-token");
    assertThat(site.api(laterUser).send("GET", project.apiPath(""), null).status()).isEqualTo(503);
    assertThat(site.node(0).isReady()).as("readiness").isFalse();
  }
}
