package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.legate.storage.db.Database;
import dev.legate.storage.db.DatabaseBatch;
import dev.legate.storage.db.DeletedValueEraser;
import dev.legate.storage.db.Keyspace;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.eclipse.jgit.lib.ObjectId;

/** Removes the bytes of pruned objects from a node's packs and database ahead of time. */
public final class ObjectEraser {
  private static final ByteString MARKER_PREFIX = ByteString.copyFrom("erased/", UTF_8);

  private final Database database;
  private final Collection<ShardStore> shards;
  private final DeletedValueEraser valueEraser;
  private final Runnable compactionSignal;

  /**
   * {@code shards} is a live view. {@code compactionSignal} wakes the task of {@code valueEraser}.
   */
  ObjectEraser(
      Database database,
      Collection<ShardStore> shards,
      DeletedValueEraser valueEraser,
      Runnable compactionSignal) {
    this.database = database;
    this.shards = shards;
    this.valueEraser = valueEraser;
    this.compactionSignal = compactionSignal;
  }

  /**
   * Returns whether no pack and no row has the object, in any shard in which its project has been.
   * Otherwise schedules the removal of the copies that nothing refers to.
   */
  public boolean eraseCopies(long projectId, ObjectId id) throws IOException {
    boolean erased = true;
    for (ShardStore shard : shards) {
      ProjectObjects project = shard.objects(projectId);
      erased &= eraseRows(project, id) && erasePacks(project, id);
    }
    return erased;
  }

  /**
   * Starts to erase the deleted rows. The result, which must be polled, tells when they are gone.
   */
  public BooleanSupplier startDatabaseErasure() {
    long sequence = valueEraser.requestErasure();
    return () -> {
      compactionSignal.run();
      return valueEraser.isErased(sequence);
    };
  }

  /** Records the end of an erasure on this node, so that a restart does not repeat it. */
  public void markComplete(ByteString erasureKey) {
    try (DatabaseBatch batch = database.newBatch()) {
      batch.newWriter(Keyspace.NODE).put(encodeMarkerKey(erasureKey), new byte[1]);
      batch.write();
    }
  }

  public boolean isComplete(ByteString erasureKey) {
    return database.latest().get(Keyspace.NODE, encodeMarkerKey(erasureKey)) != null;
  }

  private static byte[] encodeMarkerKey(ByteString erasureKey) {
    return MARKER_PREFIX.concat(erasureKey).toByteArray();
  }

  private static boolean eraseRows(ProjectObjects project, ObjectId id) throws IOException {
    // Checked before the tombstone, which a concurrent prune adds.
    if (project.findMissing(List.of(RawIds.encode(id))).isEmpty()) {
      return false;
    }
    ObjectTables tables = project.getSource().tables();
    if (tables.hasTombstone(id)) {
      // A restart forgets the repack that the prune scheduled.
      project.getShard().getMaintenance().scheduleRepackIfNeeded(project, tables.getManifest());
      return false;
    }
    return !isInPayload(project, RawIds.encode(id));
  }

  private static boolean isInPayload(ProjectObjects project, ByteString rawId) {
    AtomicBoolean found = new AtomicBoolean();
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      snapshot
          .getProjectView(project.getProjectId())
          .log()
          .scanPayloads(payload -> {
            found.set(
                payload.getObjectsList().stream().anyMatch(object -> object.getId().equals(rawId)));
            return !found.get();
          });
    }
    return found.get();
  }

  private static boolean erasePacks(ProjectObjects project, ObjectId id) throws IOException {
    List<Path> packs =
        Disk.listDirectory(project.getSource().directory()).stream()
            .filter(file -> mayContain(project, file, id))
            .toList();
    FileCleanup.deleteOrphans(project, packs, Instant.MAX);
    return packs.isEmpty();
  }

  /** A partial or damaged pack has no index that could rule the object out. */
  private static boolean mayContain(ProjectObjects project, Path file, ObjectId id) {
    String name = String.valueOf(file.getFileName());
    if (!name.endsWith(".pack")) {
      return name.contains(".pack.");
    }
    try {
      PackInfo pack =
          PackInfo.newBuilder()
              .setSha256(name.substring(0, name.indexOf('.')))
              .setSize(Files.size(file))
              .build();
      return project.getSource().listIds(pack).contains(id);
    } catch (IOException e) {
      return !(e instanceof NoSuchFileException);
    }
  }
}
