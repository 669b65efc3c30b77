package dev.legate.storage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.pack.MemoryPack;
import dev.legate.storage.pack.PackEntries;
import dev.legate.storage.pack.PackFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;

/**
 * Moves the large blobs of several payloads into one pack, for a delivery to another site. There an
 * inline byte would be written to the Raft log, twice to the database and its log, and then to a
 * pack, and each small pack would be rewritten by a merge. A byte in a large pack is written once.
 *
 * <p>Only whole blobs move. They refer to no other object, so the receiver's store stays closed
 * under reachability whichever of the payloads are committed.
 */
public final class BlobPacker {
  /** A smaller blob saves too little over the ID that replaces it. */
  private static final int MIN_BLOB_BYTES = 1 << 10;

  /** A smaller pack is not worth its syncs. */
  private static final int MIN_PACK_BYTES = 128 << 10;

  // The limits of a pack whose objects are distributed over the new pack and the inline objects.
  private static final int MAX_MERGED_PACK_BYTES = 4 << 20;
  private static final int MAX_MERGED_OBJECT_COUNT = 256;
  private static final int MAX_INLINED_BYTES = 64 << 10;

  /** Payloads that are equivalent to the given ones, in the same order, and their shared pack. */
  public record Result(List<ObjectPayload> payloads, Optional<MemoryPack> pack) {}

  private BlobPacker() {}

  /** Also merges those of {@code mergeablePacks} that are small and consist mostly of blobs. */
  public static Result packBlobs(
      ProjectObjects objects, List<ObjectPayload> payloads, Collection<StoredFile> mergeablePacks)
      throws IOException {
    List<ObjectPayload> inlined = new ArrayList<>();
    for (ObjectPayload payload : payloads) {
      inlined.add(
          payload.getFilesCount() == 1 && mergeablePacks.contains(payload.getFiles(0))
              ? tryInlinePack(objects, payload)
              : payload);
    }
    if (inlined.stream().mapToLong(BlobPacker::countMovableBytes).sum() < MIN_PACK_BYTES) {
      return new Result(payloads, Optional.empty());
    }
    MemoryPack pack =
        MemoryPack.build(
            objects.getSource(),
            Iterables.filter(
                Iterables.concat(Lists.transform(inlined, ObjectPayload::getObjectsList)),
                BlobPacker::isMovable));
    return new Result(
        inlined.stream().map(payload -> replaceBlobs(payload, pack.file())).toList(),
        Optional.of(pack));
  }

  /** Deltas of blobs stay in packs, because the limits of inline objects bound their results. */
  private static ObjectPayload tryInlinePack(ProjectObjects objects, ObjectPayload payload)
      throws IOException {
    StoredFile pack = payload.getFiles(0);
    if (pack.getSize() > MAX_MERGED_PACK_BYTES || pack.getObjectCount() > MAX_MERGED_OBJECT_COUNT) {
      return payload;
    }
    List<InlineObject> entries =
        PackEntries.readObjects(objects.getSource(), PackFiles.fromStoredFile(pack));
    List<InlineObject> remainder = entries.stream().filter(entry -> !isMovable(entry)).toList();
    if (sumSizes(remainder) > MAX_INLINED_BYTES
        || remainder.stream().anyMatch(entry -> isBlob(entry) && !entry.getBaseId().isEmpty())) {
      return payload;
    }
    // A pack has the bases of the inline deltas, so it goes first.
    return payload.toBuilder()
        .clearFiles()
        .clearObjects()
        .addAllObjects(entries)
        .addAllObjects(payload.getObjectsList())
        .build();
  }

  private static ObjectPayload replaceBlobs(ObjectPayload payload, StoredFile pack) {
    long movedBytes = countMovableBytes(payload);
    return movedBytes == 0
        ? payload
        : payload.toBuilder()
            .clearObjects()
            .addAllObjects(Iterables.filter(payload.getObjectsList(), object -> !isMovable(object)))
            .addFiles(pack)
            .setSharedBytes(payload.getSharedBytes() + Math.max(0, pack.getSize() - movedBytes))
            .build();
  }

  private static long countMovableBytes(ObjectPayload payload) {
    return sumSizes(payload.getObjectsList().stream().filter(BlobPacker::isMovable).toList());
  }

  private static long sumSizes(List<InlineObject> objects) {
    return objects.stream().mapToLong(object -> object.getDeflated().size()).sum();
  }

  private static boolean isMovable(InlineObject object) {
    return isBlob(object)
        && object.getBaseId().isEmpty()
        && object.getDeflated().size() >= MIN_BLOB_BYTES;
  }

  private static boolean isBlob(InlineObject object) {
    return object.getType() == Constants.OBJ_BLOB;
  }
}
