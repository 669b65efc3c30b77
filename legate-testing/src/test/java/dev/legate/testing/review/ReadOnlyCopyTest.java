package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void mergeRefIsFetchedInACut(@TempDir Path directory) {
    ReviewFixture fixture = new ReviewFixture(cluster, directory.resolve("fixture"));
    runSiteCommand("subscribe", site.name(), fixture.project.fullName(), "--read-only");
    String ref = "refs/pull/%d/merge".formatted(fixture.openReview(site, "work", "a.txt", "a\n"));
    cluster.awaitConvergence();
    StockGit reader =
        StockGit.init(directory.resolve("reader"), site.remoteUrl(fixture.asha, fixture.project));

    cluster.cutLinkAndAwaitDetection();
    try {
      reader.run("fetch", "origin", ref + ":preview");
    } finally {
      cluster.healLink();
    }

    reader.run("fsck", "--strict");
    cluster.awaitConvergence();
    fixture.git.run("fetch", fixture.primary.remoteUrl(fixture.asha, fixture.project), ref);
    assertThat(reader.resolveRevision("preview"))
        .isEqualTo(fixture.git.resolveRevision("FETCH_HEAD"));
  }

  private static void runSiteCommand(String... arguments) {
    cluster
        .primary()
        .runCli(cluster.admin(), ObjectArrays.concat("site", arguments))
        .requireSuccess();
  }
}
