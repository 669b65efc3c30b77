package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup holds credentials that have been revoked since. */
class RestoredAccessTest {
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().nodesPerSite(1).start();
  }

  @AfterEach
  void recoverCluster() {
    cluster.recoverFromFaults();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void disclosesNoDataToAdministratorsBeforeItsRejoin() {
    TestSite site = cluster.replica();
    RestClient admin = site.api(cluster.admin());
    Path backup = createBackup();
    cluster.cutLink();
    cluster.restoreSite(site, backup);
    cluster.startNode(site.node(0));
    await().atMost(TestCluster.TIMEOUT).until(() -> admin.isAvailable("/api/legate/v1/status"));

    assertThat(admin.send("GET", "/api/legate/v1/audit-log", null).status()).isEqualTo(503);
    assertThat(
            site.runCli(cluster.admin(), "backup", "create", directory.resolve("copy").toString())
                .output())
        .contains("error: ", "restored from a backup");
    site.runCli(cluster.admin(), "node", "list").requireSuccess();
    cluster.healLink();
    cluster.rejoinSite(site);
  }

  @Test
  void endsSessionsAndSignInLinksOfTheBackup() {
    TestSite site = cluster.replica();
    TestUser user = cluster.createUser("asha");
    WebSession session = WebSession.signIn(site.url(), user.token());
    String link = site.runCli(user, "user", "sign-in").requireSuccess().stdout().strip();
    cluster.restoreSite(site, createBackup());
    cluster.recoverSite(site);
    cluster.awaitConvergence();

    assertThat(session.get("/projects").statusCode()).isEqualTo(303);
    session.post("/login/link", Map.of("code", link.substring(link.indexOf('=') + 1)));
    assertThat(session.get("/projects").statusCode()).isEqualTo(303);
    assertThat(WebSession.signIn(site.url(), user.token()).get("/projects").statusCode())
        .isEqualTo(200);
  }

  private Path createBackup() {
    Path backup = directory.resolve("backup");
    cluster
        .replica()
        .runCli(cluster.admin(), "backup", "create", backup.toString())
        .requireSuccess();
    return backup;
  }
}
