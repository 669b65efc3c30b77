package dev.legate.cluster;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.admin.ForcedRecovery;
import dev.legate.cluster.admin.ForcedRecovery.Outcome;
import dev.legate.cluster.proto.Generations;
import dev.legate.cluster.proto.StoredGenerations;
import dev.legate.core.ProjectView;
import dev.legate.storage.NodeStore;
import dev.legate.storage.io.Disk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What happens to acknowledged writes when disks are lost, rolled back or damaged. */
class RecoveryTest {
  private static final long PROJECT_ID = 7;
  private static final ClusterConfig CONFIG =
      TestSite.createConfig(Duration.ofSeconds(4), 64 << 10);

  @TempDir Path directory;
  private TestSite site;

  @BeforeEach
  void startSite() throws IOException {
    site = TestSite.create(directory, CONFIG, 1, "a", "b", "c");
    site.write("a", PROJECT_ID, "key", "old");
    for (String node : List.of("a", "b", "c")) {
      assertThat(site.read(node, PROJECT_ID, "key")).isEqualTo("old");
    }
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void rolledBackNodeDoesNotElectLeaderThatLacksAcknowledgedWrite() throws IOException {
    site.stop("b");
    site.saveDisk("b");
    site.start("b");
    site.awaitReady("b");
    writeOnlyToAAndBThenStop();
    site.rollBackDisk("b");

    assertShardWaitsForA();
  }

  @Test
  void shardWaitsWhileTwoDisksAreOldCopies() throws IOException {
    Path currentDisk = rollBackAAndBAfterWriteThatCMissed();
    site.start("a", "b", "c");
    assertReadIsRefused("c");

    site.stop("a");
    site.wipeDisk("a");
    Files.move(currentDisk, site.getDataDirectory("a"));
    site.start("a");

    assertNodesRead("new", "a", "b", "c");
  }

  @Test
  void operatorEndsWaitForOneOldAndOneEmptyDisk() throws IOException {
    rollBackAAndBAfterWriteThatCMissed();
    site.wipeDisk("b");
    site.start("a", "b", "c");
    assertReadIsRefused("c");

    site.close();
    site.restoreSite(site.salvage("a"), "a", "b", "c");

    assertNodesRead("old", "a", "b", "c");
  }

  @Test
  void wipedNodeDoesNotElectLeaderThatLacksAcknowledgedWrite() throws IOException {
    writeOnlyToAAndBThenStop();
    site.wipeDisk("b");

    assertShardWaitsForA();
  }

  @Test
  void repeatedBootstrapOfWipedNodeLosesNothing() throws IOException {
    writeOnlyToAAndBThenStop();
    site.wipeDisk("b");
    SiteBootstrap.prepare(
        site.getDataDirectory("b"), TestSite.SITE, site.getSettings("b").seeds(), 1);

    assertShardWaitsForA();
  }

  @Test
  void survivingMajorityContinuesOnceOperatorDeclaresThirdNodeLost() throws IOException {
    writeOnlyToAAndBThenStop();
    forceRecovery("b", Outcome.MAJORITY_SURVIVES, "a");
    forceRecovery("c", Outcome.MAJORITY_SURVIVES, "a");
    site.start("b", "c");

    assertNodesRead("new", "b", "c");
  }

  @Test
  void lastCopyWaitsForOperatorAndThenRefillsOtherNodes() throws IOException {
    writeOnlyToAAndBThenStop();
    site.wipeDisk("b");
    site.wipeDisk("c");
    site.start("a", "b", "c");
    assertReadIsRefused("a");

    site.close();
    forceRecovery("a", Outcome.MAJORITY_LOST, "b", "c");
    site.restoreSite(site.salvage("a"), "a", "b", "c");

    assertNodesRead("new", "a", "b", "c");
  }

  @Test
  void nodesDeclaredLostDoNotServeAbandonedHistory() throws IOException {
    writeOnlyToAAndBThenStop();
    site.restoreSite(site.salvage("c"), "c");
    site.start("a", "b");

    assertNodesRead("old", "c");
    assertReadIsRefused("a");
  }

  @Test
  void wholeSiteRestartsWithTornLogTails() throws IOException {
    site.stop("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      // The length of an entry, followed by preallocated space in place of its content.
      byte[] tornEntry = new byte[4096];
      tornEntry[0] = 100;
      Files.write(
          listLogFiles(node, "log_inprogress_.*").getFirst(), tornEntry, StandardOpenOption.APPEND);
    }
    site.start("a", "b", "c");

    assertNodesRead("old", "a", "b", "c");
  }

  @Test
  void wholeSiteRestartsWithFilesThatFullDiskLeftEmpty() throws IOException {
    site.stop("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      for (Path file : listLogFiles(node, "raft-meta.*")) {
        Files.write(file, new byte[0]);
      }
    }
    site.start("a", "b", "c");

    assertNodesRead("old", "a", "b", "c");
  }

