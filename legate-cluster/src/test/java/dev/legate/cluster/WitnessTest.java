package dev.legate.cluster;

import static dev.legate.cluster.TestSite.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.witness.DiskIdentities;
import dev.legate.cluster.witness.DiskStatus.State;
import dev.legate.cluster.witness.SiteWitness;
import dev.legate.core.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessTest {
  private static final String[] NODES = {"a", "b", "c"};
  private static final long PROJECT_ID = 1;

  @TempDir Path directory;
  private Path witness;

  @BeforeEach
  void createWitness() throws IOException {
    witness = Files.createDirectory(directory.resolve("witness"));
  }

  @Test
  void siteWithCurrentDisksServesAfterRestartOfAllNodes() throws IOException {
    try (TestSite site = createSite(NODES)) {
      site.write("a", PROJECT_ID, "key", "value");
      site.stop(NODES);
      site.wipeDisk("c");
      site.start(NODES);

      awaitState(site, State.CURRENT, NODES);
      // The others confirm the disks, possibly before the wiped node has opened its copy.
      site.awaitReady("c");
      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("value");
    }
  }

  @Test
  void rollbackOfAllDisksIsOutdatedUntilNewIncarnation() throws IOException {
    try (TestSite site = createSite(NODES)) {
      stopAndSave(site, NODES);
      site.start(NODES);
      awaitState(site, State.CURRENT, NODES);
      stopAndRollBack(site, NODES);
      site.start(NODES);

      awaitState(site, State.OUTDATED, NODES);
      assertThatThrownBy(getWitness(site, "a")::confirmDisks).hasMessageContaining("rolled back");
      assertThat(getWitness(site, "b").beginIncarnation(/* above= */ 4, _ -> List.of()))
          .isEqualTo(5);
      awaitState(site, State.CURRENT, NODES);
      assertThat(getWitness(site, "c").getOrdinal()).hasValue(5);
    }
  }

  @Test
  void rollbackIsFoundAfterElectionsWithoutWitness() throws IOException {
    try (TestSite site = createSite("a")) {
      stopAndSave(site, "a");
      site.start("a");
      awaitState(site, State.CURRENT, "a");
      stopAndRollBack(site, "a");
      Path unmounted = unmountWitness();
      for (int runCount = 0; runCount < 3; runCount++) {
        site.start("a");
        site.write("a", PROJECT_ID, "key", "value");
        awaitState(site, State.UNCONFIRMED, "a");
        site.stop("a");
      }
      Files.delete(witness);
      Files.move(unmounted, witness);
      site.start("a");

      awaitState(site, State.OUTDATED, "a");
    }
  }

  @Test
  void emptyDisksAreOutdated() throws IOException {
    try (TestSite site = createSite("a")) {
      site.stop("a");
      site.bootstrapAgain(/* shardCount= */ 1);
      site.start("a");

      awaitState(site, State.OUTDATED, "a");
    }
  }

  @Test
  void lostWitnessStopsOnlySiteThatRestartedCompletely() throws IOException {
    try (TestSite site = createSite(NODES)) {
      var _ = unmountWitness();
      site.write("a", PROJECT_ID, "key", "value");
      waitUntil(() -> site.getMeters("a").get("legate.witness.failing").gauge().value() == 1);
      site.stop("b");
      site.start("b");
      awaitState(site, State.CURRENT, NODES);

      site.stop(NODES);
      site.start(NODES);
      awaitState(site, State.UNCONFIRMED, NODES);
      getWitness(site, "a").confirmDisks();

      awaitState(site, State.CURRENT, NODES);
      waitUntil(() -> Files.exists(witness.resolve("frankfurt/incarnation-0/c.positions")));
    }
  }

  @Test
  void ordinalThatRolledBackDisksLostIsNotAllocatedAgain() throws IOException {
    try (TestSite site = createSite("a")) {
      stopAndSave(site, "a");
      site.start("a");
      assertThat(getWitness(site, "a").beginIncarnation(0, _ -> List.of())).isEqualTo(1);
      getWitness(site, "a").sealEarlierIncarnations();
      stopAndRollBack(site, "a");
      site.start("a");

      awaitState(site, State.OUTDATED, "a");
      assertThat(getWitness(site, "a").beginIncarnation(0, _ -> List.of())).isEqualTo(2);
    }
  }

  @Test
  void incarnationBeginsAlthoughTheSiteDetachesMeanwhile() throws IOException {
    try (TestSite site = createSite("a")) {
      SiteWitness siteWitness = getWitness(site, "a");

      int ordinal =
          siteWitness.beginIncarnation(
              /* above= */ 0,
              _ -> {
                siteWitness.markOutdated("sealed");
                return List.of();
              });

      assertThat(ordinal).isOne();
      assertThat(siteWitness.getDiskStatus().reason()).isEmpty();
    }
  }

  @Test
  void sealOfAnEarlierIncarnationDoesNotMarkTheNextOne() throws IOException {
    try (TestSite site = createSite("a")) {
      SiteWitness siteWitness = getWitness(site, "a");

      siteWitness.markOutdatedIf(_ -> false, "sealed");
      assertThatThrownBy(() ->
              siteWitness.markOutdatedIf(
                  _ -> siteWitness.beginIncarnation(0, _ -> List.of()) == 1, "sealed"))
          .isInstanceOf(RefusedException.class);

      assertThat(siteWitness.getDiskStatus().reason()).isEmpty();
    }
  }

  @Test
  void runningNodesStopOnlyOnceOtherDisksHaveSealedThem() throws IOException {
    try (TestSite old = createSite("a");
        TestSite replacement =
            TestSite.create(directory.resolve("new"), TestSite.createConfig(witness), 1, "x")) {
      awaitState(replacement, State.OUTDATED, "x");
      assertThat(getWitness(replacement, "x").beginIncarnation(0, _ -> List.of())).isEqualTo(1);
      old.stop("a");
      old.start("a");
      awaitState(old, State.CURRENT, "a");

      getWitness(replacement, "x").sealEarlierIncarnations();

      awaitState(old, State.OUTDATED, "a");
      awaitState(replacement, State.CURRENT, "x");
    }
  }

  @Test
  void siteWithoutWitnessTakesNoIncarnation() throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      awaitState(site, State.CURRENT, "a");

      assertThatThrownBy(() -> getWitness(site, "a").beginIncarnation(0, _ -> List.of()))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("cluster.witnessDirectory");
    }
  }

  private TestSite createSite(String... nodes) throws IOException {
    TestSite site = TestSite.create(directory, TestSite.createConfig(witness), 1, nodes);
    awaitState(site, State.CURRENT, nodes);
    waitUntil(() -> DiskIdentities.read(site.getNode(nodes[0]).syncCatalog()).getWitnessed());
    return site;
  }

  /** Leaves an empty directory, as an unmounted file system does. */
  private Path unmountWitness() throws IOException {
    Path unmounted = Files.move(witness, directory.resolve("unmounted"));
    Files.createDirectory(witness);
    return unmounted;
  }

  private static void stopAndSave(TestSite site, String... nodes) throws IOException {
    site.stop(nodes);
    for (String node : nodes) {
      site.saveDisk(node);
    }
  }

  private static void stopAndRollBack(TestSite site, String... nodes) throws IOException {
    site.stop(nodes);
    for (String node : nodes) {
      site.rollBackDisk(node);
    }
  }

  private static void awaitState(TestSite site, State expected, String... nodes) {
    waitUntil(() ->
        Stream.of(nodes)
            .allMatch(node -> getWitness(site, node).getDiskStatus().state() == expected));
  }

  private static SiteWitness getWitness(TestSite site, String node) {
    return site.getNode(node).witness();
  }
}
