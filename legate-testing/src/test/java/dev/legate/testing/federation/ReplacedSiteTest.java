package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.legate.cluster.NodeAddress;
import dev.legate.server.config.NodeConfig;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's old node returns after a restore onto a node with another name and address. */
class ReplacedSiteTest {
  private static final String REFUSAL = "has replaced these disks";
  private static final String REPLACED_METRIC = "\nlegate_site_disks\\S*state=\"outdated\"\\S* ";

  @ParameterizedTest
  @ValueSource(strings = {"frankfurt", "bangalore"})
  void oldNodeServesNoUsersUntilItIsRecovered(String siteName, @TempDir Path backup)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).spareNodesPerSite(1).start()) {
      TestSite site = cluster.site(siteName);
      TestNode oldNode = site.node(0);
      TestNode newNode = site.node(1);
      TestUser admin = cluster.admin();
      TrackedBranch branch =
          new TrackedBranch(admin, cluster.createProject(admin), siteName + "/topic");
      branch.push(oldNode);
      cluster.awaitConvergence();
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      branch.push(oldNode);
      cluster.process(oldNode).kill();
      cluster.healLink();
      restoreAsOnlyNode(cluster, newNode, backup);

      cluster.startNode(oldNode);

      assertRefusesUsers(oldNode, admin, branch);
      assertThat(newNode.isReady()).isTrue();
      assertThat(oldNode.runCli(admin, "site", "status").stdout()).contains(REFUSAL);
      assertThat(readMetrics(oldNode, admin)).containsPattern(REPLACED_METRIC + "1");
      assertThat(readMetrics(newNode, admin)).containsPattern(REPLACED_METRIC + "0");

      cluster.cutLink();
      cluster.process(oldNode).kill();
      cluster.startNode(oldNode);

      assertRefusesUsers(oldNode, admin, branch);

      // The restored node is lost too, and the old one has a push that no other has.
      cluster.wipeNode(newNode);
      cluster.healLink();
      if (site.equals(cluster.primary())) {
        assertPromotionNamesTheSurvivor(oldNode, admin);
        cluster.promoteSite(toSite(cluster.replica().node(0)), site);
      }
      cluster.rejoinSite(toSite(oldNode));

      branch.verifyContent(oldNode);
      assertThat(readMetrics(oldNode, admin)).containsPattern(REPLACED_METRIC + "0");
    }
  }

  @Test
  void oldNodeThatItsPeerNoLongerListsServesNoUsers(@TempDir Path backup) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).spareNodesPerSite(1).start()) {
      TestNode oldNode = cluster.primary().node(0);
      TestNode peerNode = cluster.replica().node(0);
      TestUser admin = cluster.admin();
      TrackedBranch branch = new TrackedBranch(admin, cluster.createProject(admin), "main");
      cluster.awaitConvergence();
      oldNode.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.process(oldNode).kill();
      cluster.process(peerNode).kill();
      editConfig(
          cluster,
          peerNode,
          config -> config.withObject("/federation/addresses/frankfurt").remove(oldNode.name()));
      cluster.startNode(peerNode);
      restoreAsOnlyNode(cluster, cluster.primary().node(1), backup);

      cluster.startNode(oldNode);

      assertRefusesUsers(oldNode, admin, branch);
    }
  }

  @Test
  void restoreReadmitsRemovedNode(@TempDir Path backup) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).spareNodesPerSite(1).start()) {
      TestNode founder = cluster.primary().node(0);
      replaceFounderAndBackUp(cluster, backup);

      restoreAsOnlyNode(cluster, founder, backup);

      assertThat(founder.isReady()).as("readiness of the restored node").isTrue();
    }
  }

  @Test
  void removedNodeCannotReplacePrimaryAfterReplicaRestart(@TempDir Path backup) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(3).start()) {
      TestSite primary = cluster.primary();
      List<TestNode> liveNodes = List.of(primary.node(0), primary.node(1));
      TestNode liveNode = liveNodes.getFirst();
      TestNode removedNode = primary.node(2);
      TestUser admin = cluster.admin();
      cluster.awaitConvergence();
      cluster.process(removedNode).kill();
      waitUntil("a leader", () -> liveNode.api(admin).isAvailable("/api/legate/v1/nodes"));
      liveNode.runCli(admin, "node", "remove", removedNode.name(), "--force").requireSuccess();
      waitUntil("the removal", () -> liveNode.api(admin).get("/api/legate/v1/nodes").size() == 2);
      removedNode
          .runCli(
              admin,
              "backup",
              "salvage",
              "--config=" + cluster.local().getDirectory().configFile(removedNode.name()),
              "--survivors=" + removedNode.name(),
              backup.toString())
          .requireSuccess();

      liveNodes.forEach(node -> cluster.process(node).pause());
      cluster.killSite(cluster.replica());
      cluster.wipeNode(removedNode);
      startRestoreAsOnlyNode(cluster, removedNode, backup);
      cluster.startSite(cluster.replica());
      cluster.awaitState(toSite(removedNode), "detached");
      waitUntil(
          "the link of the removed node",
          () ->
              removedNode
                  .api(admin)
                  .get(Conditions.STATUS_PATH)
                  .at("/peers/0/connected")
                  .asBoolean());
      liveNodes.forEach(node -> cluster.process(node).resume());

      assertThat(removedNode.isReady()).as("readiness of the removed node").isFalse();
      liveNodes.forEach(cluster::awaitReady);
      TrackedBranch branch = new TrackedBranch(admin, cluster.createProject(admin), "main");
      branch.push(liveNode);
      cluster.awaitConvergence();
      branch.verifyContent(cluster.replica());
    }
  }

  @Test
  void nodeKeyRecoversReplacedSite(@TempDir Path backup) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).spareNodesPerSite(1).start()) {
      TestNode founder = cluster.primary().node(0);
      TestNode successor = cluster.primary().node(1);
      TestUser admin = cluster.admin();
      TrackedBranch branch = new TrackedBranch(admin, cluster.createProject(admin), "main");
      replaceFounderAndBackUp(cluster, backup);
      restoreAsOnlyNode(cluster, founder, backup);
      cluster.wipeNode(founder);
      cluster.startNode(successor);
      assertRefusesUsers(successor, admin, branch);

      assertThat(recoverAdmin(cluster, successor, "unknown").stderr())
          .contains("unknown is not one of the active administrators");
      assertThat(readMetrics(successor, admin))
          .as("metrics after the refusal")
          .containsPattern(REPLACED_METRIC + "1");
      recoverAdmin(cluster, successor, admin.login()).requireSuccess();

      branch.push(successor);
    }
  }

  private static ProcessResult recoverAdmin(TestCluster cluster, TestNode node, String login) {
    return node.runCli(
        cluster.admin(),
        "node",
        "recover-admin",
        "--config=" + cluster.local().getDirectory().configFile(node.name()),
        "--promote",
        "--keep-credentials",
        login);
  }

  private static void replaceFounderAndBackUp(TestCluster cluster, Path backup) throws IOException {
    TestNode founder = cluster.primary().node(0);
    TestNode successor = cluster.primary().node(1);
    TestUser admin = cluster.admin();
    Path configFile = cluster.local().getDirectory().configFile(successor.name());
    NodeAddress address = NodeConfig.load(configFile).toNodeSettings().self();
    cluster.startNode(successor);
    waitUntil("the start", () -> successor.anonymousApi().isAvailable("/healthz"));
    founder
        .runCli(
            admin,
            "node",
            "replace",
            founder.name(),
            successor.name(),
            "--host=" + address.host(),
            "--rpc-port=" + address.rpcPort(),
            "--raft-port=" + address.raftPort())
        .requireSuccess();
    cluster.awaitReady(successor);
    waitUntil("the removal", () -> successor.api(admin).get("/api/legate/v1/nodes").size() == 1);
    cluster.wipeNode(founder);
    successor.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
    cluster.process(successor).kill();
  }

  private static String readMetrics(TestNode node, TestUser admin) {
    return node.api(admin).send("GET", "/metrics", null).body();
  }

  private static void editConfig(TestCluster cluster, TestNode node, Consumer<ObjectNode> edit)
      throws IOException {
    File configFile = cluster.local().getDirectory().configFile(node.name()).toFile();
    YAMLMapper yaml = new YAMLMapper();
    ObjectNode config = yaml.readValue(configFile, ObjectNode.class);
    edit.accept(config);
    yaml.writeValue(configFile, config);
  }

  private static void restoreAsOnlyNode(TestCluster cluster, TestNode node, Path backup)
      throws IOException {
    startRestoreAsOnlyNode(cluster, node, backup);
    cluster.recoverSite(toSite(node));
  }

  /** The history that the replica has followed since the restore excludes the old node's push. */
  private static void assertPromotionNamesTheSurvivor(TestNode oldNode, TestUser admin) {
    waitUntil(
        "the promotion",
        () ->
            oldNode
                .api(admin)
                .post("/api/legate/v1/sites/frankfurt/promote", Map.of())
                .has("incarnation"));
    waitUntil(
        "the advice",
        () ->
            oldNode
                .api(admin)
                .get(Conditions.STATUS_PATH)
                .path("reason")
                .asText()
                .contains("legate site promote --lost frankfurt --confirm bangalore"));
  }

  private static TestSite toSite(TestNode node) {
    return new TestSite(node.site(), node.url(), List.of(node));
  }

  private static void startRestoreAsOnlyNode(TestCluster cluster, TestNode node, Path backup)
      throws IOException {
    editConfig(
        cluster,
        node,
        config ->
            config
                .withArrayProperty("nodes")
                .removeIf(seed -> !seed.path("name").asText().equals(node.name())));
    node.runCli(
            cluster.admin(),
            "backup",
            "restore",
            "--config",
            cluster.local().getDirectory().configFile(node.name()).toString(),
            backup.toString())
        .requireSuccess();
    cluster.startNode(node);
  }

  private static void assertRefusesUsers(TestNode node, TestUser admin, TrackedBranch branch) {
    waitUntil(
        "the refusal of reads",
        () ->
            node.api(admin)
                .send("GET", branch.project().apiPath(""), null)
                .toString()
                .contains(REFUSAL));
    assertThat(node.isReady()).as("readiness of the old node").isFalse();
    var response =
        node.api(admin)
            .send(
                "POST",
                branch.project().apiPath("/releases"),
                Map.of("tag_name", "v1", "draft", true));
    assertThat(response.status()).isEqualTo(503);
    assertThat(response.toString()).contains(REFUSAL);
  }
}
