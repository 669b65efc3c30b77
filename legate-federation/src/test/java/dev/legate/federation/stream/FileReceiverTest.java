package dev.legate.federation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.FileStore;
import dev.legate.storage.NodeStore;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileReceiverTest {
  private static final int CHUNK_BYTES = 1000;

  private final Random random = new Random(1);
  private final byte[] content = new byte[40 * CHUNK_BYTES];
  @AutoClose private final Scheduler scheduler = Scheduler.withSystemClock();
  @AutoClose private NodeStore store;
  private FileStore files;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    var meters = new SimpleMeterRegistry();
    store =
        NodeStore.open(
            directory,
            StorageConfig.defaults(),
            new Admission(AdmissionConfig.defaults(), meters),
            scheduler,
            meters);
    files = store.openShard(1).objects(1).files();
  }

  @Test
  void assemblesReorderedRepeatedAndOverlappingChunks() throws IOException {
    FileReceiver receiver =
        new FileReceiver(_ -> files, scheduler, store.getBackgroundWork(), Duration.ofMinutes(3));
    for (int round = 0; round < 20; round++) {
      StoredFile file = generateFile();
      List<FileChunk> chunks = new ArrayList<>();
      for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
        chunks.add(createChunk(file, offset));
        chunks.add(createChunk(file, random.nextInt(content.length - CHUNK_BYTES)));
      }
      Collections.shuffle(chunks, random);
      List<Long> writtenOffsets = Collections.synchronizedList(new ArrayList<>());

      var results =
          chunks.stream()
              .map(chunk ->
                  scheduler.supplyAsync(() ->
                      receiver.receiveChunk(1, chunk, () -> writtenOffsets.add(chunk.getOffset()))))
              .toList();
      assertThat(results).map(Blocking::await).anyMatch(FileProgress::getComplete);

      try (InputStream stored = files.open(file, 0)) {
        assertThat(stored).hasBinaryContent(content);
      }
      assertThat(writtenOffsets).hasSameSizeAs(chunks).startsWith(0L);
    }
  }

  @Test
  void refusesChunkWhosePredecessorDoesNotArrive() throws IOException {
    FileReceiver receiver =
        new FileReceiver(_ -> files, scheduler, store.getBackgroundWork(), Duration.ofMillis(50));
    StoredFile file = generateFile();

    assertThatThrownBy(() -> receiver.receiveChunk(1, createChunk(file, CHUNK_BYTES), () -> {}))
        .hasMessageContaining("before offset 1000");
    assertThat(files.getReceivedSize(file)).isZero();
  }

  private StoredFile generateFile() {
    random.nextBytes(content);
    return FileStore.describeLfsObject(
        Hashing.sha256().hashBytes(content).toString(), content.length);
  }

  private FileChunk createChunk(StoredFile file, int offset) {
    return FileChunk.newBuilder()
        .setFile(file)
        .setOffset(offset)
        .setData(ByteString.copyFrom(content, offset, CHUNK_BYTES))
        .build();
  }
}
