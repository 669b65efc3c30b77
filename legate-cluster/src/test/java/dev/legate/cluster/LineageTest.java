package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.BackupWriter;
import dev.legate.cluster.backup.KnownChunks;
import dev.legate.core.ProjectView;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that return with a history that a restore has abandoned. */
class LineageTest {
  private static final long PROJECT_ID = 7;
  private static final String[] NODES = {"a", "b", "c"};
  private static final ClusterConfig CONFIG =
      TestSite.createConfig(
          Duration.ofSeconds(4), 64 << 10, Duration.ofSeconds(2), Duration.ofHours(1));

  @TempDir Path directory;

  @Test
  void diskOfEarlierRestoreOfSameBackupIsIgnored() throws IOException {
    try (TestSite site = TestSite.create(directory, CONFIG, 1, NODES)) {
      writeBackup(site);
      restoreBackup(site, NODES);
      site.write("c", PROJECT_ID, "key", "abandoned");
      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("abandoned");
      site.stop("c");
      site.saveDisk("c");
      restoreBackup(site, NODES);
      site.write("a", PROJECT_ID, "key", "current");

      site.stop("c");
      site.rollBackDisk("c");
      site.start("c");

      assertReadIsRefused(site, "c");
      assertThat(site.read("a", PROJECT_ID, "key")).isEqualTo("current");
    }
  }

  @Test
  void nodeWithoutVoteDoesNotServeCatalogOfEarlierRestore() throws IOException {
    String[] nodes = {"a", "b", "c", "d"};
    try (TestSite site = TestSite.create(directory, nodes)) {
      List<String> voters = site.getNode("a").locate(ProjectView.CATALOG_ID).nodes();
      String follower =
          Stream.of(nodes).filter(node -> !voters.contains(node)).findAny().orElseThrow();
      writeBackup(site);
      restoreBackup(site, nodes);
      for (int index = 0; index < 20; index++) {
        site.write(follower, ProjectView.CATALOG_ID, "abandoned", "value");
      }
      site.getNode(follower).syncCatalog();
      site.stop(follower);
      site.saveDisk(follower);
      restoreBackup(site, nodes);

      site.stop(follower);
      site.rollBackDisk(follower);
      site.start(follower);

      assertThat(site.getNode(follower).syncCatalog().local().find("abandoned")).isEmpty();
    }
  }

  @Test
  void restoredNodesRefillNodeThatWasNotRestored() throws IOException {
    try (TestSite site = TestSite.create(directory, NODES)) {
      site.write("a", PROJECT_ID, "key", "value");
      writeBackup(site);
      site.close();
      restoreDisk(site, "a");
      restoreDisk(site, "b");
      site.wipeDisk("c");

      site.start(NODES);
      site.awaitReady(NODES);

      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("value");
    }
  }

