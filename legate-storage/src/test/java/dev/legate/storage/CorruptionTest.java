package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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

  private static void flipByte(Path path, long position) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int value = file.read();
      file.seek(position);
      file.write(value ^ 0x91);
    }
  }
}
