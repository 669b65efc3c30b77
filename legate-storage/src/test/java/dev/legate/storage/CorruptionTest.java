package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorruptionTest extends StoreFixture {
  @Test
  void noAlteredByteIsEverServed() throws IOException {
    ObjectId parent = history.commit("file", new byte[200]);
    ObjectId tip = history.commit("file", new byte[210]);
    node.push(history, "topic", tip);
    node.repackFully();
    Path path = node.listFiles().getFirst();
    Map<ObjectId, byte[]> expectedPacks = Map.of(tip, node.fetch(tip), parent, node.fetch(parent));
    int failureCount = 0;
    for (long position = 0; position < Files.size(path); position++) {
      flipByte(path, position);
      node.objects.getSource().caches().invalidatePack(path);
      for (ObjectId id : expectedPacks.keySet()) {
        try {
          assertThat(node.fetch(id)).isEqualTo(expectedPacks.get(id));
        } catch (IOException e) {
          assertThat(e).hasMessageContaining("damaged");
          failureCount++;
        }
      }
      flipByte(path, position);
    }
    assertThat(failureCount).isGreaterThan((int) Files.size(path));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void scrubRepairsFromAnotherNode(boolean repacked, boolean deleted) throws IOException {
    try (var peer = new TestNode(directory.resolve("peer"))) {
      ObjectId tip = commitLargeFile(1);
      node.push(history, "topic", tip);
      peer.push(history, "topic", tip);
      if (repacked) {
        node.repackFully();
      }
      node.store.setRepairSource(new PeerSource(peer.objects));
      Path path = node.objects.getSource().getPackPath(node.getManifest().getPacks(0).getSha256());
      if (deleted) {
        Files.delete(path);
      } else {
        flipByte(path, LARGE_BYTES / 2);
      }

      node.store.getMaintenance().scrub();

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              node.store.getMaintenance().getScrubber().findDamagedFiles(node.objects).isEmpty());
      node.verifyClone(tip);
    }
  }

  @Test
  void damagedDeltaBaseIsAnIoErrorAndNotAnInvalidPack() throws IOException {
    byte[] base = TestHistory.createRandomBytes(1, LARGE_BYTES);
    byte[] marker = "marker: bbb".getBytes(UTF_8);
    System.arraycopy(marker, 0, base, LARGE_BYTES / 2, marker.length);
    ObjectId tip = history.commit("file", base);
    node.push(history, "topic", tip);
    Path path = node.listFiles().getFirst();
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(Bytes.indexOf(Files.readAllBytes(path), marker));
      // Preserves the Adler-32 checksum, so that the entry still inflates.
      file.write("marker: ada".getBytes(UTF_8));
    }
    var pack = new RawPack();
    pack.addBlobDelta(base, Arrays.copyOf(base, LARGE_BYTES + 1));

    assertThatThrownBy(() -> node.ingest(pack.toByteArray(), tip))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("damaged");
  }

  @Test
  void scrubRepacksDespiteALostLfsObject() throws IOException {
    ObjectId kept = pushEdits("topic", 1);
    ObjectId purged = pushEdits("leak", 1);
    node.deleteBranch("leak");
    byte[] content = new byte[10];
    StoredFile file =
        FileStore.describeLfsObject(Hashing.sha256().hashBytes(content).toString(), content.length);
    node.objects.files().receive(file, 0, new ByteArrayInputStream(content));
    node.execute(
        Command.newBuilder()
            .setAddLfsObjects(true)
            .setObjects(ObjectPayload.newBuilder().addFiles(file)));
    node.trimLog();
    Files.delete(node.objects.files().getPath(file));
    node.prune(node.objects.planPurge(Set.of(purged)).orElseThrow());

    node.store.getMaintenance().scrub();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !node.objects.storesAnyObject(Set.of(purged)));
    node.verifyClone(kept);
    assertThat(node.objects.files().isMissing(file)).isTrue();
  }

  private static void flipByte(Path path, long position) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int value = file.read();
      file.seek(position);
      file.write(value ^ 0x91);
    }
  }
}
