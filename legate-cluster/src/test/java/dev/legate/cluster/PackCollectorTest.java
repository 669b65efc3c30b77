package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.Closures;
import dev.legate.storage.ProjectObjects;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackCollectorTest {
  private static final long PROJECT_ID = 1;
  private static final Duration GRACE_PERIOD = Duration.ofMillis(600);
  private static final byte[] CONTENT = new byte[1000];

  @Test
  void keepsObsoletePackWhileANodeOfItsShardIsDown(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.stop("a");
      site.setOrphanGracePeriod("a", GRACE_PERIOD);
      site.start("a");
      site.awaitReady("a");
      site.write("a", PROJECT_ID, "key", "value");
      site.stop("c");
      ProjectObjects objects = site.getNode("a").getObjects(PROJECT_ID);
      StoredFile pack =
          StoredFile.newBuilder()
              .setSha256(Hashing.sha256().hashBytes(CONTENT).toString())
              .setSize(CONTENT.length)
              .build();
      objects.files().receive(pack, 0, new ByteArrayInputStream(CONTENT));
      Path path =
          site.getSettings("a")
              .storeDirectory()
              .resolve(
                  "shards/%d/%d/%s.pack"
                      .formatted(
                          site.getNode("a").locate(PROJECT_ID).shardId(),
                          PROJECT_ID,
                          pack.getSha256()));

      Closures.discardPayload(objects, ObjectPayload.newBuilder().addFiles(pack).build());

      await()
          .atMost(TestSite.TIMEOUT)
          .during(GRACE_PERIOD.multipliedBy(4))
          .untilAsserted(() -> assertThat(path).exists());
      site.start("c");
      await().atMost(TestSite.TIMEOUT).untilAsserted(() -> assertThat(path).doesNotExist());
    }
  }
}
