package dev.legate.cluster.backup;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.BackupChunk;
import dev.legate.cluster.proto.BackupManifest.Blob;
import dev.legate.storage.ShardSnapshot;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Splits a shard's snapshot into chunks of whole frames, and joins them again. The keys choose the
 * boundaries, so a changed row leaves all other chunks as they were in the previous backup.
 */
public final class StateChunks {
  private static final int AVERAGE_CHUNK_BYTES = 64 << 10;

  private StateChunks() {}

  /** Writes a {@link BackupChunk} for each chunk, with content unless the client has that. */
  public static void split(
      ShardSnapshot snapshot,
      ShardSnapshot.LossCheck lossCheck,
      KnownChunks known,
      OutputStream output)
      throws IOException {
    snapshot.visitFrames(lossCheck, createSplitter(known, chunk -> chunk.writeDelimitedTo(output)));
  }

  static ShardSnapshot.FrameVisitor createSplitter(
      KnownChunks known, Parallel.IoConsumer<BackupChunk> chunkConsumer) {
    ByteString.Output buffer = ByteString.newOutput(AVERAGE_CHUNK_BYTES);
    return frame -> {
      frame.writeDelimitedTo(buffer);
      if (frame.hasEnd() || isBoundary(frame)) {
        chunkConsumer.accept(createChunk(buffer.toByteString(), known));
        buffer.reset();
      }
    };
  }

  /** Returns the snapshot with the content of its files. */
  static ByteSource join(BlobStore blobs, List<Blob> chunks) {
    return ByteSource.concat(Lists.transform(chunks, chunk -> insertFiles(blobs, chunk)));
  }

  static List<Blob> listFiles(
      BlobStore blobs, Blob chunk, Consumer<SnapshotFrame.File> omissionListener)
      throws IOException {
    return readFrames(blobs, chunk, omissionListener).stream()
        .filter(SnapshotFrame::hasFile)
        .map(frame -> BlobStore.toBlob(frame.getFile()))
        .toList();
  }

  private static BackupChunk createChunk(ByteString content, KnownChunks known) {
    Blob blob =
        Blob.newBuilder()
            .setSha256(Hashing.sha256().hashBytes(content.toByteArray()).toString())
            .setSize(content.size())
            .build();
    BackupChunk.Builder chunk = BackupChunk.newBuilder().setBlob(blob);
    return known.contains(blob) ? chunk.build() : chunk.setContent(content).build();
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
        for (SnapshotFrame frame : readFrames(blobs, chunk, _ -> {})) {
          frame.writeDelimitedTo(buffer);
          if (frame.hasFile()) {
            parts.add(ByteSource.wrap(buffer.toByteArray()));
            parts.add(blobs.get(BlobStore.toBlob(frame.getFile())));
            buffer.reset();
          }
        }
        parts.add(ByteSource.wrap(buffer.toByteArray()));
        return ByteSource.concat(parts).openStream();
      }
    };
  }

  /** Omits the lost files, except those that an earlier backup has saved. */
  static List<SnapshotFrame> readFrames(
      BlobStore blobs, Blob chunk, Consumer<SnapshotFrame.File> omissionListener)
      throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(blobs.get(chunk).read());
    List<SnapshotFrame> frames = new ArrayList<>();
    while (input.available() > 0) {
      SnapshotFrame frame = SnapshotFrame.parseDelimitedFrom(input);
      if (!frame.getFile().getLost() || blobs.contains(BlobStore.toBlob(frame.getFile()))) {
        frames.add(frame);
      } else {
        omissionListener.accept(frame.getFile());
      }
    }
    return frames;
  }
}
