package dev.legate.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.pack.PackFormat;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.proto.HotObject;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.ObjectStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes one project's manifest, hot objects and tombstones in a write buffer. */
final class ObjectMutation {
  private static final Logger logger = LoggerFactory.getLogger(ObjectMutation.class);

  /** Each push extends the chain of every tree and blob that it changes. */
  static final int MAX_HOT_DELTA_DEPTH = 32;

  /** A small delta can have a large result, which stays on the heap until the write ends. */
  private static final long MAX_CONVERTED_BYTES = 32 << 20;

  private final AtomicLong convertedBytes;
  private final WriteBuffer buffer;
  private final ObjectTables tables;
  private final ObjectSource source;
  private final ObjectManifest.Builder manifest;

  /** All mutations of one {@code buffer} share {@code convertedBytes}. */
  ObjectMutation(ObjectSource committed, WriteBuffer buffer, AtomicLong convertedBytes) {
    this.convertedBytes = convertedBytes;
    this.buffer = buffer;
    this.tables = new ObjectTables(buffer, committed.tables().projectId());
    this.source = committed.withTables(tables);
    this.manifest = tables.getManifest().toBuilder();
  }

  void apply(Command command) {
    if (command.hasPurgeProject()
        || command.hasEraseCopy()
        || command.getPlacementStep().getKind() == PlacementStep.Kind.DROP) {
      purge();
      return;
    }
    if (command.hasPlacementStep()) {
      importRows(command.getPlacementStep());
      return;
    }
    if (command.hasPruneObjects()) {
      PruneObjects prune = command.getPruneObjects();
      prune.getObjectIdsList().forEach(id -> addTombstone(RawIds.decode(id)));
      prune.getUnreadableIdsList().forEach(id -> removeUnreadableObject(RawIds.decode(id)));
      if (!prune.getDropsLostPacks()) {
        return;
      }
      dropLostPacks(prune.getLostPacksList());
    }
    for (StoredFile file : command.getObjects().getFilesList()) {
      if (file.getKind() == StoredFile.Kind.PACK) {
        addReceivedPack(PackFiles.fromStoredFile(file));
      }
    }
    command.getObjects().getObjectsList().forEach(this::addHotObject);
  }

  ObjectManifest getManifest() {
    return manifest.build();
  }

  /** Puts {@code added}, newest first, in the place of {@code removed}. */
  void replacePacks(Collection<PackInfo> removed, List<PackInfo> added) {
    Map<String, PackInfo> packsByHash = new LinkedHashMap<>();
    added.forEach(pack -> packsByHash.put(pack.getSha256(), pack));
    manifest.getPacksList().stream()
        .filter(pack -> !removed.contains(pack))
        .forEach(pack -> packsByHash.putIfAbsent(pack.getSha256(), pack));
    manifest.clearPacks().addAllPacks(packsByHash.values());
  }

  void removeHotObjects(List<ObjectId> ids, long totalBytes) {
    ids.forEach(id -> buffer.delete(tables.encodeHotKey(id)));
    manifest
        .setHotObjectCount(manifest.getHotObjectCount() - ids.size())
        .setHotBytes(manifest.getHotBytes() - totalBytes);
  }

  /** Removes a tombstone that is known to exist. */
  void removeTombstone(ObjectId id) {
    buffer.delete(tables.encodeTombstoneKey(id));
    countTombstones(-1);
  }

  /** Writes the manifest to the buffer and returns it. */
  @CanIgnoreReturnValue
  ObjectManifest finish() {
    ObjectManifest result = manifest.build();
    buffer.put(tables.encodeManifestKey(), result.toByteArray());
    return result;
  }

  /** The files become orphans. */
  private void purge() {
    removeHotObjects(tables.listHotIds(), manifest.getHotBytes());
    tables.listTombstones().forEach(this::removeTombstone);
    replaceManifest(ObjectManifest.getDefaultInstance());
  }

  private void importRows(PlacementStep step) {
    ProjectPlacements.writeRows(buffer, step.getObjectRowsList());
    replaceManifest(tables.getManifest());
  }