  @Test
  void backupDoesNotReadFromNodeThatWasDeclaredLost() throws IOException {
    try (TestSite site = TestSite.create(directory, CONFIG, 1, NODES)) {
      excludeNodeC(site);
      site.stop("a", "b");
      site.saveDisk("a");
      site.restoreSite(site.salvage("c"), NODES);
      site.stop("a");
      site.rollBackDisk("a");
      site.start("a");

      BackupSource source = site.getNode("c").createBackupSource();
      // Until the node is connected, the download fails for another reason.
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> {
            try (InputStream state = source.openState(1, "a", new KnownChunks(ByteString.EMPTY))) {
              assertThatThrownBy(state::readAllBytes).hasMessageContaining("lineage");
            }
          });
    }
  }

  @Test
  void nodesDeclaredLostFormNoMajorityBesideTheSurvivorThatTheyExcluded() throws IOException {
    try (TestSite site = TestSite.create(directory, CONFIG, 1, NODES)) {
      recoverFromOutdatedNodeC(site);

      site.start("a", "b");

      // The survivor may answer only after the others have stopped waiting for it.
      await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> assertReadIsRefused(site, "a"));
    }
  }

  @Test
  void lostNodesFormNoMajorityAfterTheSurvivorStops() throws IOException {
    try (TestSite site = TestSite.create(directory, CONFIG, 1, NODES)) {
      recoverFromOutdatedNodeC(site);
      site.start("a", "b");

      await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> assertReadIsRefused(site, "a"));
      assertReadIsRefused(site, "b");
      assertReadIsRefused(site, "a");

      site.stop(NODES);
      site.start("a", "b");

      // Each refusal takes 4 s, so these outlast the wait for the excluded survivor.
      for (String node : List.of("a", "b", "a")) {
        assertReadIsRefused(site, node);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatRestoreOmittedFormNoMajority(boolean restoredEarlier) throws IOException {
    try (TestSite site = TestSite.create(directory, CONFIG, 1, NODES)) {
      writeBackup(site);
      if (restoredEarlier) {
        restoreBackup(site, NODES);
      }
      excludeNodeC(site);
      site.setSeeds("c", List.of());
      restoreBackup(site, "c");

      site.start("a", "b");

      await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> assertReadIsRefused(site, "a"));
      assertReadIsRefused(site, "b");
      site.write("c", PROJECT_ID, "key", "current");

      site.stop(NODES);
      site.start("a", "b");

      assertReadIsRefused(site, "a");
      assertThatThrownBy(() -> site.read("b", PROJECT_ID, "key"))
          .hasMessageContainingAll("no working majority", "restored without node b");

      // The restore turns out to be a rehearsal.
      for (String node : List.of("a", "b")) {
        site.stop(node);
        Files.delete(site.getDataDirectory(node).resolve("replaced-by-restore"));
      }
      site.start("a", "b");
      site.awaitReady("a", "b");

      assertThat(site.read("a", PROJECT_ID, "key")).isEqualTo("abandoned");
    }
  }

  @Test
  void oldNodesStopAlthoughRestoreReusedTheirNames() throws IOException {
    try (TestSite site = TestSite.create(directory, CONFIG, 1, NODES)) {
      writeBackup(site);
      excludeNodeC(site);
      site.close();
      site.saveDisk("a");
      site.saveDisk("b");
      restoreBackup(site, NODES);

      site.stop("a");
      site.rollBackDisk("a");
      site.start("a");

      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> Files.exists(site.getDataDirectory("a").resolve("replaced-by-restore")));
      site.write("c", PROJECT_ID, "key", "current");
      site.stop("b");
      site.rollBackDisk("b");
      site.start("b");
      assertReadIsRefused(site, "a");
      assertReadIsRefused(site, "b");
    }
  }

  @Test
  void oldNodeThatReachesOnlyTheWitnessIsOutdated() throws IOException {
    Path witness = Files.createDirectory(directory.resolve("witness"));
    try (TestSite site = TestSite.create(directory, TestSite.createConfig(witness), 1, "a")) {
      writeBackup(site);
      var _ = site.configureSpareNode("b");
      site.setSeeds("b", List.of());
      restoreBackup(site, "b");
      var _ = site.getNode("b").witness().beginIncarnation(0, _ -> List.of());
      site.getNode("b").witness().sealEarlierIncarnations();
      site.stop("b");

      site.start("a");

      assertThat(site.getNode("a").witness().awaitDiskStatus(Duration.ofSeconds(10)).reason())
          .contains("incarnation 1 has replaced these disks");
    }
  }

  @Test
  void nodeWithoutVoteIsNotReadyWithCopiesOfEarlierRestore() throws IOException {
    String[] nodes = {"a", "b", "c", "d"};
    try (TestSite site = TestSite.create(directory, CONFIG, 2, nodes)) {
      List<String> voters = site.getNode("a").locate(ProjectView.CATALOG_ID).nodes();
      String follower =
          Stream.of(nodes).filter(node -> !voters.contains(node)).findAny().orElseThrow();
      writeBackup(site);
      site.stop(follower);
      site.saveDisk(follower);
      restoreBackup(site, nodes);

      site.stop(follower);
      site.rollBackDisk(follower);
      site.start(follower);

      // After 30 s, a shard without a leader no longer delays readiness.
      await("no readiness")
          .during(Duration.ofSeconds(33))
          .atMost(Duration.ofSeconds(60))
          .until(() -> !site.getNode(follower).isReady());
      site.getNode(follower).syncCatalog();
      assertThat(site.getNode(follower).isReady()).as("readiness").isFalse();
    }
  }

  private static void excludeNodeC(TestSite site) {
    site.write("a", PROJECT_ID, "key", "old");
    assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("old");
    site.stop("c");
    for (String node : List.of("a", "b")) {
      TestSite.waitUntil(
          () -> site.getMeters(node).get("legate.cluster.shards.excluding").gauge().value() == 2);
    }
    for (int index = 0; index < 20; index++) {
      site.write("a", PROJECT_ID, "key", "abandoned");
    }
  }

  private static void recoverFromOutdatedNodeC(TestSite site) throws IOException {
    excludeNodeC(site);
    site.stop("a", "b");
    site.restoreSite(site.salvage("c"), "c");
  }

  private void writeBackup(TestSite site) throws IOException {
    BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
    var _ =
        new BackupWriter(site.getNode("a").createBackupSource(), backups, 2, _ -> {}).writeBackup();
  }

  private void restoreBackup(TestSite site, String... nodes) throws IOException {
    site.close();
    for (String node : nodes) {
      restoreDisk(site, node);
    }
    site.start(nodes);
    site.awaitReady(nodes);
  }

  private void restoreDisk(TestSite site, String node) throws IOException {
    site.restoreDisk(node, directory.resolve("backups"));
  }

  private static void assertReadIsRefused(TestSite site, String node) {
    assertThatThrownBy(() -> site.read(node, PROJECT_ID, "key"))
        .hasMessageContaining("no working majority");
  }
}
