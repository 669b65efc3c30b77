package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ReadOnlyCopyTest {
  private static TestCluster cluster;
  private static TestSite site;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().nodesPerSite(1).start();
    site = cluster.replica();
    runSiteCommand("unsubscribe", site.name(), "*");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void relayedTransferSucceedsIfItErasesTheCopy() {
    RestClient primaryApi = cluster.primary().api(cluster.admin());
    for (String organization : new String[] {"source", "target"}) {
      primaryApi.post(
          "/api/v3/admin/organizations",
          Map.of("login", organization, "admin", cluster.admin().login()));
    }
    runSiteCommand("subscribe", site.name(), "source", "--read-only");
    RestClient api = site.api(cluster.admin());

    // The erasure races with the end of each response.
    for (int index = 0; index < 4; index++) {
      TestProject project = new TestProject("source", "app" + index);
      primaryApi.post("/api/v3/orgs/source/repos", Map.of("name", project.name()));
      primaryApi.put(project.apiPath("/contents/a"), Map.of("message", "Add a", "content", "YQo="));
      cluster.awaitConvergence();

      api.post(project.apiPath("/transfer"), Map.of("new_owner", "target"));

      assertThat(
              api.get(new TestProject("target", project.name()).apiPath("/branches"))
                  .findValuesAsText("name"))
          .containsExactly("main");
    }
  }

  private static void runSiteCommand(String... arguments) {
    cluster
        .primary()
        .runCli(cluster.admin(), ObjectArrays.concat("site", arguments))
        .requireSuccess();
  }
}
