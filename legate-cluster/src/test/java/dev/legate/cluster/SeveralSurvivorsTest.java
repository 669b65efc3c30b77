package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.admin.ForcedRecovery;
import dev.legate.cluster.admin.ForcedRecovery.Outcome;
import dev.legate.cluster.admin.Salvage;
import dev.legate.cluster.backup.Backup;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The loss of several nodes of a site of five nodes, whose survivors have different memberships.
 */
class SeveralSurvivorsTest {
  private static final long PROJECT_ID = 7;
  private static final int SHARD_ID = 1;

  @TempDir Path directory;
  private TestSite site;

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void newestCopyContinuesAlthoughOutdatedSurvivorHasNoOtherMember() throws IOException {
    startSite(Duration.ofSeconds(5));
    rebuildCopiesOf("a");
    site.write("d", PROJECT_ID, "key", "new");
    assertNodesRead("new", listMembers(SHARD_ID));
    site.close();

    restoreSurvivors("a", "d", "e");

    assertAllCopiesRead("new", List.of("a", "d", "e"));
  }

  @Test
  void outdatedSurvivorDoesNotAbandonCurrentMajority() throws IOException {
    startSite(Duration.ofSeconds(5));
    rebuildCopiesOf("a");
    rebuildCopiesOf("b");
    site.write("d", PROJECT_ID, "key", "new");
    assertNodesRead("new", List.of("d", "e"));
    site.close();
    long expectedLineage = getGroupDirectory("d").readLineage();

    assertThat(skipLostNodes("a", "b", "c")).containsEntry(SHARD_ID, Outcome.MAJORITY_LOST);
    for (String node : List.of("d", "e")) {
      assertThat(skipLostNodes(node, "b", "c")).containsEntry(SHARD_ID, Outcome.MAJORITY_SURVIVES);
    }
    site.start("a", "d", "e");

    assertAllCopiesRead("new", List.of("a", "d", "e"));
    assertThat(getGroupDirectory("d").readLineage()).isEqualTo(expectedLineage);
  }

  @Test
  void targetOfUnfinishedMoveJoinsNewLineage() throws IOException {
    startSite(Duration.ofHours(1));
    assertThat(listMembers(SHARD_ID)).containsExactlyInAnyOrder("a", "b", "c");
    site.stop("d");
    SiteTopology.update(
        site.getNode("a"),
        Command.getDefaultInstance(),
        current -> {
          Topology.Builder updated = current.toBuilder();
          updated.getShardsBuilder(0).addAllTargetMembers(List.of("a", "c", "d"));
          return updated.build();
        });
    site.getNode("a").syncCatalog();
    site.stop("b", "c");
    site.start("d");
    TestSite.waitUntil(new GroupDirectory(site.getDataDirectory("d"), 0)::exists);
    site.close();

    restoreSurvivors("a", "d", "e");

    site.write("d", ProjectView.CATALOG_ID, "key", "value");
    assertThat(site.getNode("d").syncCatalog().local().find("key")).isPresent();
    assertNodesRead("old", List.of("a"));
  }

  @Test
  void directoryOfEarlierSalvageIsRefused() throws IOException {
    String[] survivors = {"a", "d", "e"};
    startSite(Duration.ofHours(1));
    site.close();
    Path earlier = site.salvage(survivors);
    site.restoreSite(earlier, survivors);
    site.write("d", PROJECT_ID, "key", "new");
    site.close();

    for (String node : survivors) {
      assertThatThrownBy(() -> site.salvageNode(node, earlier, survivors))
          .hasMessageContaining("needs a new directory");
    }
    Path mixed = Files.createDirectory(directory.resolve("mixed"));
    for (String name : List.of("a.survivor", "e.survivor")) {
      Files.copy(earlier.resolve(name), mixed.resolve(name));
    }
    assertThatThrownBy(() -> site.salvageNode("d", mixed, survivors))
        .hasMessageContaining("A restore has separated");

    restoreSurvivors(survivors);
    assertAllCopiesRead("new", List.of(survivors));
  }

