package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's old node returns after a restore onto a node with another name and address. */
class ReplacedSiteTest {
  private static final String REFUSAL = "was replaced by its incarnation 1";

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

      cluster.cutLink();
      cluster.process(oldNode).kill();
      cluster.startNode(oldNode);

      assertRefusesUsers(oldNode, admin, branch);

      // The restore turns out to be a rehearsal.
      cluster.wipeNode(newNode);
      cluster.healLink();
      oldNode.runCli(admin, "site", "recover").requireSuccess();
      cluster.awaitReady(oldNode);

      branch.verifyContent(oldNode);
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
    editConfig(cluster, node, config -> config.withArrayProperty("nodes").remove(0));
    node.runCli(
            cluster.admin(),
            "backup",
            "restore",
            "--config",
            cluster.local().getDirectory().configFile(node.name()).toString(),
            backup.toString())
        .requireSuccess();
    cluster.startNode(node);
    cluster.awaitReady(node);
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
