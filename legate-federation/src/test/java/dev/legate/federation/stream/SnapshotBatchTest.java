package dev.legate.federation.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.federation.proto.SnapshotDelivery;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotBatchTest {
  @ParameterizedTest
  @CsvSource({"0, 200000, 0", "1, 200000, 16", "0, 100, 15"})
  void onlyTheFirstBatchIsLimitedByItsUncompressedSize(
      int firstIndex, int chunkBytes, int expectedLastIndex) {
    SnapshotBatch batch =
        SnapshotBatch.encode(
            createDelivery(firstIndex, chunkBytes),
            previous -> createDelivery(previous.getChunk().getIndex() + 1, chunkBytes));

    assertThat(batch.lastChunk().getIndex()).isEqualTo(expectedLastIndex);
  }

  private static SnapshotDelivery createDelivery(int index, int byteCount) {
    SnapshotDelivery.Builder delivery = SnapshotDelivery.newBuilder();
    delivery
        .getChunkBuilder()
        .setIndex(index)
        .addEntriesBuilder()
        .setValue(ByteString.copyFrom(new byte[byteCount]));
    return delivery.build();
  }
}
