package dev.legate.storage;

import com.google.common.collect.Iterables;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.ingest.StagedPack;
import dev.legate.storage.pack.PackFiles;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.Constants;

/**
 * Moves the large blobs of several inline payloads into one pack. An inline byte is written to the
 * Raft log, twice to the database and its log, and then to a pack. A byte in a file is written
 * once.
 *
 * <p>Only whole blobs move. They refer to no other object, so the store stays closed under
 * reachability whichever of the payloads are committed.
 */
public final class BlobPacker {
  /** A smaller blob saves too little over the ID that replaces it. */
  private static final int MIN_BLOB_BYTES = 1 << 10;

  /** A smaller pack is not worth its syncs. */
  private static final int MIN_PACK_BYTES = 256 << 10;

  private BlobPacker() {}

  /** Returns equivalent payloads in the same order. The pack is durable on this node. */
  public static List<ObjectPayload> packBlobs(ProjectObjects objects, List<ObjectPayload> payloads)
      throws IOException {
    if (payloads.stream().mapToLong(BlobPacker::countMovableBytes).sum() < MIN_PACK_BYTES) {
      return payloads;
    }
    NodeResources resources = objects.getShard().getResources();
    resources.disk().requireReserve();
    try (var _ = resources.startTransfer();
        var staged = new StagedPack(objects.getSource())) {
      for (ObjectPayload payload : payloads) {
        for (InlineObject blob :
            Iterables.filter(payload.getObjectsList(), BlobPacker::isMovable)) {
          staged.append(blob);
        }
      }
      StoredFile pack = PackFiles.toStoredFile(staged.publish());
      return payloads.stream().map(payload -> replaceBlobs(payload, pack)).toList();
    }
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
    return payload.getObjectsList().stream()
        .filter(BlobPacker::isMovable)
        .mapToLong(blob -> blob.getDeflated().size())
        .sum();
  }

  private static boolean isMovable(InlineObject object) {
    return object.getType() == Constants.OBJ_BLOB
        && object.getBaseId().isEmpty()
        && object.getDeflated().size() >= MIN_BLOB_BYTES;
  }
}
