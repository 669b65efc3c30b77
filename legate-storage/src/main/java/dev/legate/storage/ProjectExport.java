package dev.legate.storage;

import com.google.protobuf.ByteString;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.KeyValueWriter;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.PackFiles;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads a project that keeps taking writes, in rounds: first all of it, and then what has changed
 * since the previous round. One thread opens, reads and closes it.
 */
public final class ProjectExport implements Closeable {
  /** Bounds the heap for a project that changes faster than it is copied. */
  private static final long MAX_TRACKED_BYTES = 16 << 20;

  private static final int SET_ENTRY_BYTES = 96;

  /** Receives one round. */
  public interface Sink {
    /** Called before the rows that refer to the files. */
    void copyFiles(List<StoredFile> files) throws IOException;

    /** Called after those rows, because a snapshot that was taken before them omits the files. */
    void requireFiles(List<StoredFile> files);

    KeyValueWriter stateRows();

    KeyValueWriter objectRows();
  }

  private static final class Changes {
    final Set<ByteString> stateKeys = new HashSet<>();
    final Set<ByteString> objectKeys = new HashSet<>();
    final List<StoredFile> files = new ArrayList<>();
    long trackedBytes;
  }

  private final ShardStore shard;
  private final long projectId;
  private final byte[] startKey;
  private final byte[] endKey;
  private final long replacementCount;
  private final Closeable fileRetention;
  private final ShardSnapshot.LossCheck lossCheck;
  private final Set<StoredFile> copiedFiles = new HashSet<>();

  /** The LFS objects that no node had. Each round looks for them, because of new uploads. */
  private final Set<StoredFile> lostFiles = new HashSet<>();

  /** Guarded by the shard's write lock. */
  private Changes changes = new Changes();

  private boolean firstRound = true;

  ProjectExport(ShardStore shard, long projectId, ShardSnapshot.LossCheck lossCheck) {
    this.lossCheck = lossCheck;
    this.shard = shard;
    this.projectId = projectId;
    startKey = Table.encodeBound(projectId, 0);
    endKey = Table.encodeBound(projectId + 1, 0);
    replacementCount = shard.getReplacementCount();
    fileRetention = shard.suspendFileDeletion();
  }

  /**
   * Writes the next round.
   *
   * @param last whether to add the manifest, with which the receiver starts to repack the project
   */
  public void writeRound(Sink sink, boolean last) throws IOException {
    Changes round;
    ShardSnapshot snapshot;
    try (var _ = shard.lockWrites()) {
      round = changes;
      if (shard.getReplacementCount() != replacementCount
          || round.trackedBytes > MAX_TRACKED_BYTES) {
        throw new IOException(
            "Project %d changed too much while it was copied".formatted(projectId));
      }
      changes = new Changes();
      snapshot = shard.openSnapshot();
    }
    try (snapshot) {
      ObjectTables objects = snapshot.getObjectTables(projectId);
      if (firstRound) {
        round.files.addAll(snapshot.listRequiredFiles(projectId));
      }
      List<StoredFile> packs =
          objects.getManifest().getPacksList().stream().map(PackFiles::toStoredFile).toList();
      round.files.addAll(packs);
      round.files.addAll(lostFiles);
      List<StoredFile> newFiles = selectNewFiles(round.files);
      sink.copyFiles(newFiles);
      byte[] manifestKey = objects.encodeManifestKey();
      if (firstRound) {
        copyRange(snapshot.reader(), startKey, sink.stateRows());
        // The manifest has the project's first key.
        copyRange(
            objects.reader(),
            Arrays.copyOf(manifestKey, manifestKey.length + 1),
            sink.objectRows());
      } else {
        round.objectKeys.remove(ByteString.copyFrom(manifestKey));
        copyKeys(snapshot.reader(), round.stateKeys, sink.stateRows());
        copyKeys(objects.reader(), round.objectKeys, sink.objectRows());
      }
      sink.requireFiles(newFiles);
      if (last) {
        sink.objectRows().put(manifestKey, objects.getManifest().toByteArray());
        sink.requireFiles(packs);
      }
      firstRound = false;
    }
  }

  @Override
  public void close() throws IOException {
    shard.removeExport(this);
    fileRetention.close();
  }

  /** Called under the shard's write lock, for every write. */
  void recordWrite(WriteBuffer state, WriteBuffer objects, List<Command> commands) {
    if (changes.trackedBytes <= MAX_TRACKED_BYTES) {
      trackKeys(state, changes.stateKeys);
      trackKeys(objects, changes.objectKeys);
      commands.stream()
          .filter(command -> command.getProjectId() == projectId)
          .forEach(command -> changes.files.addAll(command.getObjects().getFilesList()));
    }
  }

  /** Omits the LFS objects that no node has, whose rows move without them. */
  private List<StoredFile> selectNewFiles(List<StoredFile> files) throws IOException {
    List<StoredFile> newFiles = new ArrayList<>();
    for (StoredFile file : files) {
      if (file.getKind() == StoredFile.Kind.LFS
          && shard.objects(projectId).files().isAbsent(file)
          && (lostFiles.contains(file) || lossCheck.isLost(projectId, file))) {
        lostFiles.add(file);
      } else if (copiedFiles.add(file)) {
        newFiles.add(file);
      }
    }
    return newFiles;
  }

  private void trackKeys(WriteBuffer buffer, Set<ByteString> keys) {
    for (byte[] key : buffer.listMutatedKeys(startKey, endKey)) {
      if (keys.add(ByteString.copyFrom(key))) {
        changes.trackedBytes += key.length + SET_ENTRY_BYTES;
      }
    }
  }

  private void copyRange(KeyValueReader reader, byte[] firstKey, KeyValueWriter writer) {
    reader.scan(
        firstKey,
        endKey,
        ScanOrder.ASCENDING,
        (key, value) -> {
          writer.put(key, value);
          return true;
        });
  }

  private static void copyKeys(KeyValueReader reader, Set<ByteString> keys, KeyValueWriter writer) {
    for (ByteString key : keys) {
      byte[] value = reader.get(key.toByteArray());
      if (value == null) {
        writer.delete(key.toByteArray());
      } else {
        writer.put(key.toByteArray(), value);
      }
    }
  }
}
