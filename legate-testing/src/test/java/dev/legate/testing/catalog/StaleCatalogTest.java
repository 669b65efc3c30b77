package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class StaleCatalogTest {
  @Test
  void refusesMetricsAtNodeThatCannotLearnOfRevocations() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").partitionable().start()) {
      TestNode node = cluster.primary().node(2);
      RestClient api = node.api(cluster.admin());

      cluster.isolateNode(node);
      await().atMost(TestCluster.TIMEOUT).until(() -> !api.isAvailable("/api/v3/user"));

      await()
          .atMost(Duration.ofSeconds(40))
          .untilAsserted(
              () -> assertThat(api.send("GET", "/metrics", null).status()).isEqualTo(503));
    }
  }

  @Test
  void resolvesNoReusedNameToItsFormerProject() {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .partitionable()
            .config("cluster.maxCatalogStaleness", "8s")
            .start()) {
      TestUser admin = cluster.admin();
      TestUser writer = cluster.createUser("asha");
      TestProject project = cluster.createProject(admin, writer);
      RestClient api = cluster.primary().node(0).api(admin);
      TestNode isolated = cluster.primary().node(2);

      cluster.isolateNode(isolated);
      api.patch(project.apiPath(""), Map.of("name", "former"));
      api.delete(project.legateApiPath("/former-names/" + project.fullName()));
      api.post("/api/v3/user/repos", Map.of("name", project.name()));

      // The writer cannot read the new project.
      assertThat(requestCapabilities(isolated, writer, project).status()).isNotEqualTo(200);
    }
  }

  @Test
  void resolvesNoNameThatAnotherSiteReleasedToItsFormerProject() {
    try (TestCluster cluster =
        TestCluster.builder()
            .partitionable()
            .config("cluster.maxCatalogStaleness", "15s")
            .start()) {
      TestUser admin = cluster.admin();
      TestUser writer = cluster.createUser("asha");
      TestProject project = cluster.createProject(admin, writer);
      cluster.awaitConvergence();
      RestClient api = cluster.replica().node(0).api(admin);
      TestNode isolated = cluster.replica().node(2);
      isolated.api(writer).get(project.apiPath(""));

      cluster.isolateNode(isolated);
      cluster.primary().api(admin).patch(project.apiPath(""), Map.of("name", "former"));
      cluster
          .primary()
          .api(admin)
          .delete(project.legateApiPath("/former-names/" + project.fullName()));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> api.send("GET", project.apiPath(""), null).status() == 404);
      api.post("/api/v3/user/repos", Map.of("name", project.name()));

      assertThat(requestCapabilities(isolated, writer, project).status()).isNotEqualTo(200);
    }
  }

  @Test
  void pausedNodeNeitherServesTheFormerDefaultBranchNorReceivesItsChange() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt").nodesPerSite(4).shardsPerSite(1).start()) {
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      RestClient api = cluster.primary().api(admin);
      String mainId = api.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
      api.post(project.apiPath("/git/refs"), Map.of("ref", "refs/heads/dev", "sha", mainId));
      String advertisementPath =
          "/" + project.fullName() + ".git/info/refs?service=git-upload-pack";
      List<String> holders =
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(() -> listHolders(cluster, advertisementPath), names -> !names.isEmpty());
      TestNode paused = findNode(cluster, holders.getFirst()::equals);
      TestNode entry = findNode(cluster, name -> !holders.subList(0, 3).contains(name));

      cluster.process(paused).pause();
      RestResponse change =
          entry.api(admin).send("PATCH", project.apiPath(""), Map.of("default_branch", "dev"));
      cluster.process(paused).resume();

      assertThat(change.body()).doesNotContain(paused.name() + " did not answer");
      if (change.isSuccessful()) {
        assertThat(paused.api(admin).send("GET", advertisementPath, null).body())
            .doesNotContain("symref=HEAD:refs/heads/main");
      }
    }
  }

  /** The header of a node that does not hold the project names those that do, the leader first. */
  private static List<String> listHolders(TestCluster cluster, String advertisementPath) {
    return cluster.nodes().stream()
        .map(node -> node.api(cluster.admin()).send("GET", advertisementPath, null))
        .flatMap(response -> response.headers().firstValue("X-Legate-Nodes").stream())
        .map(Splitter.on(' ')::splitToList)
        .findFirst()
        .orElse(List.of());
  }

  private static TestNode findNode(TestCluster cluster, Predicate<String> hasName) {
    return cluster.nodes().stream()
        .filter(node -> hasName.test(node.name()))
        .findFirst()
        .orElseThrow();
  }

  /** This request needs no other node, so it shows what the node's own catalog permits. */
  private static RestResponse requestCapabilities(
      TestNode node, TestUser user, TestProject project) {
    return node.api(user)
        .send(
            "GET",
            "/" + project.fullName() + ".git/info/refs?service=git-upload-pack",
            null,
            Map.of("Git-Protocol", "version=2"));
  }

  @Test
  void refusesNoWriteThatCommittedBeforeTheSiteLostItsMajority() {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .partitionable()
            .config("cluster.maxCatalogStaleness", "15s")
            .start()) {
      TestProject project = cluster.createProject(cluster.admin());
      RestClient api = cluster.primary().node(0).api(cluster.admin());
      cluster.isolateNode(cluster.primary().node(2));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              api.send("PATCH", project.apiPath(""), Map.of("description", "text")).status()
                  == 200);

      // The rename commits, waits for the isolated node's copy to expire, and then reads its
      // result.
      CompletableFuture<RestResponse> rename =
          CompletableFuture.supplyAsync(
              () -> api.send("PATCH", project.apiPath(""), Map.of("name", "renamed")));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> api.isAvailable(new TestProject(project.owner(), "renamed").apiPath("")));
      cluster.process(cluster.primary().node(1)).pause();

      assertThat(rename.join().status()).isIn(200, 504);
    }
  }
}
