package dev.legate.cluster;

import static dev.legate.cluster.TestSite.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.proto.ShardPositions;
import dev.legate.cluster.proto.ShardPositions.Position;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.cluster.witness.DiskIdentities;
import dev.legate.cluster.witness.DiskStatus;
import dev.legate.cluster.witness.DiskStatus.State;
import dev.legate.cluster.witness.SiteWitness;
import dev.legate.core.LocalEntries;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.Command;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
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
  void peersTrustANodeThatIsStillWritingItsFirstPositions() throws IOException {
    try (TestSite site = createSite(NODES)) {
      site.stop(NODES);
      blockFirstWrite(/* ordinal= */ 0);
      startWithWitnessOnFirstNode(site);

      checkPeersDuringFirstWrite(site, /* ordinal= */ 0);
    }
  }

  @Test
  void newIncarnationStaysCurrentWhileANodeIsWritingItsFirstPositions() throws IOException {
    try (TestSite site = createSite(NODES)) {
      getWitness(site, "a").markOutdated("rolled back");
      site.stop(NODES);
      startWithWitnessOnFirstNode(site);
      site.awaitReady(NODES);
      int ordinal =
          getWitness(site, "a")
              .beginIncarnation(
                  /* above= */ 0,
                  taken -> {
                    blockFirstWrite(taken);
                    return List.of();
                  });

      checkPeersDuringFirstWrite(site, ordinal);
    }
  }

  @Test
  void holderThatKeptRunningHidesNoEntriesThatItLacks() throws IOException {
    try (TestSite site = createSite(NODES)) {
      site.stop("a", "b");
      // As if a and b had continued while c was paused, and were then rolled back.
      writeUnreachedPosition("a", /* ordinal= */ 0);
      writeUnreachedPosition("b", /* ordinal= */ 0);
      site.start("a", "b");

      awaitState(site, State.OUTDATED, NODES);
    }
  }

  @Test
  void holderThatKeptRunningRepairsAnEmptyDiskBesideARestart() throws IOException {
    try (TestSite site = createSite(NODES)) {
      site.write("a", PROJECT_ID, "key", "value");
      site.stop("a", "b");
      site.wipeDisk("a");
      site.start("a", "b");

      awaitState(site, State.CURRENT, NODES);
    }
  }

  @Test
  void rollbackOfTheCatalogsVotersIsFoundBesideARunningFollower() throws IOException {
    try (TestSite site = createSite("a", "b", "c", "d")) {
      String[] voters =
          SiteTopology.read(site.getNode("a").syncCatalog())
              .getShards(SiteCluster.METADATA_SHARD_ID)
              .getMembersList()
              .toArray(String[]::new);
      stopAndSave(site, voters);
      site.start(voters);
      awaitState(site, State.CURRENT, voters);
      stopAndRollBack(site, voters);
      site.start(voters);

      awaitState(site, State.OUTDATED, voters);
    }
  }

  @Test
  void emptyWitnessAllocatesNoOrdinalUntilAnOperatorAdoptsIt() throws IOException {
    try (TestSite site = createSite("a")) {
      SiteWitness siteWitness = getWitness(site, "a");
      siteWitness.markOutdated("rolled back");
      var _ = unmountWitness();

      assertThatThrownBy(() -> siteWitness.beginIncarnation(0, _ -> List.of()))
          .hasMessageContaining("confirm-disks");
      assertThat(witness).isEmptyDirectory();

      siteWitness.confirmDisks();
      assertThat(siteWitness.getDiskStatus().state()).isEqualTo(State.OUTDATED);
      assertThat(siteWitness.beginIncarnation(0, _ -> List.of())).isOne();
    }
  }

  @Test
  void nodeThatCannotWriteTheWitnessStillReadsItsSeal() throws IOException {
    try (TestSite site = createSite("a")) {
      site.stop("a");
      // A directory that is not empty can be neither opened for writing nor deleted.
      Files.createDirectories(witness.resolve("frankfurt/incarnation-0/.a.positions.tmp/entry"));
      site.start("a");
      waitUntil(() -> getWitness(site, "a").findFailure().isPresent());

      admitOrdinal(1);

      awaitState(site, State.OUTDATED, "a");
    }
  }

  @Test
  void restoredDisksAreReplacedOnlyByAnAdmissionAfterTheirRestore() throws IOException {
    try (TestSite site = createSite("a")) {
      site.stop("a");
      admitOrdinal(1);
      site.restoreSite(site.salvage("a"), "a");
      waitUntil(
          () -> DiskIdentities.read(site.getNode("a").syncCatalog()).hasAdmittedOrdinalAtRestore());
      assertThat(getWitness(site, "a").getDiskStatus()).isEqualTo(DiskStatus.RESTORED);
      site.stop("a");

      admitOrdinal(2);
      site.start("a");

      waitUntil(() -> getWitness(site, "a").getDiskStatus().reason().contains("incarnation 2"));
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
  void witnessHasEachIssuedNumberBeforeItsAcknowledgement() throws IOException {
    try (TestSite site = createSite("a")) {
      for (int counter = 0; counter < 5; counter++) {
        long previousIndex = readWitnessedIndex();

        issueWebhookId(site, counter);

        assertThat(readWitnessedIndex() > previousIndex || countBypasses(site) > 0)
            .as("the witness has the entry, unless its write has timed out")
            .isTrue();
      }
    }
  }

  @Test
  void siteIssuesNumbersWhileItsWitnessIsUnavailable() throws IOException {
    try (TestSite site = createSite("a")) {
      var _ = unmountWitness();

      issueWebhookId(site, /* counter= */ 0);

      assertThat(countBypasses(site)).isPositive();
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

  private static void issueWebhookId(TestSite site, long counter) {
    Command.Builder command = Command.newBuilder();
    command
        .getLocalWriteBuilder()
        .addMutations(
            LocalEntries.replaceCounter(SiteSettings.HOOK_COUNTER_KEY, counter, counter + 1));
    RefusedException.requireAccepted(site.getNode("a").submit(command.build()));
  }

  private long readWitnessedIndex() throws IOException {
    return ShardPositions.parseFrom(
            Files.readAllBytes(witness.resolve("frankfurt/incarnation-0/a.positions")))
        .getShardsOrThrow(SiteCluster.METADATA_SHARD_ID)
        .getIndex();
  }

  private static double countBypasses(TestSite site) {
    return site.getMeters("a").get("legate.witness.bypasses").counter().count();
  }

  private void startWithWitnessOnFirstNode(TestSite site) throws IOException {
    for (String node : site.listOtherNodes("a")) {
      site.setConfig(node, TestSite.createConfig(directory.resolve("late-mount")));
    }
    site.start(NODES);
  }

  /** Opening a FIFO for writing blocks until it has a reader. */
  private void blockFirstWrite(int ordinal) {
    try {
      Process process = new ProcessBuilder("mkfifo", resolveFifo(ordinal).toString()).start();
      assertThat(process.onExit().join().exitValue()).isZero();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets b and c read positions of a that are beyond every node's start, while a's write hangs. */
  private void checkPeersDuringFirstWrite(TestSite site, int ordinal) throws IOException {
    waitUntil(() -> Files.notExists(site.getDataDirectory("a").resolve("unconfirmed-positions")));
    writeUnreachedPosition("a", ordinal);
    Files.createSymbolicLink(directory.resolve("late-mount"), witness);

    awaitState(site, State.CURRENT, "b", "c");

    try (var _ = new RandomAccessFile(resolveFifo(ordinal).toFile(), "rw")) {
      Files.deleteIfExists(resolveFifo(ordinal));
    }
    awaitState(site, State.CURRENT, NODES);
  }

  private Path resolveFifo(int ordinal) {
    return witness.resolve("frankfurt/incarnation-%d/.a.positions.tmp".formatted(ordinal));
  }

  private void admitOrdinal(int ordinal) throws IOException {
    Path incarnation = Files.createDirectory(witness.resolve("frankfurt/incarnation-" + ordinal));
    Files.createFile(incarnation.resolve("admitted"));
  }

  private void writeUnreachedPosition(String node, int ordinal) throws IOException {
    Position position = Position.newBuilder().setTerm(1_000_000).setIndex(1_000_000).build();
    Files.write(
        witness.resolve("frankfurt/incarnation-%d/%s.positions".formatted(ordinal, node)),
        ShardPositions.newBuilder()
            .putShards(SiteCluster.METADATA_SHARD_ID, position)
            .build()
            .toByteArray());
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
