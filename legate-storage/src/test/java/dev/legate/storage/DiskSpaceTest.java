package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.junit.jupiter.api.Test;

class DiskSpaceTest extends StoreFixture {
  private static final Path MAPPINGS = Path.of("/proc/self/maps");

  @Test
  void readsALargeDeltaBelowTheReserve() throws IOException {
    ObjectId tip = pushEdits("topic", 1);
    byte[] base = TestHistory.createRandomBytes(1, 9 << 20);
    byte[] content = Arrays.copyOf(base, 1001);
    var pack = new RawPack();
    pack.add(OBJ_BLOB, base);
    ObjectId id = pack.addBlobDelta(base, content);
    node.updateBranch("blobs", tip.name(), node.ingest(pack.toByteArray(), tip));
    node.close();
    node =
        new TestNode(
            node.directory, TestNode.createConfig(1L << 30, Long.MAX_VALUE, Integer.MAX_VALUE));

    try (ObjectReader reader = node.objects.newReader();
        InputStream input = reader.open(id).openStream()) {
      assertThat(input).hasBinaryContent(content);
    }
  }

  @Test
  void unmapsADeletedPack() throws IOException {
    ObjectId tip = pushEdits("topic", 1);
    var blobs = new RawPack();
    for (int index = 0; index < 9000; index++) {
      blobs.add(OBJ_BLOB, Ints.toByteArray(-index));
    }
    node.updateBranch("blobs", tip.name(), node.ingest(blobs.toByteArray(), tip));
    String sha256 = node.getManifest().getPacks(0).getSha256();
    node.repackFully();
    node.acknowledgeAll();
    // Moves the mapping to the old generation.
    System.gc();
    assertThat(Files.readString(MAPPINGS)).contains(sha256);

    node.deleteOrphans(Instant.MAX);

    await("unmapped")
        .atMost(Duration.ofSeconds(40))
        .until(() -> !Files.readString(MAPPINGS).contains(sha256));
  }
}
