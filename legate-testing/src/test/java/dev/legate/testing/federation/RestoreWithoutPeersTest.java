package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.cluster.TestCluster;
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
}
