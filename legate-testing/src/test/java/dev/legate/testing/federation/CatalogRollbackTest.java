package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A site is rolled back during a cut and changes the catalog, which then has two histories. */
class CatalogRollbackTest {
  private static final String USERS_PATH = "/api/v3/admin/users";

  @Test
  void rolledBackPrimaryFinishesItsRecoveryWithAStoppedCatalog() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject shared = cluster.createProject(admin);
      saveDisk(cluster, primary);
      TestProject lost = cluster.createProject(admin);
      long reusedId = primary.api(admin).get(lost.apiPath("")).path("id").asLong();
      for (int index = 0; index < 10; index++) {
        primary.api(admin).post(USERS_PATH, Map.of("login", "lost" + index));
      }
      cluster.awaitConvergence();
      new TrackedBranch(admin, lost, "bangalore/private").push(replica);
      cluster.awaitConvergence();
      rollBackDuringCut(cluster, primary);
      String keptPath =
          "/api/v3/repos/"
              + primary
                  .api(admin)
                  .post("/api/v3/user/repos", Map.of("name", "kept"))
                  .path("full_name")
                  .asText();
      assertThat(primary.api(admin).get(keptPath).path("id").asLong()).isEqualTo(reusedId);
      TrackedBranch pending = new TrackedBranch(admin, shared, "bangalore/pending");
      pending.push(replica);
      healAndAwaitRecovery(cluster, primary);

      pending.verifyContent(primary);
    }
  }

  private static void saveDisk(TestCluster cluster, TestSite site) {
    cluster.awaitConvergence();
    cluster.killSite(site);
    cluster.saveDisk(site.node(0));
    cluster.startSite(site);
  }

  private static void rollBackDuringCut(TestCluster cluster, TestSite site) {
    cluster.cutLinkAndAwaitDetection();
    cluster.rollBackDisk(site.node(0));
    cluster.startSite(site);
  }

  private static void healAndAwaitRecovery(TestCluster cluster, TestSite site) {
    TestUser admin = cluster.admin();
    cluster.healLink();
    // A stopped catalog does not show the new incarnation.
    Path log =
        cluster.local().getDirectory().nodeDirectory(site.node(0).name()).resolve("output.log");
    waitUntil(
        "the recovery", () -> readLog(log).contains("has recovered, and accepts writes again"));
    waitUntil(
        "the link",
        () ->
            cluster
                .replica()
                .api(admin)
                .get("/api/legate/v1/status")
                .findValue("connected")
                .asBoolean());
  }

  private static String readLog(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
