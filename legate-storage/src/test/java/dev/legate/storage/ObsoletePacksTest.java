package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class ObsoletePacksTest extends StoreFixture {
  @Test
  void keepsRepackedPushUntilThePeerAcknowledgesIt() throws IOException {

    ObjectId tip = commitLargeFile(1);
    Path path = node.objects.files().getPath(node.push(history, "main", tip).getFiles(0));
    node.repackFully();

    node.shard.obsoletePacks().deleteUnusedSince(Instant.MAX);
    assertThat(path).exists();

    node.acknowledgeAll();
    node.shard.obsoletePacks().deleteUnusedSince(Instant.MAX);

    assertThat(path).doesNotExist();
    assertThat(node.shard.obsoletePacks().isEmpty()).isTrue();
    node.verifyClone(tip);
  }

  @Test
  void keepsPackThatIsReadOrNamedAgain() throws IOException {
    ObjectId tip = commitLargeFile(1);
    ObjectPayload payload = node.push(history, "main", tip);
    StoredFile pack = payload.getFiles(0);
    Path path = node.objects.files().getPath(pack);
    node.repackFully();
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));

    node.objects.files().open(pack, 0).close();
    node.shard.obsoletePacks().deleteUnusedSince(Instant.ofEpochSecond(1));
    assertThat(path).exists();

    node.updateBranch("second", tip.name(), payload);
    node.shard.obsoletePacks().deleteUnusedSince(Instant.MAX);
    assertThat(path).exists();
  }

  @Test
  void deletesThePacksThatASnapshotReplaced() throws IOException {
    ObjectId tip = commitLargeFile(1);
    node.push(history, "main", tip);
    node.repackFully();
    node.acknowledgeAll();
    try (var follower = new TestNode(directory.resolve("follower"))) {
      follower.push(history, "main", tip);

      follower.shard.importSnapshot(new ByteArrayInputStream(SnapshotTest.export(node)));
      follower.shard.obsoletePacks().deleteUnusedSince(Instant.MAX);

      assertThat(follower.listFiles()).hasSize(1);
      follower.verifyClone(tip);
    }
  }

  @Test
  void closureOmitsWhatTheReceiverHasAndIsDeletedAfterItsDelivery() throws IOException {
    try (var peer = new TestNode(directory.resolve("peer"))) {
      ObjectId shared = commitLargeFile(1);
      peer.push(history, "main", shared);
      node.push(history, "main", shared);
      ObjectId tip = pushEdits("main", 3);

      ObjectPayload closure =
          Closures.buildPayload(
              node.objects, List.of(tip), List.of(shared, ObjectId.fromString("1".repeat(40))));
      StoredFile pack = closure.getFiles(0);
      try (InputStream content = node.objects.files().open(pack, 0)) {
        peer.objects.files().receive(pack, 0, content);
      }
      peer.updateBranch("main", tip.name(), closure);
      node.acknowledgeAll();
      Closures.discardPayload(node.objects, closure);
      node.shard.obsoletePacks().deleteUnusedSince(Instant.MAX);

      peer.verifyClone(tip);
      assertThat(pack.getSize()).isLessThan(LARGE_BYTES);
      assertThat(closure.getRequiredIdsList()).hasSize(1);
      assertThat(node.objects.files().getPath(pack)).doesNotExist();
    }
  }
}
