package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import dev.legate.core.FormatVersion;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.db.DatabaseBatch;
import dev.legate.storage.db.Keyspace;
import dev.legate.storage.io.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class SnapshotTest extends StoreFixture {
  static byte[] export(TestNode source) throws IOException {
    var output = new ByteArrayOutputStream();
    try (var _ = source.shard.suspendFileDeletion();
        ShardSnapshot snapshot = source.shard.openSnapshot()) {
      snapshot.writeTo(output);
    }
    return output.toByteArray();
  }

  @Test
  void snapshotDoesNotSeeLaterCommits() throws IOException {
    ObjectId tip = pushEdits("topic", 1);
    LogPosition position = node.shard.getAppliedPosition();
    try (ShardSnapshot snapshot = node.shard.openSnapshot()) {
      pushEdits("topic", 1);

      assertThat(snapshot.position()).isEqualTo(position);
      assertThat(
              snapshot.getProjectView(TestNode.PROJECT_ID).refs().getObjectId("refs/heads/topic"))
          .isEqualTo(tip.name());
    }
  }

  @Test
  void importReplacesStateAndBringsFilesThatPeersMayRequest() throws IOException {
    StoredFile pushed = node.push(history, "topic", commitLargeFile(1)).getFiles(0);
    node.repackFully();
    ObjectId tip = pushEdits("topic", 3);
    try (var follower = new TestNode(directory.resolve("follower"))) {
      follower.push(history, "stale", history.commitEdit());

      follower.shard.importSnapshot(new ByteArrayInputStream(export(node)));
    }

    try (var follower = new TestNode(directory.resolve("follower"))) {
      assertThat(follower.shard.getDurablePosition()).isEqualTo(node.shard.getAppliedPosition());
      assertThat(follower.getView().refs().list("")).isEqualTo(node.getView().refs().list(""));
      assertThat(follower.objects.files().has(pushed)).isTrue();
      follower.verifyClone(tip);
    }
  }

  @Test
  void scanDuringImportsNeverSeesAClearedState() throws IOException {
    pushEdits("topic", 1);
    byte[] snapshot = export(node);
    CompletableFuture<Void> imports =
        CompletableFuture.runAsync(
            () -> {
              for (int count = 0; count < 30; count++) {
                assertThatNoException()
                    .isThrownBy(
                        () -> node.shard.importSnapshot(new ByteArrayInputStream(snapshot)));
              }
            },
            Thread.ofPlatform()::start);

    while (!imports.isDone()) {
      assertThat(node.getView().refs().stream("refs/heads/")).hasSize(1);
    }
    imports.join();
  }

  @Test
  void interruptedImportKeepsTheOldState() throws IOException {
    try (var follower = new TestNode(directory.resolve("follower"))) {
      ObjectId oldTip = history.commitEdit();
      follower.push(history, "old", oldTip);
      LogPosition position = follower.shard.getAppliedPosition();
      node.push(history, "topic", commitLargeFile(1));
      byte[] snapshot = export(node);

      for (int length : new int[] {0, 100, snapshot.length / 2, snapshot.length - 1}) {
        assertThatThrownBy(
                () -> follower.shard.importSnapshot(new ByteArrayInputStream(snapshot, 0, length)))
            .isInstanceOf(IOException.class);
        assertThat(follower.shard.getAppliedPosition()).isEqualTo(position);
        follower.verifyClone(oldTip);
      }
    }
  }

  @Test
  void interruptedImportResumesInsideAFile() throws IOException {
    node.push(history, "topic", commitLargeFile(1));
    ObjectId tip = commitLargeFile(2);
    node.push(history, "topic", tip);
    byte[] complete = export(node);
    try (var follower = new TestNode(directory.resolve("follower"));
        ShardSnapshot snapshot = node.shard.openSnapshot()) {
      var truncated = new ByteArrayInputStream(complete, 0, complete.length * 3 / 4);
      assertThatThrownBy(() -> follower.shard.importSnapshot(truncated))
          .isInstanceOf(IOException.class);

      var resumed = new ByteArrayOutputStream();
      snapshot.writeTo(resumed, follower.shard.listImportProgress(), (_, _) -> false);
      follower.shard.importSnapshot(new ByteArrayInputStream(resumed.toByteArray()));

      assertThat(resumed.size()).isLessThan(complete.length / 3);
      assertThat(follower.shard.listImportProgress()).isEmpty();
      follower.verifyClone(tip);
    }
  }

  /** Cuts RocksDB's unsynced log at many lengths, as a power failure would. */
  @Test
  void powerFailureRecoversAWholeNumberOfCommits() throws IOException {
    Map<Long, ObjectId> tipsByIndex = new HashMap<>();
    for (int i = 0; i < 20; i++) {
      ObjectId tip = pushEdits("topic", 1);
      tipsByIndex.put(node.shard.getAppliedPosition().index(), tip);
    }
    // Moves the log from its buffer to the file that is cut below.
    node.shard.flush();
    Set<Long> recoveredIndexes = new HashSet<>();
    for (int tenths = 2; tenths <= 10; tenths += 2) {
      Path copy = Files.createDirectories(directory.resolve("copy-" + tenths, "database"));
      for (Path file : Disk.listDirectory(node.directory.resolve("database"))) {
        byte[] content = Files.readAllBytes(file);
        Files.write(
            copy.resolve(file.getFileName()),
            file.toString().endsWith(".log")
                ? Arrays.copyOf(content, content.length * tenths / 10)
                : content);
      }
      try (var recovered = new TestNode(copy.getParent())) {
        long index = recovered.shard.getAppliedPosition().index();
        recoveredIndexes.add(index);
        assertThat(recovered.getView().refs().getObjectId("refs/heads/topic"))
            .isEqualTo(tipsByIndex.get(index).name());
        recovered.verifyClone(tipsByIndex.get(index));
      }
    }
    assertThat(recoveredIndexes).hasSize(5);
  }

  @Test
  void destroyLeavesAnEmptyShard() throws IOException {
    ObjectId tip = commitLargeFile(1);
    node.push(history, "topic", tip);

    node.shard.destroy();

    assertThat(node.shard.getDurablePosition()).isEqualTo(LogPosition.NONE);
    assertThat(node.has(tip)).isFalse();
    assertThat(node.listFiles()).isEmpty();
  }

  @Test
  void refusesNewerFormat() {
    try (DatabaseBatch batch = node.shard.getResources().database().newBatch()) {
      batch
          .newWriter(Keyspace.NODE)
          .put("format-version".getBytes(UTF_8), Ints.toByteArray(FormatVersion.CURRENT + 1));
      batch.write();
    }
    node.close();

    assertThatThrownBy(() -> new TestNode(node.directory))
        .hasMessageContaining("format version " + (FormatVersion.CURRENT + 1));
  }
}
