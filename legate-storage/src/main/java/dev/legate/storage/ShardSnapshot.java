package dev.legate.storage;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.site.SavedCopies;
import dev.legate.storage.db.DatabaseSnapshot;
import dev.legate.storage.db.DatabaseView;
import dev.legate.storage.db.Keyspace;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.proto.CopyState;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The state of a shard after one commit. It is cheap and does not block later commits. */
public final class ShardSnapshot implements AutoCloseable {
  /** Receives the frames of a snapshot. */
  public interface FrameVisitor {
    void visit(SnapshotFrame frame) throws IOException;
  }

  /** Tries to fetch an LFS object that this copy lacks, and returns whether no node has it. */
  public interface LossCheck {
    boolean isLost(long projectId, StoredFile file) throws IOException;
  }

  private final ShardStore shard;
  private final DatabaseSnapshot view;
  private final ShardKeyspaces keyspaces;
  private final LogPosition position;

  ShardSnapshot(ShardStore shard, DatabaseSnapshot view) {
    this.shard = shard;
    this.view = view;
    CopyState state = ShardKeyspaces.readCopyState(view, shard.getShardId());
    this.keyspaces = new ShardKeyspaces(shard.getShardId(), state.getKeyspace());
    this.position = new LogPosition(state.getAppliedTerm(), state.getAppliedIndex());
  }

  public KeyValueReader reader() {
    return new MeteredReader(view.newReader(keyspaces.state()), shard.getResources().admission());
  }

  public LogPosition position() {
    return position;
  }

  /**
   * Writes the state with all packs and LFS files. Files are retained from the start of this call;
   * it fails if a repack deleted one after the snapshot was opened.
   */
  public void writeTo(OutputStream output) throws IOException {
    writeTo(output, List.of(), (_, _) -> false);
  }

  /**
   * Leaves out the content that the receiver's {@link ShardStore#listImportProgress} names, and
   * lost files.
   */
  public void writeTo(
      OutputStream output, List<SnapshotFrame.File> receivedFiles, LossCheck lossCheck)
      throws IOException {
    Map<SnapshotFrame.File, SnapshotFrame.File> resumedFiles =
        Maps.uniqueIndex(receivedFiles, file -> file.toBuilder().clearOffset().build());
    try (var _ = shard.suspendFileDeletion()) {
      SnapshotCodec.write(
          this,
          shard,
          lossCheck,
          file -> resumedFiles.getOrDefault(file, file).getOffset(),
          output);
    }
  }

  /** Visits the frames that {@link #writeTo} writes, without the content of the files. */
  public void visitFrames(LossCheck lossCheck, FrameVisitor visitor) throws IOException {
    SnapshotCodec.visitFrames(
        this,
        frame ->
            visitor.visit(
                frame.hasFile() && isLost(frame.getFile(), lossCheck)
                    ? frame.toBuilder().setFile(frame.getFile().toBuilder().setLost(true)).build()
                    : frame));
  }

  private boolean isLost(SnapshotFrame.File header, LossCheck lossCheck) throws IOException {
    StoredFile file = FileStore.toStoredFile(header);
    return file.getKind() == StoredFile.Kind.LFS
        && shard.objects(header.getProjectId()).files().isMissing(file)
        && lossCheck.isLost(header.getProjectId(), file);
  }

  @Override
  public void close() {
    view.close();
  }

  DatabaseView getView() {
    return view;
  }

  /** Returns a version that no row exceeds, because the store's is raised before a write. */
  int getFormatVersion() {
    return shard.getResources().format().getVersion();
  }

  ShardKeyspaces getKeyspaces() {
    return keyspaces;
  }

  ObjectTables getObjectTables(long projectId) {
    return new ObjectTables(view.newReader(keyspaces.objects()), projectId);
  }

  /** Returns a view for the parts of a project that do not depend on the local site's name. */
  ProjectView getProjectView(long projectId) {
    return new ProjectView(reader(), "", projectId);
  }

  /** Returns the projects that have state or objects, at the cost of two seeks for each. */
  public SortedSet<Long> listProjectIds() {
    SortedSet<Long> projectIds = new TreeSet<>();
    byte[] endKey = Longs.toByteArray(ShardView.SHARD_TABLES_ID);
    for (Keyspace keyspace : List.of(keyspaces.state(), keyspaces.objects())) {
      Queue<Long> seekTargets = new ArrayDeque<>(List.of(0L));
      while (!seekTargets.isEmpty()) {
        view.newReader(keyspace)
            .scan(
                Longs.toByteArray(seekTargets.remove()),
                endKey,
                ScanOrder.ASCENDING,
                (key, _) -> {
                  projectIds.add(Longs.fromByteArray(key));
                  seekTargets.add(Longs.fromByteArray(key) + 1);
                  return false;
                });
      }
    }
    return projectIds;
  }

  /**
   * Returns the files that a project needs: its packs, its LFS objects and those a peer may ask
   * for.
   */
  Set<StoredFile> listReferencedFiles(long projectId) {
    Set<StoredFile> files = listReferencedPacks(projectId);
    ProjectView view = getProjectView(projectId);
    Consumer<LfsObject> addObject =
        object -> files.add(FileStore.describeLfsObject(object.getSha256(), object.getSize()));
    view.scanLfsObjects(object -> {
      addObject.accept(object);
      return true;
    });
    SavedCopies.forEachLfsObject(view, addObject);
    return files;
  }

  /**
   * Like {@link #listReferencedFiles}, without the absent packs that only payloads name. Other
   * packs have their objects, which a sender packs again.
   */
  Set<StoredFile> listRequiredFiles(long projectId) {
    Set<StoredFile> files = listReferencedFiles(projectId);
    Set<StoredFile> manifestPacks = listManifestPacks(projectId);
    files.removeIf(file ->
        file.getKind() == StoredFile.Kind.PACK
            && !manifestPacks.contains(file)
            && shard.objects(projectId).files().isAbsent(file));
    return files;
  }

  Set<StoredFile> listManifestPacks(long projectId) {
    return new LinkedHashSet<>(
        Lists.transform(
            getObjectTables(projectId).getManifest().getPacksList(), PackFiles::toStoredFile));
  }

  Set<StoredFile> listReferencedPacks(long projectId) {
    Set<StoredFile> packs = listManifestPacks(projectId);
    getProjectView(projectId)
        .log()
        .scanPayloads(payload -> {
          payload.getFilesList().stream()
              .filter(file -> file.getKind() == StoredFile.Kind.PACK)
              .forEach(packs::add);
          return true;
        });
    return packs;
  }
}