  /** The new manifest gets a version that aborts a running repack. */
  private void replaceManifest(ObjectManifest replacement) {
    long version = manifest.getTombstoneVersion() + 1;
    manifest.clear().mergeFrom(replacement).setTombstoneVersion(version);
  }

  /** With a tombstone instead, the delta would return when the object is stored again. */
  private void removeUnreadableObject(ObjectId id) {
    HotObject object = tables.findHotObject(id);
    if (object != null) {
      removeHotObjects(List.of(id), object.getDeflated().size());
    }
  }

  private void dropLostPacks(List<StoredFile> lostPacks) {
    replacePacks(
        manifest.getPacksList().stream()
            .filter(pack -> lostPacks.contains(PackFiles.toStoredFile(pack)))
            .toList(),
        List.of());
    replaceManifest(manifest.build());
  }

  private void addReceivedPack(PackInfo pack) {
    replacePacks(List.of(), List.of(pack));
    if (manifest.getTombstoneCount() > 0) {
      try {
        tables.listTombstones().stream()
            .filter(source.listIds(pack)::contains)
            .forEach(this::removeTombstone);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void addHotObject(InlineObject inline) {
    ObjectId id = RawIds.decode(inline.getId());
    if (manifest.getTombstoneCount() > 0 && tables.hasTombstone(id)) {
      removeTombstone(id);
    }
    // A revert sends an old object as a delta against its successor: overwriting would be a cycle.
    if (tables.findHotObject(id) != null) {
      return;
    }
    HotObject object =
        HotObject.newBuilder()
            .setType(inline.getType())
            .setInflatedSize(inline.getInflatedSize())
            .setBaseId(inline.getBaseId())
            .setDeflated(inline.getDeflated())
            .setDepth(computeDepth(inline))
            .build();
    buffer.put(tables.encodeHotKey(id), object.toByteArray());
    if (object.getDepth() > MAX_HOT_DELTA_DEPTH) {
      object = convertToWhole(id, object);
      buffer.put(tables.encodeHotKey(id), object.toByteArray());
    }
    manifest
        .setHotObjectCount(manifest.getHotObjectCount() + 1)
        .setHotBytes(manifest.getHotBytes() + object.getDeflated().size());
  }

  private int computeDepth(InlineObject inline) {
    if (inline.getBaseId().isEmpty()) {
      return 0;
    }
    HotObject base = tables.findHotObject(RawIds.decode(inline.getBaseId()));
    return base == null ? 1 : base.getDepth() + 1;
  }

  /** Each node cuts its own chains, because their lengths depend on when it last repacked. */
  private HotObject convertToWhole(ObjectId id, HotObject delta) {
    try (ObjectReader reader = source.newReader()) {
      long size = reader.getObjectSize(id, delta.getType());
      if (convertedBytes.get() + size > MAX_CONVERTED_BYTES) {
        return delta;
      }
      convertedBytes.addAndGet(size);
      ByteString.Output deflated = ByteString.newOutput();
      try (ObjectStream content = reader.open(id).openStream()) {
        PackFormat.deflate(content, deflated);
      }
      return HotObject.newBuilder()
          .setType(delta.getType())
          .setInflatedSize(size)
          .setDeflated(deflated.toByteString())
          .build();
    } catch (IOException e) {
      // A damaged base must not stop the shard. The delta is readable again after the repair.
      logger.warn(
          "Keeping a long delta chain: projectId={}, objectId={}",
          tables.projectId(),
          id.name(),
          e);
      return delta;
    }
  }

  private void addTombstone(ObjectId id) {
    if (!tables.hasTombstone(id)) {
      buffer.put(tables.encodeTombstoneKey(id), new byte[0]);
      countTombstones(1);
    }
  }

  private void countTombstones(int delta) {
    manifest
        .setTombstoneCount(manifest.getTombstoneCount() + delta)
        .setTombstoneVersion(manifest.getTombstoneVersion() + 1);
  }
}