  @Test
  void shardWithoutSurvivingCopyIsNamed() throws IOException {
    startSite(Duration.ofHours(1));
    List<String> members = listMembers(SHARD_ID);
    String[] survivors =
        Stream.of("a", "b", "c", "d", "e")
            .filter(node -> !members.contains(node))
            .toArray(String[]::new);
    site.close();

    assertThatThrownBy(() -> site.salvage(survivors)).hasMessageContaining("shards [1]");
  }

  @Test
  void waitsForListedNodeThatWasAddedWhileSurvivorWasStopped(@TempDir Path backup)
      throws IOException {
    replaceStoppedNodeWithUnknownNode();

    assertThat(site.salvageNode("a", backup, "a", "d"))
        .isEqualTo(new Salvage.Result(List.of("d"), Optional.empty()));
    assertThatThrownBy(() -> Backup.open(backup)).hasMessageContaining("no complete backup");
    assertThat(site.salvageNode("d", backup, "a", "d").manifestFile()).isPresent();
    site.restoreSite(backup, "a", "d");

    assertNodesRead("new", List.of("a", "d"));
  }

  private void replaceStoppedNodeWithUnknownNode() throws IOException {
    startSite(Duration.ofSeconds(3), "a", "b", "c");
    site.stop("a");
    NodeAddress address = site.configureSpareNode("d");
    site.start("d");
    site.getNode("b").administration().addNode(address);
    site.awaitReady("d");
    waitUntilCopiesRebuilt("a");
    site.write("d", PROJECT_ID, "key", "new");
    assertNodesRead("new", List.of("d"));
    site.close();
  }

  private void startSite(Duration rebuildDelay) throws IOException {
    startSite(rebuildDelay, "a", "b", "c", "d", "e");
  }

  private void startSite(Duration rebuildDelay, String... nodes) throws IOException {
    ClusterConfig config =
        TestSite.createConfig(
            ClusterConfig.defaults().requestTimeout(),
            1 << 20,
            Duration.ofSeconds(2),
            rebuildDelay);
    site = TestSite.create(directory, config, 1, nodes);
    site.write("a", PROJECT_ID, "key", "old");
    assertNodesRead("old", List.of("a"));
  }

  private void rebuildCopiesOf(String node) {
    site.stop(node);
    waitUntilCopiesRebuilt(node);
  }

  private void waitUntilCopiesRebuilt(String node) {
    TestSite.waitUntil(() ->
        readTopology().getShardsList().stream()
            .noneMatch(shard -> Placements.listHolders(shard).contains(node)));
  }

  private Topology readTopology() {
    return SiteTopology.read(site.getNode("d").syncCatalog());
  }

  private List<String> listMembers(int shardId) {
    return readTopology().getShards(shardId).getMembersList();
  }

  private GroupDirectory getGroupDirectory(String node) {
    return new GroupDirectory(site.getDataDirectory(node), SHARD_ID);
  }

  private Map<Integer, Outcome> skipLostNodes(String node, String... lostNodes) throws IOException {
    try (NodeStore store = site.openStore(node)) {
      return ForcedRecovery.skipLostNodes(site.getSettings(node), store, Set.of(lostNodes));
    }
  }

  private void restoreSurvivors(String... survivors) throws IOException {
    site.restoreSite(site.salvage(survivors), survivors);
  }

  private void assertAllCopiesRead(String expected, List<String> nodes) {
    TestSite.waitUntil(() -> listMembers(SHARD_ID).containsAll(nodes));
    assertNodesRead(expected, nodes);
  }

  private void assertNodesRead(String expected, List<String> nodes) {
    for (String node : nodes) {
      TestSite.waitUntil(() -> site.getNode(node).isLocal(PROJECT_ID));
      assertThat(site.read(node, PROJECT_ID, "key")).as(node).isEqualTo(expected);
    }
  }
}
