package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.StreamHead;
import dev.legate.storage.io.CorruptDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class FileStoreTest extends StoreFixture {
  private static final byte[] CONTENT = TestHistory.createRandomBytes(1, 100_000);
  private static final StoredFile FILE =
      FileStore.describeLfsObject(Hashing.sha256().hashBytes(CONTENT).toString(), CONTENT.length);

  @Test
  void resumesInterruptedTransfer() throws IOException {
    FileStore files = node.objects.files();

    assertThat(files.receive(FILE, 0, new ByteArrayInputStream(CONTENT, 0, 30_000))).isFalse();
    assertThat(files.has(FILE)).isFalse();
    assertThat(files.getReceivedSize(FILE)).isEqualTo(30_000);
    assertThat(files.receive(FILE, 20_000, new ByteArrayInputStream(CONTENT, 20_000, 80_000)))
        .isTrue();

    assertThat(node.listFiles())
        .singleElement()
        .satisfies(path -> assertThat(path).hasBinaryContent(CONTENT));
  }

  @Test
  void uploadWithAWrongSizeDoesNotAffectTheRealFile() throws IOException {
    FileStore files = node.objects.files();
    StoredFile oversized = FILE.toBuilder().setSize(3L * CONTENT.length).build();
    files.receive(oversized, 0, new ByteArrayInputStream(new byte[2 * CONTENT.length]));

    assertThat(files.receive(FILE, files.getReceivedSize(FILE), new ByteArrayInputStream(CONTENT)))
        .isTrue();
  }

  @Test
  void discardsContentWithAnotherHash() throws IOException {
    assertThatThrownBy(() ->
            node.objects
                .files()
                .receive(FILE, 0, new ByteArrayInputStream(new byte[CONTENT.length])))
        .isInstanceOf(CorruptDataException.class);
    assertThat(node.listFiles()).isEmpty();
  }

  @Test
  void deletesOrphanOnlyAfterItsLastUse() throws IOException {
    FileStore files = node.objects.files();
    files.receive(FILE, 0, new ByteArrayInputStream(CONTENT));
    Instant cutoff = Instant.now().minusSeconds(60);

    Files.setLastModifiedTime(files.getPath(FILE), FileTime.fromMillis(0));
    assertThat(files.has(FILE)).isTrue();
    node.deleteOrphans(cutoff);
    assertThat(node.listFiles()).hasSize(1);

    Files.setLastModifiedTime(files.getPath(FILE), FileTime.fromMillis(0));
    node.deleteOrphans(cutoff);
    assertThat(node.listFiles()).isEmpty();
  }

  @Test
  void keepsThePackOfAPushUntilItsQuarantineIsClosed() throws IOException {
    ObjectId tip = commitLargeFile(1);
    var pack = new ByteArrayInputStream(history.createPack(tip, Set.of()));
    try (Quarantine quarantine = node.objects.ingest(pack, List.of(tip))) {
      StoredFile file = quarantine.payload().getFiles(0);

      node.deleteOrphans(Instant.MAX);

      assertThat(node.objects.files().getPath(file)).exists();
    }
    node.deleteOrphans(Instant.MAX);
    assertThat(node.listFiles()).isEmpty();
  }

  @Test
  void defersDeletionWhileACopyNeedsTheIndexAndSparesAFileThatIsUsedMeanwhile() throws IOException {
    FileStore files = node.objects.files();
    files.receive(FILE, 0, new ByteArrayInputStream(CONTENT));
    Files.setLastModifiedTime(files.getPath(FILE), FileTime.fromMillis(0));
    Path unused = Files.createFile(files.getPath(FILE).resolveSibling("unused.pack"));
    AtomicLong retainedIndex = new AtomicLong(node.shard.getAppliedPosition().index());
    node.shard.retainFilesFrom(retainedIndex::get);

    node.deleteOrphans(Instant.MAX);
    assertThat(unused).exists();
    assertThat(files.has(FILE)).isTrue();

    retainedIndex.incrementAndGet();
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.notExists(unused));
    try (var _ = node.shard.suspendFileDeletion()) {
      assertThat(files.has(FILE)).isTrue();
    }
  }

  @Test
  void keepsOrphansUntilTheLogIsReplayed() throws IOException {
    node.objects.files().receive(FILE, 0, new ByteArrayInputStream(CONTENT));
    node.close();
    node = new TestNode(node.directory);

    FileCleanup.deleteOrphans(node.objects, Instant.MAX);

    assertThat(node.objects.files().has(FILE)).isTrue();
  }

  @Test
  void scrubKeepsAFileThatAnUnappliedEntryMayName() throws IOException {
    FileStore files = node.objects.files();
    files.receive(FILE, 0, new ByteArrayInputStream(CONTENT));
    Files.setLastModifiedTime(files.getPath(FILE), FileTime.fromMillis(0));

    node.store.getMaintenance().scrub();
    for (boolean hasAppliedLog : List.of(false, false, false, true, true, false, true, true)) {
      node.shard.getOrphanFiles().runRound(() -> hasAppliedLog);
    }

    assertThat(files.getPath(FILE)).exists();
    node.execute(
        Command.newBuilder()
            .setAddLfsObjects(true)
            .setObjects(ObjectPayload.newBuilder().addFiles(FILE)));
    node.shard.getOrphanFiles().runRound(() -> true);
    assertThat(files.getPath(FILE)).exists();
  }

  @Test
  void keepsFilesDuringAProjectSnapshot() throws IOException {
    node.objects.files().receive(FILE, 0, new ByteArrayInputStream(CONTENT));
    ProjectSnapshotChunk.Builder chunk =
        ProjectSnapshotChunk.newBuilder().setApplied(node.getView().log().getApplied());
    chunk.getAppliedBuilder().putHeads("austin", StreamHead.newBuilder().setSequence(1).build());
    node.execute(Command.newBuilder().setInstallSnapshot(chunk));

    node.deleteOrphans(Instant.MAX);

    assertThat(node.objects.files().getPath(FILE)).exists();
  }

  @Test
  void keepsRepackedFileUntilItsRecordIsDeliveredAndLfsFileForever() throws IOException {
    FileStore files = node.objects.files();
    files.receive(FILE, 0, new ByteArrayInputStream(CONTENT));
    node.execute(
        Command.newBuilder()
            .setAddLfsObjects(true)
            .setObjects(ObjectPayload.newBuilder().addFiles(FILE)));
    ObjectId tip = commitLargeFile(1);
    StoredFile pushed = node.push(history, "topic", tip).getFiles(0);
    node.repackFully();

    node.deleteOrphans(Instant.MAX);
    assertThat(files.has(pushed)).isTrue();

    node.acknowledgeAll();
    node.deleteOrphans(Instant.MAX);
    assertThat(files.has(pushed)).isFalse();
    assertThat(files.has(FILE)).isTrue();
    node.verifyClone(tip);
  }
}
