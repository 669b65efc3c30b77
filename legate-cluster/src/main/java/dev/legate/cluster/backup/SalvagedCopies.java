package dev.legate.cluster.backup;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.cluster.proto.BackupManifest.Blob;
import dev.legate.cluster.proto.SalvagedNode;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.core.FormatVersion;
import dev.legate.storage.FileStore;
import dev.legate.storage.ShardSnapshot;
import dev.legate.storage.ShardStore;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/** The part of a backup directory to which stopped nodes add their copies, one after another. */
public final class SalvagedCopies {
  private static final String SUFFIX = ".survivor";

  private final BackupDirectory directory;
  private final BlobStore blobs;

  public SalvagedCopies(BackupDirectory directory) {
    this.directory = directory;
    blobs = directory.blobs();
  }

  /** A directory serves one salvage, so that no copy of an earlier one counts as current. */
  public void requireNoBackup() throws IOException {
    if (directory.findLatestManifest().isPresent()) {
      throw new IOException("The directory already has a backup; a salvage needs a new directory");
    }
  }

  /** Omits the files that are missing or damaged, unless another survivor has added them. */
  public BackupManifest.Shard.Builder saveShard(ShardStore shard, Consumer<String> lossListener)
      throws IOException {
    BackupManifest.Shard.Builder saved = BackupManifest.Shard.newBuilder();
    ShardSnapshot.FrameVisitor splitter =
        StateChunks.createSplitter(
            new KnownChunks(ByteString.EMPTY),
            chunk -> {
              blobs.put(chunk.getBlob(), chunk.getContent().newInput());
              saved.addChunks(chunk.getBlob());
            });
    try (var _ = shard.suspendFileDeletion();
        ShardSnapshot snapshot = shard.openSnapshot()) {
      snapshot.visitFrames(
          (_, _) -> true,
          frame -> {
            if (!frame.hasFile()
                || (!frame.getFile().getLost() && saveFile(shard, frame.getFile()))) {
              splitter.visit(frame);
              return;
            }
            SnapshotFrame.File file = frame.getFile();
            lossListener.accept(
                "the missing or damaged file %s of project %d"
                    .formatted(file.getSha256(), file.getProjectId()));
            splitter.visit(frame.toBuilder().setFile(file.toBuilder().setLost(true)).build());
          });
    }
    return saved;
  }

  public void writeNode(SalvagedNode node) throws IOException {
    BackupDirectory.writeMessage(resolveFile(node.getNode()), node);
  }

  public Optional<SalvagedNode> findNode(String node) throws IOException {
    Path file = resolveFile(node);
    return Files.notExists(file)
        ? Optional.empty()
        : Optional.of(BackupDirectory.readMessage(file, SalvagedNode.parser()));
  }

  public Path writeManifest(BackupManifest.Builder manifest) throws IOException {
    return directory.addManifest(
        manifest
            .setFormatVersion(FormatVersion.CURRENT)
            .setStartedAtMillis(System.currentTimeMillis())
            .setBackupId(GroupDirectory.generateLineage())
            .setSalvaged(true)
            .build());
  }

  private boolean saveFile(ShardStore shard, SnapshotFrame.File file) throws IOException {
    Blob blob = BlobStore.toBlob(file);
    if (blobs.contains(blob)) {
      return true;
    }
    try (InputStream content =
        shard.objects(file.getProjectId()).files().open(FileStore.toStoredFile(file), 0)) {
      blobs.put(blob, content);
      return true;
    } catch (NoSuchFileException | CorruptDataException _) {
      return false;
    }
  }

  private Path resolveFile(String node) {
    return directory.root().resolve(node + SUFFIX);
  }
}