  @Test
  void nodeRejoinsWithEveryMetadataFileDamaged() throws IOException {
    site.stop("c");
    Path data = site.getDataDirectory("c");
    try (Stream<Path> paths = Files.walk(data.resolve("raft"))) {
      Stream<Path> topology = Stream.of(data.resolve(SiteBootstrap.TOPOLOGY_FILE));
      for (Path file : Stream.concat(paths, topology).filter(Files::isRegularFile).toList()) {
        if (!file.getFileName().toString().startsWith("log_")) {
          Files.writeString(file, "term=q\u00ff", StandardCharsets.ISO_8859_1);
        }
      }
    }

    site.start("c");

    assertNodesRead("old", "c");
  }

  @Test
  void copyReopensAfterErrorInItsApplyingThread() {
    AtomicBoolean hasFailed = new AtomicBoolean();
    site.getNode("c")
        .addCatalogListener(() -> {
          if (hasFailed.compareAndSet(false, true)) {
            throw new InternalError("a mapped file was truncated");
          }
        });
    var _ =
        site.getNode("a").submit(TestSite.createWrite(ProjectView.CATALOG_ID, "first", "value"));
    TestSite.waitUntil(hasFailed::get);

    site.write("a", ProjectView.CATALOG_ID, "second", "value");

    assertThat(site.getNode("c").syncCatalog().local().find("second")).isPresent();
  }

  @Test
  void damagedLogsAreRepairedFromOtherNodes() throws IOException {
    writeFiller(10);
    site.write("a", PROJECT_ID, "key", "new");
    for (String segmentPattern : List.of("log_\\d+-\\d+", "log_inprogress_.*")) {
      assertNodesRead("new", "b");
      site.stop("b");
      flipBit(listLogFiles("b", segmentPattern).getLast());
      site.start("b");
      site.awaitReady("b");
      writeFiller(1);
    }
    site.stop("a");
    site.write("b", PROJECT_ID, "key", "newest");

    assertNodesRead("newest", "b", "c");
  }

  @Test
  void nodeBehindPurgedLogCatchesUpFromSnapshot() throws IOException {
    stopCAndPurgeLogs();
    site.start("c");

    assertNodesRead("new", "c");
    assertThat(site.getMeters("c").counter("legate.cluster.snapshots.installed").count())
        .isEqualTo(1);
  }

