package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.legate.cluster.admin.ForcedRecovery;
import dev.legate.cluster.admin.SurvivorReports;
import dev.legate.cluster.proto.SurvivorReport;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.storage.NodeStore;
import dev.legate.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Forced recovery of a site of five nodes, whose survivors have different memberships. */
class SeveralSurvivorsTest {
  private static final long PROJECT_ID = 7;
  private static final int SHARD_ID = 1;

  @TempDir Path directory;
  private TestSite site;
  private int recoveryCount;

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

    assertThatThrownBy(() -> recoverWithoutReports("a", "b", "c")).hasMessageContaining("d, e");
    recoverSurvivors(List.of("a", "d", "e"), "b", "c");

    for (String node : List.of("b", "c")) {
      site.getNode("a").administration().removeNode(node, /* force= */ false);
    }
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

    assertThatThrownBy(() -> recoverWithoutReports("a", "b", "c")).hasMessageContaining("d, e");
    recoverSurvivors(List.of("a", "d", "e"), "b", "c");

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

    recoverSurvivors(List.of("a", "d", "e"), "b", "c");

    site.write("d", ProjectView.CATALOG_ID, "key", "value");
    assertThat(site.getNode("d").syncCatalog().local().find("key")).isPresent();
    assertNodesRead("old", List.of("a"));
  }

  @Test
  void refusesReportsWrittenBeforeNodeLastRan() throws IOException {
    List<String> survivors = List.of("a", "d", "e");
    startSite(Duration.ofSeconds(5));
    site.close();
    recoverSurvivors(survivors, "b", "c");
    for (String node : List.of("b", "c")) {
      site.getNode("a").administration().removeNode(node, /* force= */ false);
    }
    assertAllCopiesRead("old", survivors);
    site.write("d", PROJECT_ID, "key", "new");
    site.close();
    long expectedLineage = getGroupDirectory("a").readLineage();
    List<SurvivorReport> staleReports =
        SurvivorReports.readReports(directory.resolve("reports-1"), Instant.now());

    for (String node : survivors) {
      assertThatThrownBy(() -> recoverNode(node, staleReports, "b", "c"))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("written before %s last ran", node);
      assertThat(getGroupDirectory(node).readLineage()).as(node).isEqualTo(expectedLineage);
    }

    recoverSurvivors(survivors, "b", "c");
    assertAllCopiesRead("new", survivors);
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/stale-survivor-reports.md",
      message = "recovery with stale reports")
  void refusesStaleReportsFromFastClocksInNewDirectory() throws IOException {
    List<String> survivors = List.of("a", "d", "e");
    startSite(Duration.ofHours(1));
    site.close();
    recoverSurvivors(survivors, "b", "c");
    site.close();
    Path newDirectory = directory.resolve("new-reports");
    writeReports(newDirectory, List.of("a"), "b", "c");
    List<SurvivorReport> reports =
        new ArrayList<>(SurvivorReports.readReports(newDirectory, Instant.now()));
    for (SurvivorReport stale :
        SurvivorReports.readReports(directory.resolve("reports-1"), Instant.now())) {
      if (!stale.getNode().equals("a")) {
        long fastClockMillis = stale.getWrittenAtMillis() + Duration.ofMinutes(30).toMillis();
        reports.add(stale.toBuilder().setWrittenAtMillis(fastClockMillis).build());
      }
    }

    assertThat(
            catchThrowableOfType(RefusedException.class, () -> recoverNode("a", reports, "b", "c")))
        .as("refusal of the recovery with stale reports")
        .isNotNull();
  }

  @Test
  void refusesDirectoryOfEarlierRunWithoutComparingClocks() throws IOException {
    site = TestSite.create(directory, "a");
    site.close();
    Path reportDirectory = directory.resolve("reports");
    writeReports(reportDirectory, List.of("a"));
    writeReports(reportDirectory, List.of("a"));
    site.start("a");
    site.awaitReady("a");
    site.close();

    // The refusal must keep the report that causes it.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> writeReports(reportDirectory, List.of("a")))
          .hasMessageContaining("has run since");
    }
  }

  @Test
  void rebuildsOnlyCopyBeforeLostNodesAreRemoved() throws IOException {
    startSite(Duration.ofSeconds(5));
    List<String> lostNodes = listMembers(SHARD_ID).subList(1, 3);
    List<String> survivors =
        Stream.of("a", "b", "c", "d", "e").filter(node -> !lostNodes.contains(node)).toList();
    site.close();

    recoverSurvivors(survivors, lostNodes.toArray(String[]::new));

    assertAllCopiesRead("old", survivors);
  }

  @Test
  @ExpectedFailure(journal = "bugs/survivors-plan-alone.md", message = "to raise a throwable")
  void requiresReportsOfNodesAddedWhileSurvivorWasStopped() throws IOException {
    replaceStoppedNodeWithUnknownNode();

    assertThatThrownBy(() -> recoverWithoutReports("a", "b", "c"))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void keepsNewerCopyAfterOutdatedSurvivorContinuedAlone() throws IOException {
    replaceStoppedNodeWithUnknownNode();
    recoverWithoutReports("a", "b", "c");

    assertThatThrownBy(() -> recoverSurvivors(List.of("d", "a"), "b", "c"))
        .hasMessageContaining("d has newer entries");

    recoverSurvivors(List.of("d"), "a", "b", "c");
    assertNodesRead("new", List.of("d"));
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

  private void recoverWithoutReports(String node, String... lostNodes) throws IOException {
    recoverNode(node, List.of(), lostNodes);
  }

  private void recoverNode(String node, List<SurvivorReport> reports, String... lostNodes)
      throws IOException {
    try (NodeStore store = site.openStore(node)) {
      new ForcedRecovery(site.getSettings(node), store, Set.of(lostNodes), reports).execute();
    }
  }

  private void writeReports(Path reportDirectory, List<String> survivors, String... lostNodes)
      throws IOException {
    for (String node : survivors) {
      try (NodeStore store = site.openStore(node)) {
        SurvivorReports.writeReport(
            reportDirectory, site.getSettings(node), store, Set.of(lostNodes));
      }
    }
  }

  private void recoverSurvivors(List<String> survivors, String... lostNodes) throws IOException {
    Path reportDirectory = directory.resolve("reports-" + ++recoveryCount);
    writeReports(reportDirectory, survivors, lostNodes);
    List<SurvivorReport> reports = SurvivorReports.readReports(reportDirectory, Instant.now());
    assertThat(
            SurvivorReports.readReports(reportDirectory, Instant.now().plus(Duration.ofHours(2))))
        .as("unexpired reports")
        .isEmpty();
    for (String node : survivors) {
      recoverNode(node, reports, lostNodes);
    }
    site.start(survivors.toArray(String[]::new));
    site.awaitReady(survivors.toArray(String[]::new));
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
