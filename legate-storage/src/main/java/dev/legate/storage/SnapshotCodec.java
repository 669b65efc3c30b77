package dev.legate.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.ShardSnapshot.FrameVisitor;
import dev.legate.storage.db.DatabaseBatch;
import dev.legate.storage.db.DatabaseView;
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
import java.util.function.ToLongFunction;

/** The stream that carries a shard from one node to another. */
final class SnapshotCodec {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private SnapshotCodec() {}

  /** Writes each file from the position that {@code offsets} returns for it. */
  static void write(
      ShardSnapshot snapshot,
      ShardStore shard,
      ShardSnapshot.LossCheck lossCheck,
      ToLongFunction<SnapshotFrame.File> offsets,
      OutputStream target)
      throws IOException {
    var output = new BufferedOutputStream(target, BUFFER_BYTES);
    snapshot.visitFrames(
        lossCheck,
        frame -> {
          if (!frame.hasFile()) {
            frame.writeDelimitedTo(output);
          } else if (!frame.getFile().getLost()) {
            writeFile(shard, frame.getFile(), offsets.applyAsLong(frame.getFile()), output);
          }
        });
    output.flush();
  }

  static void visitFrames(ShardSnapshot snapshot, FrameVisitor visitor) throws IOException {
    visitor.visit(SnapshotFrame.newBuilder().setFormatVersion(snapshot.getFormatVersion()).build());
    visitEntries(
        snapshot.getView(),
        snapshot.getKeyspaces().state(),
        SnapshotFrame.newBuilder()::setStateEntry,
        visitor);
    visitEntries(
        snapshot.getView(),
        snapshot.getKeyspaces().objects(),
        SnapshotFrame.newBuilder()::setObjectEntry,
        visitor);
    for (long projectId : snapshot.listProjectIds()) {
      for (StoredFile file : snapshot.listRequiredFiles(projectId)) {
        SnapshotFrame.File.Builder header =
            SnapshotFrame.File.newBuilder()
                .setProjectId(projectId)
                .setKind(file.getKindValue())
                .setSha256(file.getSha256())
                .setSize(file.getSize());
        visitor.visit(SnapshotFrame.newBuilder().setFile(header).build());
      }
    }
    LogPosition position = snapshot.position();
    visitor.visit(
        SnapshotFrame.newBuilder()
            .setEnd(
                SnapshotFrame.End.newBuilder().setTerm(position.term()).setIndex(position.index()))
            .build());
  }

  /** Stores the entries in {@code target} and the files in the shard. Returns the position. */
  static LogPosition read(InputStream source, ShardStore shard, ShardKeyspaces target)
      throws IOException {
    var input = new BufferedInputStream(source, BUFFER_BYTES);
    shard.raiseFormatVersion("The snapshot", readFrame(input).getFormatVersion());
    try (DatabaseBatch batch = shard.getResources().database().newBatch()) {
      while (true) {
        SnapshotFrame frame = readFrame(input);
        switch (frame.getKindCase()) {
          case STATE_ENTRY -> putEntry(batch, target.state(), frame.getStateEntry());
          case OBJECT_ENTRY -> putEntry(batch, target.objects(), frame.getObjectEntry());
          case FILE -> shard.getFileReceiver().receiveFile(frame.getFile(), input);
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

  private static void visitEntries(
      DatabaseView view,
      Keyspace keyspace,
      Function<SnapshotFrame.Entry, SnapshotFrame.Builder> toFrame,
      FrameVisitor visitor)
      throws IOException {
    try {
      view.scanAll(
          keyspace,
          (key, value) -> {
            try {
              visitor.visit(
                  toFrame
                      .apply(
                          SnapshotFrame.Entry.newBuilder()
                              .setKey(ByteString.copyFrom(key))
                              .setValue(ByteString.copyFrom(value))
                              .build())
                      .build());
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

  private static void putEntry(DatabaseBatch batch, Keyspace keyspace, SnapshotFrame.Entry entry) {
    batch.newWriter(keyspace).put(entry.getKey().toByteArray(), entry.getValue().toByteArray());
    if (batch.getSizeBytes() >= MAX_BATCH_BYTES) {
      batch.write();
    }
  }

  private static void writeFile(
      ShardStore shard, SnapshotFrame.File header, long offset, OutputStream output)
      throws IOException {
    SnapshotFrame.newBuilder()
        .setFile(header.toBuilder().setOffset(offset))
        .build()
        .writeDelimitedTo(output);
    if (offset == header.getSize()) {
      return;
    }
    FileStore files = shard.objects(header.getProjectId()).files();
    StoredFile file = FileStore.toStoredFile(header);
    try (InputStream content =
        offset == 0 ? files.openReferenced(file) : files.open(file, offset)) {
      content.transferTo(output);
    }
  }
}
