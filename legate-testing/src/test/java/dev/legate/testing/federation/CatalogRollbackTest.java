package dev.legate.testing.federation;

import static dev.legate.testing.federation.Rollbacks.healAndAwaitRecovery;
import static dev.legate.testing.federation.Rollbacks.rollBackDuringCut;
import static dev.legate.testing.federation.Rollbacks.saveDisk;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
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
}
