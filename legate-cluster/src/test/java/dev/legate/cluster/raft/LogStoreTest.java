package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogStoreTest {
  private static final int SEGMENT_BYTES = 2000;

  @TempDir Path directory;

  @Test
  void equalsAListUnderAppendsTruncationsPurgesAndRestarts() throws IOException {
    Random random = new Random(1);
    List<RaftEntry> expected = new ArrayList<>();
    int purgedCount = 0;
    LogStore store = openStore(_ -> {});
    for (int term = 1; term <= 150; term++) {
      int firstIndex = Math.max(purgedCount, expected.size() - Math.max(0, random.nextInt(-9, 9)));
      expected.subList(firstIndex, expected.size()).clear();
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        expected.add(createEntry(term, expected.size(), 1 << random.nextInt(13)));
      }
      store.writeEntries(expected.subList(firstIndex, expected.size()));
      if (term % 10 == 0) {
        purgedCount = (int) store.purgeThrough(expected.size() - 10).orElse(purgedCount - 1) + 1;
      }
      if (random.nextInt(4) == 0) {
        store.close();
        List<RaftEntry> restored = new ArrayList<>();
        store = openStore(restored::add);
        assertThat(restored).isEqualTo(expected.subList(purgedCount, expected.size()));
      }

      int index = random.nextInt(purgedCount, expected.size());
      List<RaftEntry> read = store.readEntries(index, expected.size() - 1);
      assertThat(read).isNotEmpty().isEqualTo(expected.subList(index, index + read.size()));
    }
    store.close();
    assertThat(purgedCount).isPositive();
  }

  @Test
  void erasesItsLastSegmentAndContinuesAfterIt() throws IOException {
    RaftEntry last = createEntry(1, 3, 10);
    try (LogStore store = openStore(_ -> {})) {
      store.writeEntries(List.of(createEntry(1, 0, 10), createEntry(1, 1, 10)));
      assertThat(store.eraseThrough(0)).isEmpty();
      store.writeEntries(List.of(createEntry(1, 2, 10)));
      assertThat(store.eraseThrough(1)).hasValue(1);
      assertThat(store.eraseThrough(2)).hasValue(2);
      assertThat(directory).isEmptyDirectory();
      store.writeEntries(List.of(last));
    }

    List<RaftEntry> restored = new ArrayList<>();
    openStore(restored::add).close();
    assertThat(restored).containsExactly(last);
  }

  @Test
  void everyFlippedBitIsDetected() throws IOException {
    List<RaftEntry> entries = List.of(createEntry(1, 0, 10), createEntry(1, 1, 200));
    byte[] file =
        Bytes.concat(SegmentFormat.HEADER.toByteArray(), SegmentFormat.encodeEntries(entries));

    for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
      byte[] damaged = Arrays.copyOf(file, file.length + 100);
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      SegmentFormat.Contents contents = SegmentFormat.decodeFile(damaged, 0, Long.MAX_VALUE);

      assertThat(contents.damaged()).isTrue();
      assertThat(contents.entries()).isSubsetOf(entries.getFirst());
    }
  }

  private LogStore openStore(Consumer<RaftEntry> visitor) throws IOException {
    return new LogSegments(directory, () -> {}).openStore(LogPosition.NONE, SEGMENT_BYTES, visitor);
  }

  private static RaftEntry createEntry(long term, long index, int size) {
    RaftEntry.Builder entry = RaftEntry.newBuilder().setTerm(term).setIndex(index);
    entry.getPayloadBuilder().setContent(ByteString.copyFromUtf8("x".repeat(size)));
    return entry.build();
  }
}