  @Test
  void bothOtherNodesRetainTheEntriesAfterASnapshotUntilItsReceiverHasThem() throws IOException {
    stopCAndPurgeLogs();
    // Until this directory is deleted, c cannot reopen its log, and so takes no entries.
    Path unreadableFile = site.getDataDirectory("c").resolve("raft/shard-1/lost-members");
    String counterName = "legate.cluster.snapshots.installed";
    MeterRegistry meters = new SimpleMeterRegistry();
    meters
        .config()
        .onMeterAdded(meter ->
            checkState(
                !meter.getId().getName().equals(counterName) || unreadableFile.toFile().mkdir()));
    site.start("c", meters, _ -> {});
    List<Path> segments;
    try {
      TestSite.waitUntil(() -> {
        writeFiller(1);
        return Files.exists(unreadableFile);
      });
      writeFiller(10);
      segments =
          List.of(
              listLogFiles("a", "log_\\d+-\\d+").getLast(),
              listLogFiles("b", "log_\\d+-\\d+").getLast());
      // Logs are compacted once a second, and the second pass would purge these segments.
      await()
          .atMost(TestSite.TIMEOUT)
          .during(Duration.ofSeconds(3))
          .until(() -> {
            writeFiller(1);
            return segments.stream().allMatch(Files::exists);
          });
    } finally {
      Files.deleteIfExists(unreadableFile);
    }

    assertNodesRead("new", "c");
    assertThat(meters.counter(counterName).count()).isEqualTo(1);
    TestSite.waitUntil(() -> {
      writeFiller(1);
      return segments.stream().noneMatch(Files::exists);
    });
  }

  @Test
  void recoversWhenOneFollowerIsBehindPurgedLogAndOtherIsWiped() throws IOException {
    stopCAndPurgeLogs();
    site.stop("a", "b");
    site.wipeDisk("b");
    site.start("a", "b", "c");

    assertNodesRead("new", "a", "b", "c");
  }

  @Test
  void recoversWhenOneFollowerIsBehindPurgedLogAndOtherIsRolledBack() throws IOException {
    site.stop("b");
    site.saveDisk("b");
    site.start("b");
    site.awaitReady("b");
    stopCAndPurgeLogs();
    site.stop("b");
    site.rollBackDisk("b");
    site.start("b", "c");

    assertNodesRead("new", "a", "b", "c");
  }

  @Test
  void plannedStopHandsNoShardToNodeThatIsStillStarting() throws IOException {
    String leader = site.awaitLeader(1);
    List<String> followers = site.listOtherNodes(leader);
    site.stop(followers.getFirst());
    site.start(node -> node.deferLeadershipUntil(() -> false), followers.getFirst());
    site.awaitReady(followers.getFirst());
    TestSite.waitUntil(() -> !site.getNode(followers.getLast()).isStarting());

    site.getNode(leader).drain();
    site.stop(leader);

    assertThat(site.awaitLeader(1)).isEqualTo(followers.getLast());
  }

  @Test
  void lostDatabaseIsRebuilt() throws IOException {
    site.stop("c");
    Disk.deleteRecursively(site.getSettings("c").storeDirectory());
    site.start("c");

    assertNodesRead("old", "c");
  }

  @Test
  void corruptDatabaseIsSetAsideAndRefilled() throws IOException {
    restartCWithCorruptDatabase();

    assertNodesRead("old", "c");
    assertThat(site.getDataDirectory("c")).isDirectoryContaining("glob:**/corrupt-*");
  }

  @Test
  void purgeDeletesDataThatWasSetAside() throws IOException {
    restartCWithCorruptDatabase();
    ObjectId objectId = ObjectId.fromString("5e".repeat(20));

    TestSite.waitUntil(() -> site.getNode("a").eraseObject(PROJECT_ID, objectId));

    assertThat(site.getDataDirectory("c")).isDirectoryNotContaining("glob:**/corrupt-*");
    assertNodesRead("old", "c");
  }

  private void restartCWithCorruptDatabase() throws IOException {
    site.stop("c");
    // Opening the store turns its write-ahead log into a table file.
    site.openStore("c").close();
    for (Path file :
        Disk.listDirectory(site.getSettings("c").storeDirectory().resolve("database"))) {
      if (file.toString().endsWith(".sst")) {
        flipBit(file);
      }
    }
    site.start("c");
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[20] ^= 1;
    Files.write(file, bytes);
  }

