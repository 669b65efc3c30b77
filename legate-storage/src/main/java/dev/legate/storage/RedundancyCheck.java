package dev.legate.storage;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.collect.Iterables;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.review.ReviewRoots;
import dev.legate.storage.ingest.Referents;
import dev.legate.storage.pack.ObjectCaches;
import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;

/** Proves that a copy does not need certain packs, as after their objects were pushed again. */
final class RedundancyCheck {
  private static final long CACHE_BYTES = 8 << 20;

  private final TieredObjectReader reader;

  private RedundancyCheck(TieredObjectReader reader) {
    this.reader = reader;
  }

  /**
   * Throws unless the objects outside {@code packs} are readable, are closed under reachability,
   * and include all that the refs, the reviews and the retained records name.
   */
  static void requireRedundant(ProjectObjects project, List<PackInfo> packs) throws IOException {
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      ProjectView view = snapshot.getProjectView(project.getProjectId());
      if (view.log().state().getNextSnapshotChunk() > 0) {
        throw new IOException("A project snapshot is unfinished: " + project);
      }
      ObjectSource source =
          replacePacks(
              project.getSource(),
              snapshot.getObjectTables(project.getProjectId()),
              packs,
              List.of());
      try (TieredObjectReader reader = source.newReader()) {
        var check = new RedundancyCheck(reader);
        check.requireRoots(view);
        check.requireReferents(source.tables().listHotIds());
        for (PackInfo pack : source.tables().getManifest().getPacksList()) {
          check.requireReferents(source.listIds(pack));
        }
      }
    }
  }

  /** The result has its own caches, because a cached object would hide a lost delta base. */
  static ObjectSource replacePacks(
      ObjectSource source, ObjectTables tables, List<PackInfo> removed, List<PackInfo> added) {
    ObjectManifest manifest = tables.getManifest();
    var buffer = new WriteBuffer(tables.reader());
    buffer.put(
        tables.encodeManifestKey(),
        manifest.toBuilder()
            .clearPacks()
            .addAllPacks(added)
            .addAllPacks(Iterables.filter(manifest.getPacksList(), pack -> !removed.contains(pack)))
            .build()
            .toByteArray());
    return new ObjectSource(
        new ObjectTables(buffer, tables.projectId()),
        source.directory(),
        new ObjectCaches(CACHE_BYTES),
        source.disk(),
        source.admission(),
        () -> {},
        () -> {});
  }

  private void requireRoots(ProjectView view) throws IOException {
    ObjectSet roots = Reachability.withoutBitmaps(reader).newSet();
    view.refs().forEachRef(ref -> roots.add(ObjectId.fromString(ref.getObjectId())));
    ReviewRoots.forEachCommitId(view, id -> roots.add(ObjectId.fromString(id)));
    view.log()
        .scan(
            view.log().state().getTrimmedPosition() + 1,
            logged -> {
              PrunePlanner.addRoots(logged.record(), view.log().getPayload(logged), roots);
              return true;
            });
    for (ObjectId id : roots.listIds()) {
      requireObject(id);
    }
  }

  private void requireReferents(List<ObjectId> ids) throws IOException {
    for (ObjectId id : ids) {
      // A pruned object stays listed until the next repack.
      if (reader.has(id)) {
        ObjectLoader object = reader.openVerified(id);
        if (object.getType() != OBJ_BLOB) {
          Referents.visitAll(
              object.getType(),
              object.getCachedBytes(),
              (referent, _, _) -> requireObject(referent));
        }
      }
    }
  }

  private void requireObject(AnyObjectId id) throws IOException {
    if (!reader.has(id)) {
      throw new IOException("No intact pack has object " + id.name());
    }
  }
}
