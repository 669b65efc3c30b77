package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.FileStore;
import dev.legate.storage.NodeStore;
import dev.legate.storage.ShardSnapshot;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only survivor of three nodes. */
class SalvageTest {
  private static final long PROJECT_ID = 7;

  private TestSite site;
  private int sourceId;
  private int targetId;

  @BeforeEach
  void startSite(@TempDir Path directory) throws IOException {
    site = TestSite.create(directory, ClusterConfig.defaults(), 2, "a", "b", "c");
    site.write("c", PROJECT_ID, "key", "before the move");
    assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("before the move");
    sourceId = site.getNode("c").locate(PROJECT_ID).shardId();
    targetId = 3 - sourceId;
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void storesFilesBeforeTheLostNodesAreReplaced() throws IOException {
    site.close();
    recoverSurvivor();
    byte[] content = new byte[1000];
    StoredFile file =
        FileStore.describeLfsObject(Hashing.sha256().hashBytes(content).toString(), content.length);
    ClusterNode survivor = site.getNode("c");
    survivor.getObjects(PROJECT_ID).files().receive(file, 0, new ByteArrayInputStream(content));

    CommandResult result =
        survivor.submit(
            TestSite.createWrite(PROJECT_ID, "key", "value").toBuilder()
                .setObjects(ObjectPayload.newBuilder().addFiles(file))
                .build());

    assertThat(result.getRefusal().getMessage()).isEmpty();
  }

  @Test
  void repeatedCommandFinishesAnInterruptedSalvage(@TempDir Path backup) throws IOException {
    site.close();
    // Fails the last write, after the node has applied its logs.
    Path obstacle = Files.createDirectory(backup.resolve(".c.survivor.tmp"));
    assertThatThrownBy(() -> site.salvageNode("c", backup, "c")).isInstanceOf(IOException.class);
    assertThat(obstacle).doesNotExist();
    assertThatThrownBy(() -> site.start("c")).hasMessageContaining("legate backup salvage");

    assertThat(site.salvageNode("c", backup, "c").manifestFile()).isPresent();
    site.restoreSite(backup, "c");

    assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("before the move");
  }

  @Test
  void servesProjectFromSourceIfTargetPredatesItsMove() throws IOException {
    assertRecoveryAfterMove(targetId, "before the move");
  }

  @Test
  void servesProjectFromTargetIfDirectoryPredatesItsMove() throws IOException {
    assertRecoveryAfterMove(SiteCluster.METADATA_SHARD_ID, "after the move");
  }

  @Test
  void deactivatesSourceThatPredatesTheMove() throws IOException {
    assertRecoveryAfterMove(sourceId, "after the move");
  }

  private void assertRecoveryAfterMove(int outdatedShardId, String expected) throws IOException {
    site.stop("c");
    ByteString.Output outdatedState = ByteString.newOutput();
    try (NodeStore store = site.openStore("c");
        ShardSnapshot snapshot = store.openShard(outdatedShardId).openSnapshot()) {
      snapshot.writeTo(outdatedState);
    }
    site.start("c");
    site.awaitReady("c");
    moveProject(targetId);
    site.write("c", PROJECT_ID, "key", "after the move");
    assertThat(listActiveValues()).containsExactly("after the move");
    site.close();
    rollBackShard(outdatedShardId, outdatedState.toByteString());

    recoverSurvivor();

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> assertThat(listActiveValues()).as("active copies").containsExactly(expected));
    site.getNode("c").syncCatalog();
    assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo(expected);
    moveProject(3 - site.getNode("c").locate(PROJECT_ID).shardId());
    assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo(expected);
  }

  private void moveProject(int shardId) {
    TestSite.waitUntil(() -> site.getNode("c").getProjectMoves().requestMove(PROJECT_ID, shardId));
  }

  private List<String> listActiveValues() {
    List<String> values = new ArrayList<>();
    for (int shardId : List.of(sourceId, targetId)) {
      try (ShardHandle shard = site.getNode("c").readShard(shardId)) {
        shard
            .project(PROJECT_ID)
            .local()
            .find("key")
            .map(ByteString::toStringUtf8)
            .ifPresent(values::add);
      }
    }
    return values;
  }

  private void rollBackShard(int shardId, ByteString state) throws IOException {
    try (NodeStore store = site.openStore("c");
        Stream<Path> paths =
            Files.walk(site.getDataDirectory("c").resolve("raft/shard-" + shardId))) {
      store.openShard(shardId).importSnapshot(state.newInput());
      for (Path path : paths.toList()) {
        if (path.getFileName().toString().startsWith("log_")) {
          Files.delete(path);
        }
      }
    }
  }

  private void recoverSurvivor() throws IOException {
    site.restoreSite(site.salvage("c"), "c");
  }
}