  private void stopCAndPurgeLogs() {
    site.stop("c");
    TestSite.waitUntil(() -> {
      writeFiller(1);
      return listLogFiles("a", "log_\\d-\\d+").isEmpty()
          && listLogFiles("b", "log_\\d-\\d+").isEmpty()
          && !listLogFiles("a", "log_\\d+-\\d+").isEmpty();
    });
    site.write("a", PROJECT_ID, "key", "new");
  }

  /** Returns the directory with the disk that node a had before the rollback. */
  @CanIgnoreReturnValue
  private Path rollBackAAndBAfterWriteThatCMissed() throws IOException {
    site.stop("a", "b");
    site.saveDisk("a");
    site.saveDisk("b");
    Map<String, StoredGenerations> savedGenerations =
        Map.of("a", readGenerations("a"), "b", readGenerations("b"));
    site.start("a", "b");
    site.awaitReady("a", "b");
    savedGenerations.forEach((node, saved) ->
        TestSite.waitUntil(() -> provesOldInEveryShard(readGenerations("c"), node, saved)));
    writeOnlyToAAndBThenStop();
    Path currentDisk = Files.move(site.getDataDirectory("a"), directory.resolve("current-disk"));
    site.rollBackDisk("a");
    site.rollBackDisk("b");
    return currentDisk;
  }

  private static boolean provesOldInEveryShard(
      StoredGenerations witness, String node, StoredGenerations saved) {
    Generations none = Generations.getDefaultInstance();
    return IntStream.of(SiteCluster.METADATA_SHARD_ID, 1)
        .allMatch(id ->
            witness.getGroupsOrDefault(id, none).getWitnessedOrDefault(node, 0)
                > saved.getGroupsOrDefault(id, none).getOwn());
  }

  private StoredGenerations readGenerations(String node) throws IOException {
    Path file = site.getDataDirectory(node).resolve("raft/generations");
    return StoredGenerations.parseFrom(Files.readAllBytes(file));
  }

  private void writeOnlyToAAndBThenStop() {
    site.stop("c");
    site.write("a", PROJECT_ID, "key", "new");
    site.stop("a", "b");
  }

  private void writeFiller(int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      site.write("a", PROJECT_ID, "filler", "x".repeat(20_000));
    }
  }

  private void assertShardWaitsForA() throws IOException {
    site.start("b", "c");
    assertReadIsRefused("c");
    site.start("a");
    assertNodesRead("new", "a", "b", "c");
  }

  private void assertReadIsRefused(String node) {
    assertThatThrownBy(() -> site.read(node, PROJECT_ID, "key"))
        .hasMessageContaining("no working majority");
  }

  private void assertNodesRead(String expected, String... nodes) {
    site.awaitReady(nodes);
    for (String node : nodes) {
      assertThat(site.read(node, PROJECT_ID, "key")).as(node).isEqualTo(expected);
    }
  }

  private void forceRecovery(String node, Outcome expected, String... lostNodes)
      throws IOException {
    try (NodeStore store = site.openStore(node)) {
      assertThat(ForcedRecovery.skipLostNodes(site.getSettings(node), store, Set.of(lostNodes)))
          .isEqualTo(Map.of(0, expected, 1, expected));
    }
  }

  private List<Path> listLogFiles(String node, String namePattern) throws IOException {
    Path log =
        Disk.listDirectory(site.getDataDirectory(node).resolve("raft/shard-1")).stream()
            .filter(path -> Files.isDirectory(path.resolve("current")))
            .findAny()
            .orElseThrow()
            .resolve("current");
    return Disk.listDirectory(log).stream()
        .filter(path -> path.getFileName().toString().matches(namePattern))
        // A longer name has a higher index.
        .sorted(
            Comparator.comparingInt((Path path) -> path.toString().length())
                .thenComparing(Comparator.naturalOrder()))
        .toList();
  }
}
