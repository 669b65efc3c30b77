package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredDraftTest {
  @Test
  void restoredSiteRecoversItsDraftsFromThePeer(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(site);
      int number =
          main.fork("bangalore/topic").push(site, "review.create").reviewNumbers().getFirst();
      String draftPath = project.legateApiPath("/reviews/" + number + "/draft");
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      site.api(admin)
          .post(project.apiPath("/pulls/" + number + "/reviews"), Map.of("body", "Unpublished"));
      cluster.awaitConvergence();

      cluster.restoreSite(site, backup);
      cluster.recoverSite(site);

      assertThat(site.api(admin).get(draftPath).path("body").asText()).isEqualTo("Unpublished");
      assertThat(cluster.primary().api(admin).get(draftPath).path("body").asText()).isEmpty();
    }
  }
}
