package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.legate.cluster.admin.BackupRestorer;
import dev.legate.cluster.admin.NodeAdministration;
import dev.legate.cluster.backup.Backup;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.BackupWriter;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.catalog.CatalogView;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private static final int PROJECT_COUNT = 6;

  @TempDir Path directory;

  @Test
  void growsFromOneNodeToFiveAndOutlivesItsFounder() throws IOException {
    try (TestSite site = TestSite.create(directory, ClusterConfig.defaults(), 3, "a")) {
      writeProjects(site, "a");
      for (String node : List.of("b", "c", "d", "e")) {
        NodeAddress address = site.configureSpareNode(node);
        site.start(node);
        site.getNode("a").administration().addNode(address);
      }
      TestSite.waitUntil(() ->
          countProjectCopies(site, "a")
              .equals(Map.of("a", 3L, "b", 3L, "c", 3L, "d", 3L, "e", 3L)));

      site.getNode("e").administration().removeNode("a", false);
      TestSite.waitUntil(() -> site.getNode("e").listNodes().size() == 4);
      RpcChannel channel = site.getNode("a").getChannel("e", "test");
      RpcMethod<Empty, Empty> method =
          RpcMethod.unary("Test/Echo", Empty.getDefaultInstance(), Empty.getDefaultInstance());
      site.getNode("e").rpcServer().register(method, (_, request) -> request);
      assertThatThrownBy(() -> channel.call(method, Empty.getDefaultInstance(), TestSite.TIMEOUT))
          .hasStackTraceContaining("node a was removed");
      assertThatThrownBy(
              () -> site.getNode("e").administration().addNode(site.getSettings("a").self()))
          .hasMessageContaining("revoked its certificate");
      site.stop("a");

      assertProjectsReadable(site, "e");
    }
  }

  @Test
  void addedNodesTakeOverExistingProjects() throws IOException {
    try (TestSite site = TestSite.create(directory, ClusterConfig.defaults(), 2, "a", "b", "c")) {
      site.getNode("a")
          .submitAll(
              LongStream.rangeClosed(1, 40)
                  .mapToObj(id -> TestSite.createWrite(id, "key", "value-" + id))
                  .toList())
          .forEach(result -> assertThat(result.hasRefusal()).isFalse());
      List<NodeAddress> addresses = new ArrayList<>();
      for (String node : List.of("d", "e", "f")) {
        addresses.add(site.configureSpareNode(node));
        site.start(node);
      }

      addresses.forEach(site.getNode("a").administration()::addNode);

      TestSite.waitUntil(() ->
          site.getNode("a").administration().describeNodes().stream()
              .allMatch(node ->
                  node.movingShards().isEmpty()
                      && node.shards().stream().filter(id -> id != 0).count() == 2));
      TestSite.waitUntil(() ->
          LongStream.rangeClosed(1, 40)
              .mapToObj(id -> site.getNode("f").locate(id).shardId())
              .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
              .values()
              .stream()
              .allMatch(count -> count >= 8 && count <= 12));
      assertProjectsReadable(site, "f");
    }
  }

  @Test
  void shardLeavesANodeOnlyAfterItsRunningRequests() throws IOException {
    try (TestSite site = TestSite.create(directory, ClusterConfig.defaults(), 3, "a", "b", "c")) {
      site.write("a", 1, "key", "value");
      NodeAddress address = site.configureSpareNode("d");
      site.start("d");
      NodeAdministration administration = site.getNode("a").administration();

      try (var _ = site.startRequest()) {
        assertThat(site.read("c", 1, "key")).isEqualTo("value");
        administration.replaceNode("c", address);
        TestSite.waitUntil(() -> countProjectCopies(site, "a").getOrDefault("c", 0L) <= 1);
        for (int index = 0; index < 50; index++) {
          site.write("c", 1, "key", "value-" + index);
          assertThat(site.read("c", 1, "key")).isEqualTo("value-" + index);
        }
        assertThat(countProjectCopies(site, "a")).containsEntry("c", 1L);
      }
      TestSite.waitUntil(() -> site.getNode("a").listRemovedNodes().contains("c"));
    }
  }

  @Test
  void shardsLeaveNodeWithFullDisk() throws IOException {
    try (TestSite site =
        TestSite.create(directory, ClusterConfig.defaults(), 4, "a", "b", "c", "d")) {
      writeProjects(site, "a");
      site.stop("d");
      site.simulateFullDisk("d");
      site.start("d");

      TestSite.waitUntil(() ->
          GroupDirectory.listGroupIds(site.getDataDirectory("d")).stream()
              .allMatch(id -> id == SiteCluster.METADATA_SHARD_ID));

      assertThat(countProjectCopies(site, "a")).containsEntry("d", 0L);
      assertProjectsReadable(site, "a");
    }
  }

  @Test
  void replacesLostNode() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      writeProjects(site, "a");
      site.stop("c");
      NodeAddress address = site.configureSpareNode("d");
      NodeAdministration administration = site.getNode("a").administration();
      assertThatThrownBy(() -> administration.replaceNode("c", address))
          .hasMessageContaining("does not answer");
      assertThatThrownBy(() -> administration.removeNode("c", false))
          .hasMessageContaining("survive no failure");

      site.start("d");
      administration.replaceNode("c", address);
      TestSite.waitUntil(
          () -> countProjectCopies(site, "a").keySet().equals(Set.of("a", "b", "d")));
      site.stop("a");

      site.write("d", 1, "other", "value");
      assertThat(site.read("d", 1, "key")).isEqualTo("value-1");
    }
  }

  @Test
  void returningNodeFollowsALeaderThatJoinedInItsAbsence() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.stop("c");
      NodeAddress address = site.configureSpareNode("d");
      site.start("d");
      site.getNode("a").administration().replaceNode("b", address);
      TestSite.waitUntil(() -> site.getNode("a").listRemovedNodes().contains("b"));
      site.stop("b");
      site.getNode("a").drain();
      TestSite.waitUntil(() -> site.getNode("d").isLeader(SiteCluster.METADATA_SHARD_ID));

      site.addSeed("c", address);
      site.start("c");

      site.awaitReady("c");
      assertThat(site.getNode("c").listNodes()).contains(address);
    }
  }

  @Test
  void joinsThroughOneSeedThatIsNoMajority() throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      for (String node : List.of("b", "c", "d")) {
        NodeAddress address = site.configureSpareNode(node);
        site.start(node);
        site.getNode("a").administration().addNode(address);
        TestSite.waitUntil(() ->
            site.getNode("a").administration().describeNodes().stream()
                .allMatch(description -> description.movingShards().isEmpty()));
      }
      site.awaitReady("d");

      assertThat(site.getNode("d").listNodes()).hasSize(4);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a,other"})
  void replacesNodeOfSmallSite(String founders) throws IOException {
    try (TestSite site = TestSite.create(directory, founders.split(","))) {
      writeProjects(site, "a");
      NodeAddress address = site.configureSpareNode("b");
      site.start("b");
      site.getNode("a").administration().replaceNode("a", address);
      Set<NodeAddress> expected =
          site.listOtherNodes("a").stream()
              .map(node -> site.getSettings(node).self())
              .collect(Collectors.toSet());
      TestSite.waitUntil(() -> Set.copyOf(site.getNode("b").listNodes()).equals(expected));
      site.stop("a");

      assertProjectsReadable(site, "b");
    }
  }

  @Test
  void restoresBackupOnOtherNodes() throws IOException {
    Path file = directory.resolve("backups");
    Path manifestFile;
    try (TestSite site =
        TestSite.create(directory.resolve("original"), ClusterConfig.defaults(), 3, "a")) {
      writeProjects(site, "a");
      manifestFile =
          new BackupWriter(
                  site.getNode("a").createBackupSource(), new BackupDirectory(file), 2, _ -> {})
              .writeBackup()
              .manifestFile();
    }
    String[] nodes = {"w", "x", "y", "z"};
    try (TestSite site =
            new TestSite(directory.resolve("restored"), ClusterConfig.defaults(), nodes);
        Backup backup = Backup.open(file)) {
      for (String node : nodes) {
        try (NodeStore store = site.openStore(node)) {
          assertThat(BackupRestorer.restore(backup, site.getSettings(node), store, _ -> {}))
              .isNotEmpty();
        }
      }
      site.start(nodes);
      site.awaitReady(nodes);

      assertProjectsReadable(site, "z");
      assertThat(site.getNode("z").witness().getDiskStatus().reason()).contains("restored");
    }

    byte[] content = Files.readAllBytes(manifestFile);
    content[100] ^= 1;
    Files.write(manifestFile, content);
    assertThatThrownBy(() -> Backup.open(file)).hasMessageContaining("not an intact Legate backup");
  }

  @Test
  void laterBackupDownloadsOnlyChangedRows() throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      for (int index = 0; index < 100; index++) {
        site.write("a", 1, "key-" + index, "x".repeat(40_000));
      }
      BackupDirectory backups = new BackupDirectory(directory.resolve("backups"));
      BackupSource source = site.getNode("a").createBackupSource();
      long firstBytes = new BackupWriter(source, backups, 2, _ -> {}).writeBackup().addedBytes();
      site.write("a", 1, "key-50", "changed");

      BackupWriter.Result second = new BackupWriter(source, backups, 2, _ -> {}).writeBackup();

      assertThat(firstBytes).isGreaterThan(4_000_000);
      assertThat(second.totalBytes()).isGreaterThan(3_900_000);
      assertThat(second.addedBytes()).isBetween(1L, 500_000L);
      assertThat(backups.verifyBackups()).isEmpty();
    }
  }

  @Test
  void restoresZipBackupOfFormat3() throws IOException {
    try (TestSite site = new TestSite(directory, ClusterConfig.defaults(), "a");
        Backup backup = Backup.open(Path.of("src/test/resources/backup-format-3.zip"))) {
      try (NodeStore store = site.openStore("a")) {
        var _ = BackupRestorer.restore(backup, site.getSettings("a"), store, _ -> {});
      }
      site.start("a");
      site.awaitReady("a");

      assertThat(new CatalogView(site.getNode("a").catalog()).streamProjectsById(0))
          .extracting(project -> project.getName())
          .containsExactly("hello");
    }
  }

  private static void writeProjects(TestSite site, String node) {
    for (long projectId = 1; projectId <= PROJECT_COUNT; projectId++) {
      site.write(node, projectId, "key", "value-" + projectId);
    }
  }

  private static void assertProjectsReadable(TestSite site, String node) {
    for (long projectId = 1; projectId <= PROJECT_COUNT; projectId++) {
      String holder = site.getNode(node).locate(projectId).nodes().getFirst();
      assertThat(site.read(holder, projectId, "key")).isEqualTo("value-" + projectId);
    }
  }

  private static Map<String, Long> countProjectCopies(TestSite site, String node) {
    return site.getNode(node).administration().describeNodes().stream()
        .collect(
            Collectors.toMap(
                description -> description.address().name(),
                description ->
                    description.shards().stream()
                        .filter(id -> id != SiteCluster.METADATA_SHARD_ID)
                        .count()));
  }
}
