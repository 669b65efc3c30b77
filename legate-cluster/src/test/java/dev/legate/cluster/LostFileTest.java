package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ForwardingList;
import com.google.common.hash.Hashing;
import dev.legate.cluster.admin.BackupRestorer;
import dev.legate.cluster.backup.Backup;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.BackupWriter;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.FileStore;
import dev.legate.storage.NodeStore;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostFileTest {
  private static final long PROJECT_ID = 1;

  @Test
  void shardAppliesAnEntryWhoseLfsObjectNoNodeHas(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      ClusterNode node = site.getNode("a");
      Command.Builder command = Command.newBuilder().setProjectId(PROJECT_ID);
      command.getJoinSitesBuilder().addSites(node.site());
      RefusedException.requireAccepted(node.submit(command.build()));
      byte[] content = new byte[1000];
      String sha256 = Hashing.sha256().hashBytes(content).toString();
      StoredFile file = FileStore.describeLfsObject(sha256, content.length);
      ObjectPayload payload = ObjectPayload.newBuilder().addFiles(file).build();
      node.getObjects(PROJECT_ID).files().receive(file, 0, new ByteArrayInputStream(content));
      // The submission does not check a file that was just replicated.
      node.replicateFiles(PROJECT_ID, payload);
      for (File copy :
          com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
        if (copy.getName().equals(sha256 + ".lfs")) {
          Files.delete(copy.toPath());
        }
      }

      RefusedException.requireAccepted(
          node.submit(command.setAddLfsObjects(true).setObjects(payload).build()));

      assertThat(node.getObjects(PROJECT_ID).files().has(file)).isFalse();
      site.write("b", PROJECT_ID, "key", "value");
      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("value");
      assertThat(site.getNode("c").getObjects(PROJECT_ID).describeMissingContent())
          .singleElement()
          .asString()
          .contains(sha256);
    }
  }

  @Test
  void lossChecksDoNotEachWaitForAnUnresponsiveNode(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      ClusterNode node = site.getNode("a");
      RefusedException.requireAccepted(node.submit(prepareUpload(node)));
      StoredFile lostFile = FileStore.describeLfsObject("0".repeat(64), 1);
      int rpcPort = site.getSettings("c").self().rpcPort();
      site.stop("c");
      AtomicInteger checkCount = new AtomicInteger();

      // Like the port of a paused node, this one accepts connections and never answers.
      try (ServerSocket _ = new ServerSocket(rpcPort, 1000, InetAddress.getLoopbackAddress())) {
        await("100 loss checks")
            .atMost(TestSite.TIMEOUT)
            .pollInterval(Duration.ofMillis(1))
            .until(() -> {
              assertThatThrownBy(() -> node.isFileLost(PROJECT_ID, lostFile))
                  .isInstanceOf(IOException.class);
              return checkCount.incrementAndGet() == 100;
            });
      }

      site.start("c");
      site.awaitReady("c");
      await("the answer of c")
          .atMost(TestSite.TIMEOUT)
          .ignoreExceptions()
          .until(() -> node.isFileLost(PROJECT_ID, lostFile));
    }
  }

  @Test
  void snapshotOmitsAnLfsObjectThatNoNodeHas(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      ClusterNode node = site.getNode("a");
      RefusedException.requireAccepted(node.submit(prepareUpload(node)));
      site.write("a", PROJECT_ID, "key", "value");
      assertThat(site.read("b", PROJECT_ID, "key")).isEqualTo("value");
      site.stop("c");
      site.wipeDisk("c");
      deleteLfsFiles(directory);

      site.start("c");
      site.awaitReady("c");
      TestSite.waitUntil(() -> site.getNode("c").isLocal(PROJECT_ID));

      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("value");
    }
  }

  @Test
  void movesAProjectWhoseLfsObjectNoNodeHas(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, ClusterConfig.defaults(), 2, "a")) {
      ClusterNode node = site.getNode("a");
      RefusedException.requireAccepted(node.submit(prepareUpload(node)));
      site.write("a", PROJECT_ID, "key", "value");
      deleteLfsFiles(directory);
      int targetShardId = node.locate(PROJECT_ID).shardId() == 1 ? 2 : 1;

      await("the move")
          .atMost(TestSite.TIMEOUT)
          .until(() -> node.getProjectMoves().requestMove(PROJECT_ID, targetShardId));

      assertThat(site.read("a", PROJECT_ID, "key")).isEqualTo("value");
      assertThat(node.getObjects(PROJECT_ID).describeMissingContent()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupLacksALostLfsObjectUnlessAnEarlierOneHasIt(
      boolean hasEarlierBackup, @TempDir Path directory) throws IOException {
    Path root = directory.resolve("backups");
    BackupDirectory backups = new BackupDirectory(root);
    int expectedLostCount = hasEarlierBackup ? 0 : 1;
    try (TestSite site = TestSite.create(directory.resolve("original"), "a")) {
      ClusterNode node = site.getNode("a");
      RefusedException.requireAccepted(node.submit(prepareUpload(node)));
      if (hasEarlierBackup) {
        assertThat(writeBackup(node, backups).lostHashes()).isEmpty();
      }
      deleteLfsFiles(directory);

      assertThat(writeBackup(node, backups).lostHashes()).hasSize(expectedLostCount);
    }
    backups.deleteOldBackups(1);
    assertThat(backups.verifyBackups()).hasSize(expectedLostCount);

    try (TestSite site =
            new TestSite(directory.resolve("restored"), ClusterConfig.defaults(), "a");
        Backup backup = Backup.open(root)) {
      try (NodeStore store = site.openStore("a")) {
        var _ = BackupRestorer.restore(backup, site.getSettings("a"), store, _ -> {});
      }
      site.start("a");
      site.awaitReady("a");
      TestSite.waitUntil(() -> site.getNode("a").isLocal(PROJECT_ID));
      assertThat(site.getNode("a").getObjects(PROJECT_ID).describeMissingContent())
          .hasSize(expectedLostCount);
    }
  }

  @Test
  void writeIsNotAcknowledgedIfNewMembersCannotGetItsFile(@TempDir Path directory)
      throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b")) {
      ClusterNode node = site.getNode("a");
      List<Command> upload = List.of(prepareUpload(node));
      NodeAddress address = site.configureSpareNode("c");
      site.start("c");
      List<Command> commands =
          new ForwardingList<>() {
            @Override
            protected List<Command> delegate() {
              return upload;
            }

            // The submission replicates the files in this call, and commits after it.
            @Override
            public void forEach(Consumer<? super Command> action) {
              upload.forEach(action);
              node.administration().replaceNode("b", address);
              TestSite.waitUntil(() -> node.listRemovedNodes().contains("b"));
              deleteLfsFiles(directory);
            }
          };

      assertThatThrownBy(() -> node.submitAll(commands))
          .isInstanceOf(OutcomeUnknownException.class)
          .hasMessageContaining("members of the shard changed");
    }
  }

  /**
   * Creates the project, stores an LFS object on {@code node}, and returns the command that adds
   * it.
   */
  private static Command prepareUpload(ClusterNode node) throws IOException {
    Command.Builder command = Command.newBuilder().setProjectId(PROJECT_ID);
    command.getJoinSitesBuilder().addSites(node.site());
    RefusedException.requireAccepted(node.submit(command.build()));
    StoredFile file =
        node.getObjects(PROJECT_ID)
            .files()
            .storeLfsObject(new ByteArrayInputStream(new byte[1000]), 1000);
    return command
        .setAddLfsObjects(true)
        .setObjects(ObjectPayload.newBuilder().addFiles(file))
        .build();
  }

  private static BackupWriter.Result writeBackup(ClusterNode node, BackupDirectory backups)
      throws IOException {
    return new BackupWriter(node.createBackupSource(), backups, 2, _ -> {}).writeBackup();
  }

  private static void deleteLfsFiles(Path directory) {
    for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
      if (file.getName().endsWith(".lfs")) {
        assertThat(file.delete()).as("deletion of %s", file).isTrue();
      }
    }
  }
}
