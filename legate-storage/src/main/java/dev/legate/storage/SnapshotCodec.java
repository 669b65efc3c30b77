package dev.legate.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.db.Database;
import dev.legate.storage.db.Keyspace;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Function;

/** The stream that carries a shard from one node to another. */
final class SnapshotCodec {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private SnapshotCodec() {}

  static void write(ShardSnapshot snapshot, ShardStore shard, OutputStream target)
      throws IOException {
    var output = new BufferedOutputStream(target, BUFFER_BYTES);
    SnapshotFrame.newBuilder()
        .setFormatVersion(NodeStore.FORMAT_VERSION)
        .build()
        .writeDelimitedTo(output);
    writeEntries(
        snapshot.getView(),
        snapshot.getKeyspaces().state(),
        SnapshotFrame.newBuilder()::setStateEntry,
        output);
    writeEntries(
        snapshot.getView(),
        snapshot.getKeyspaces().objects(),
        SnapshotFrame.newBuilder()::setObjectEntry,
        output);
    for (long projectId : snapshot.listProjectIds()) {
      for (StoredFile file : snapshot.listReferencedFiles(projectId)) {
        SnapshotFrame.newBuilder()
            .setFile(
                SnapshotFrame.File.newBuilder()
                    .setProjectId(projectId)
                    .setKind(file.getKindValue())
                    .setSha256(file.getSha256())
                    .setSize(file.getSize()))
            .build()
            .writeDelimitedTo(output);
        try (InputStream content = shard.objects(projectId).files().openReferenced(file)) {
          content.transferTo(output);
        }
      }
    }
    LogPosition position = snapshot.position();
    SnapshotFrame.newBuilder()
        .setEnd(SnapshotFrame.End.newBuilder().setTerm(position.term()).setIndex(position.index()))
        .build()
        .writeDelimitedTo(output);
    output.flush();
  }

  /** Stores the entries in {@code target} and the files in the shard. Returns the position. */
  static LogPosition read(InputStream source, ShardStore shard, ShardKeyspaces target)
      throws IOException {
    var input = new BufferedInputStream(source, BUFFER_BYTES);
    int formatVersion = readFrame(input).getFormatVersion();
    if (formatVersion != NodeStore.FORMAT_VERSION) {
      throw new IOException("Unsupported snapshot: formatVersion=" + formatVersion);
    }
    try (Database.Batch batch = shard.getResources().database().newBatch()) {
      while (true) {
        SnapshotFrame frame = readFrame(input);
        switch (frame.getKindCase()) {
          case STATE_ENTRY -> putEntry(batch, target.state(), frame.getStateEntry());
          case OBJECT_ENTRY -> putEntry(batch, target.objects(), frame.getObjectEntry());
          case FILE -> readFile(input, shard, frame.getFile());
          case END -> {
            batch.write();
            return new LogPosition(frame.getEnd().getTerm(), frame.getEnd().getIndex());
          }
          case FORMAT_VERSION, KIND_NOT_SET ->
              throw new CorruptDataException("unexpected snapshot frame: %s", frame.getKindCase());
        }
      }
    }
  }

  private static void writeEntries(
      Database.View view,
      Keyspace keyspace,
      Function<SnapshotFrame.Entry, SnapshotFrame.Builder> toFrame,
      OutputStream output)
      throws IOException {
    try {
      view.scanAll(
          keyspace,
          (key, value) -> {
            try {
              toFrame
                  .apply(
                      SnapshotFrame.Entry.newBuilder()
                          .setKey(ByteString.copyFrom(key))
                          .setValue(ByteString.copyFrom(value))
                          .build())
                  .build()
                  .writeDelimitedTo(output);
              return true;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private static SnapshotFrame readFrame(InputStream input) throws IOException {
    SnapshotFrame frame = SnapshotFrame.parseDelimitedFrom(input);
    if (frame == null) {
      throw new EOFException("The snapshot ends before its last frame");
    }
    return frame;
  }

  private static void putEntry(Database.Batch batch, Keyspace keyspace, SnapshotFrame.Entry entry) {
    batch.newWriter(keyspace).put(entry.getKey().toByteArray(), entry.getValue().toByteArray());
    if (batch.getSizeBytes() >= MAX_BATCH_BYTES) {
      batch.write();
    }
  }

  private static void readFile(InputStream input, ShardStore shard, SnapshotFrame.File header)
      throws IOException {
    StoredFile file =
        StoredFile.newBuilder()
            .setKindValue(header.getKind())
            .setSha256(header.getSha256())
            .setSize(header.getSize())
            .build();
    // A local copy is overwritten, because the snapshot may be replacing a damaged disk.
    if (!shard
        .objects(header.getProjectId())
        .files()
        .receive(file, 0, ByteStreams.limit(input, file.getSize()))) {
      throw new EOFException("The snapshot ends inside file " + file.getSha256());
    }
  }
}
