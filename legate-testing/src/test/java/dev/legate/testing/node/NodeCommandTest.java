package dev.legate.testing.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cluster.NodeAddress;
import dev.legate.server.config.NodeConfig;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandTest {
  @TempDir Path directory;

  @Test
  void addsLosesAndRemovesNodeWithoutFailingPushes() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .spareNodesPerSite(1)
            .config("cluster.rebuildDelay", "5s")
            .start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      List<TestProject> projects =
          Stream.generate(() -> cluster.createProject(admin)).limit(4).toList();
      TestNode spare = site.node(3);
      NodeAddress address =
          NodeConfig.load(Path.of(getConfigFile(cluster, spare))).toNodeSettings().self();
      cluster.startNode(spare);
      await().atMost(TestCluster.TIMEOUT).until(() -> spare.anonymousApi().isAvailable("/healthz"));

      try (ContinuousPushes pushes =
          new ContinuousPushes(site.nodes().subList(1, 3), admin, projects)) {
        site.runCli(
                admin,
                "node",
                "add",
                spare.name(),
                "--host=" + address.host(),
                "--rpc-port=" + address.rpcPort(),
                "--raft-port=" + address.raftPort())
            .requireSuccess();
        awaitShardsOnAllNodes(cluster);
        pushes.stopAndVerify(site.nodes());
      }

      assertSiteRepairsItself(cluster, projects);

      try (ContinuousPushes pushes =
          new ContinuousPushes(site.nodes().subList(1, 3), admin, projects)) {
        site.runCli(admin, "node", "remove", site.node(0).name()).requireSuccess();
        await().atMost(TestCluster.TIMEOUT).until(() -> listNodes(cluster).size() == 3);
        // The removed node still runs with its certificate, but can no longer read the catalog.
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> site.node(0).api(admin).send("GET", "/api/v3/user", null).status() == 503);
        assertThat(
                site.node(0)
                    .api(admin)
                    .send("GET", "/api/v3/user", null)
                    .headers()
                    .firstValue("Connection"))
            .contains("close");
        cluster.process(site.node(0)).kill();
        pushes.awaitProgress();
        pushes.stopAndVerify(site.nodes().subList(1, 4));
      }

      assertThat(spare.runCli(admin, "node", "list").requireSuccess().stdout())
          .containsPattern("frankfurt-4 .* ready")
          .doesNotContain("frankfurt-1");
      spare.runCli(admin, "node", "remove", site.node(0).name()).requireSuccess();
      assertThat(spare.runCli(admin, "node", "remove", spare.name()).stderr())
          .contains("survive no failure");
    }
  }

  @Test
  void restoresSiteFromBackupAndThenFromItsLastNode() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      StockGit git =
          StockGit.init(directory.resolve("source"), site.node(0).remoteUrl(admin, project));
      byte[] content = new byte[4 << 20];
      new Random(1).nextBytes(content);
      String backedUpId = git.commitFile("large.bin", content, "Add a large file");
      git.run("push", "origin", "HEAD:refs/heads/main");
      String backup = directory.resolve("backup.zip").toString();
      assertThat(site.runCli(cluster.createUser("asha"), "backup", "create", backup).isSuccessful())
          .isFalse();
      site.runCli(admin, "backup", "create", backup).requireSuccess();
      assertThat(
              site.runCli(
                      admin,
                      "backup",
                      "restore",
                      "--config",
                      getConfigFile(cluster, site.node(0)),
                      backup)
                  .stderr())
          .contains("is not empty");

      cluster.restoreSite(site, Path.of(backup));
      cluster.startSite(site);
      assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/main", backedUpId);
      cluster.promoteSite(site);
      String laterId = git.commitFile("later.txt", "text", "Add a file after the restore");
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> git.tryRun("push", "origin", "HEAD:refs/heads/main").isSuccessful());
      assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/main", laterId);

      String[] override = {
        "node",
        "force-recovery",
        "--config",
        getConfigFile(cluster, site.node(0)),
        "--lost=frankfurt-2,frankfurt-3"
      };
      assertThat(site.runCli(admin, override).stderr()).contains("frankfurt-2 is running");
      cluster.killSite(site);
      cluster.wipeNode(site.node(1));
      cluster.wipeNode(site.node(2));
      assertThat(site.runCli(admin, override).stderr()).contains("legate backup salvage");
      Path salvaged = directory.resolve("salvaged");
      site.runCli(
              admin,
              "backup",
              "salvage",
              "--config=" + getConfigFile(cluster, site.node(0)),
              "--survivors=frankfurt-1",
              salvaged.toString())
          .requireSuccess();
      cluster.restoreSite(site, salvaged);
      cluster.startSite(site);

      StockGit clone =
          StockGit.clone(directory.resolve("clone"), site.node(2).remoteUrl(admin, project));
      clone.run("fsck", "--strict");
      assertThat(clone.resolveRevision("HEAD")).isEqualTo(laterId);

      // The lost nodes may have issued numbers that the last one does not know.
      assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/topic").stderr())
          .contains("legate site promote");
      cluster.promoteSite(site);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> git.tryRun("push", "origin", "HEAD:refs/heads/topic").isSuccessful());
    }
  }

  /** Loses the first of four nodes, and shows that the site then survives the loss of another. */
  private void assertSiteRepairsItself(TestCluster cluster, List<TestProject> projects) {
    TestSite site = cluster.primary();
    StockGit git = StockGit.init(directory.resolve("source"), "unused");
    byte[] content = new byte[2 << 20];
    new Random(1).nextBytes(content);
    String commitId = git.commitFile("large.bin", content, "Add a file that is stored as a pack");
    projects.forEach(project -> git.run("push", site.remoteUrl(cluster.admin(), project), "main"));

    cluster.wipeNode(site.node(0));
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> listNodes(cluster).path(0).path("shards").isEmpty());

    cluster.process(site.node(2)).pause();
    for (TestProject project : projects) {
      String url = site.node(3).remoteUrl(cluster.admin(), project);
      StockGit copy = StockGit.init(directory.resolve(project.name()), url);
      copy.run("-c", "fetch.fsckObjects=true", "fetch", "origin", "main");
      assertThat(copy.resolveRevision("FETCH_HEAD")).isEqualTo(commitId);
      copy.run("push", "origin", "FETCH_HEAD:refs/heads/after-repair");
    }
    cluster.process(site.node(2)).resume();
    cluster.startNode(site.node(0));
    awaitShardsOnAllNodes(cluster);
  }

  private static void awaitShardsOnAllNodes(TestCluster cluster) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            listNodes(cluster)
                .valueStream()
                .allMatch(node ->
                    node.path("shards").size() >= 3 && node.path("moving_shards").isEmpty()));
  }

  private static JsonNode listNodes(TestCluster cluster) {
    return cluster.primary().node(1).api(cluster.admin()).get("/api/legate/v1/nodes");
  }

  private static String getConfigFile(TestCluster cluster, TestNode node) {
    return cluster.local().getDirectory().configFile(node.name()).toString();
  }
}
