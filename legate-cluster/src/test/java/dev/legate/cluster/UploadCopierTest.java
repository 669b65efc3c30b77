package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.legate.cluster.shard.UploadCopier;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.FileStore;
import dev.legate.storage.io.Spool;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a receives half of a pack, and then waits until b and c have a part of it. */
class UploadCopierTest {
  private static final long PROJECT_ID = 1;
  private static final int HALF_BYTES = 1 << 20;
  private static final List<String> OTHER_NODES = List.of("b", "c");

  private final byte[] content = new byte[2 * HALF_BYTES];
  private @TempDir Path directory;
  private TestSite site;
  private Spool spool;
  private UploadCopier copier;

  @BeforeEach
  void receiveFirstHalf() throws IOException {
    new Random(1).nextBytes(content);
    site = TestSite.create(directory, "a", "b", "c");
    site.write("a", PROJECT_ID, "key", "value");
    spool = getFiles("a").newSpool();
    copier = site.getNode("a").newUploadCopier(PROJECT_ID);
    spool.setGrowthListener(copier::onGrowth);
    spool.write(content, 0, HALF_BYTES);
    TestSite.waitUntil(() -> OTHER_NODES.stream().allMatch(node -> findCopy(node).isPresent()));
  }

  @AfterEach
  void stopSite() {
    endUpload();
    site.close();
  }

  @Test
  void otherNodesKeepTheEarlyCopyWithItsFinalHeader() throws IOException {
    Path link = Files.createLink(directory.resolve("link"), findCopy("b").orElseThrow().toPath());

    StoredFile file = completeUpload();

    assertStoredEverywhere(file);
    assertThat(link).hasBinaryContent(content);
  }

  @Test
  void nodeThatHasLostItsCopyDownloadsTheFile() throws IOException {
    site.stop("b");
    site.start("b");
    site.awaitReady("b");

    assertStoredEverywhere(completeUpload());
  }

  @Test
  void nodeWhoseCopyIsDamagedDownloadsTheFile() throws IOException {
    try (var copy = new RandomAccessFile(findCopy("b").orElseThrow(), "rw")) {
      copy.seek(1000);
      copy.write(~content[1000]);
    }

    assertStoredEverywhere(completeUpload());
  }

  @Test
  void otherNodesDiscardAnAbandonedUpload() {
    endUpload();

    TestSite.waitUntil(() -> OTHER_NODES.stream().allMatch(node -> findCopy(node).isEmpty()));
  }

  private StoredFile completeUpload() throws IOException {
    spool.write(content, HALF_BYTES, HALF_BYTES);
    // The object count grows when a thin pack gets its delta bases.
    content[11]++;
    spool.overwrite(0, Arrays.copyOf(content, 12));
    StoredFile file =
        StoredFile.newBuilder()
            .setKind(StoredFile.Kind.PACK)
            .setSha256(Hashing.sha256().hashBytes(content).toString())
            .setSize(content.length)
            .build();
    getFiles("a").publishSpool(file, spool);
    copier.onPublished(file);
    return file;
  }

  private void endUpload() {
    spool.close();
    copier.close();
  }

  private void assertStoredEverywhere(StoredFile file) throws IOException {
    for (String node : OTHER_NODES) {
      TestSite.waitUntil(() -> getFiles(node).has(file));
      try (InputStream stored = getFiles(node).open(file, 0)) {
        assertThat(stored.readAllBytes()).isEqualTo(content);
      }
    }
  }

  private FileStore getFiles(String node) {
    return site.getNode(node).getObjects(PROJECT_ID).files();
  }

  private Optional<File> findCopy(String node) {
    return Streams.stream(
            com.google.common.io.Files.fileTraverser()
                .breadthFirst(site.getDataDirectory(node).toFile()))
        .filter(file -> file.getName().endsWith(".tmp") && file.length() >= HALF_BYTES / 2)
        .findFirst();
  }
}
