package dev.legate.federation.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.proto.SnapshotDelivery;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Consecutive chunks of a project's snapshot, compressed into one request. This saves round trips.
 *
 * @param files those that the receiver needs first
 */
record SnapshotBatch(BytesValue request, List<StoredFile> files, ProjectSnapshotChunk lastChunk) {
  /** Crosses a slow link well within the timeout of a request. */
  private static final int TARGET_REQUEST_BYTES = 256 << 10;

  /** Bounds the commits for which the reply waits. */
  private static final int MAX_CHUNK_COUNT = 16;

  /** A snapshot starts again until its first batch is answered, so that one has few commits. */
  private static final int MAX_FIRST_BATCH_BYTES = 128 << 10;

  static SnapshotBatch encode(SnapshotDelivery first, UnaryOperator<SnapshotDelivery> readNext) {
    ByteString.Output request = ByteString.newOutput();
    List<StoredFile> files = new ArrayList<>();
    SnapshotDelivery delivery = first;
    long uncompressedBytes = 0;
    try (OutputStream output = new DeflaterOutputStream(request)) {
      for (int count = 1; ; count++) {
        delivery.writeDelimitedTo(output);
        files.addAll(delivery.getObjects().getFilesList());
        uncompressedBytes += delivery.getSerializedSize();
        if (delivery.getChunk().getLast()
            || (first.getChunk().getIndex() == 0 && uncompressedBytes >= MAX_FIRST_BATCH_BYTES)
            || hasEmptyRange(delivery.getChunk())
            || count == MAX_CHUNK_COUNT
            || request.size() >= TARGET_REQUEST_BYTES) {
          break;
        }
        delivery = readNext.apply(delivery);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new SnapshotBatch(BytesValue.of(request.toByteString()), files, delivery.getChunk());
  }

  /** Such a chunk ends its batch, because the next blob pack depends on its installation. */
  static boolean hasEmptyRange(ProjectSnapshotChunk chunk) {
    return chunk.hasRange() && chunk.getRange().getStartKey().equals(chunk.getRange().getEndKey());
  }

  static void decode(BytesValue request, Consumer<SnapshotDelivery> consumer) {
    try (InputStream input = new InflaterInputStream(request.getValue().newInput())) {
      for (SnapshotDelivery delivery = SnapshotDelivery.parseDelimitedFrom(input);
          delivery != null;
          delivery = SnapshotDelivery.parseDelimitedFrom(input)) {
        consumer.accept(delivery);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
