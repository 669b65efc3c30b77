package dev.legate.cluster.backup;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import dev.legate.cluster.proto.BackupManifest.Blob;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Splits a shard's snapshot into chunks of whole frames, and joins them again. The keys choose the
 * boundaries, so a changed row leaves all other chunks as they were in the previous backup.
 */
final class StateChunks {
  private static final int AVERAGE_CHUNK_BYTES = 128 << 10;

  interface ChunkSink {
    void accept(Blob chunk, byte[] content) throws IOException;
  }

  private StateChunks() {}

  /** Splits {@code state}, a snapshot without the content of its files, and returns the chunks. */
  static List<Blob> split(
      InputStream state, ChunkSink sink, Consumer<SnapshotFrame.File> fileListener)
      throws IOException {
    List<Blob> chunks = new ArrayList<>();
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    SnapshotFrame frame;
    do {
      frame = SnapshotFrame.parseDelimitedFrom(state);
      if (frame == null) {
        throw new EOFException("The snapshot ends before its last frame");
      }
      frame.writeDelimitedTo(buffer);
      if (frame.hasFile()) {
        fileListener.accept(frame.getFile());
      }
      if (frame.hasEnd() || isBoundary(frame)) {
        byte[] content = buffer.toByteArray();
        chunks.add(
            Blob.newBuilder()
                .setSha256(Hashing.sha256().hashBytes(content).toString())
                .setSize(content.length)
                .build());
        sink.accept(chunks.getLast(), content);
        buffer.reset();
      }
    } while (!frame.hasEnd());
    return chunks;
  }

  /** Returns the snapshot with the content of its files. */
  static ByteSource join(BlobStore blobs, List<Blob> chunks) {
    return ByteSource.concat(Lists.transform(chunks, chunk -> insertFiles(blobs, chunk)));
  }

  static List<Blob> listFiles(BlobStore blobs, Blob chunk) throws IOException {
    return readFrames(blobs, chunk).stream()
        .filter(SnapshotFrame::hasFile)
        .map(frame -> BlobStore.toBlob(frame.getFile()))
        .toList();
  }

  private static boolean isBoundary(SnapshotFrame frame) {
    byte[] key =
        switch (frame.getKindCase()) {
          case STATE_ENTRY -> frame.getStateEntry().getKey().toByteArray();
          case OBJECT_ENTRY -> frame.getObjectEntry().getKey().toByteArray();
          default -> frame.toByteArray();
        };
    int hash = Hashing.murmur3_32_fixed().hashBytes(key).asInt();
    return Math.floorMod(hash, AVERAGE_CHUNK_BYTES) < frame.getSerializedSize();
  }

  private static ByteSource insertFiles(BlobStore blobs, Blob chunk) {
    return new ByteSource() {
      @Override
      public InputStream openStream() throws IOException {
        List<ByteSource> parts = new ArrayList<>();
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        for (SnapshotFrame frame : readFrames(blobs, chunk)) {
          if (frame.hasFile()) {
            frame.toBuilder()
                .setFile(frame.getFile().toBuilder().clearOffset())
                .build()
                .writeDelimitedTo(buffer);
            parts.add(ByteSource.wrap(buffer.toByteArray()));
            parts.add(blobs.get(BlobStore.toBlob(frame.getFile())));
            buffer.reset();
          } else {
            frame.writeDelimitedTo(buffer);
          }
        }
        parts.add(ByteSource.wrap(buffer.toByteArray()));
        return ByteSource.concat(parts).openStream();
      }
    };
  }

  private static List<SnapshotFrame> readFrames(BlobStore blobs, Blob chunk) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(blobs.get(chunk).read());
    List<SnapshotFrame> frames = new ArrayList<>();
    while (input.available() > 0) {
      frames.add(SnapshotFrame.parseDelimitedFrom(input));
    }
    return frames;
  }
}
