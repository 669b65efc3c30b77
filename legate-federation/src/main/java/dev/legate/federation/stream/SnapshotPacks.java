package dev.legate.federation.stream;

import com.google.common.collect.Lists;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.link.Route;
import dev.legate.federation.proto.MissingContent;
import dev.legate.storage.Closures;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.pack.RawIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The Git objects of a {@link SnapshotTransfer}. A blob refers to no object, so the peer can store
 * packs of blobs before the rest, and a later sender omits those blobs.
 */
final class SnapshotPacks {
  private static final int IDS_PER_REQUEST = 10_000;

  private final ProjectObjects objects;
  private final Closures.Parts parts;
  private long selectingTransferId;
  private int blobPackIndex;

  /** What the peer lacks of the pack at {@link #blobPackIndex}. */
  private @Nullable StoredFile selectedPack;

  SnapshotPacks(ProjectObjects objects, Collection<ObjectId> tips) {
    this.objects = objects;
    try {
      parts = Closures.buildParts(objects, tips);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasBlobPacks() {
    return !parts.blobPacks().isEmpty();
  }

  /** Returns the objects that may follow only all blob packs. */
  ObjectPayload getRemainder() {
    return parts.remainder();
  }

  /** The peer must have an incomplete snapshot, which keeps it from pruning what it reports. */
  Optional<StoredFile> selectBlobPack(Route route, long transferId) {
    if (transferId != selectingTransferId) {
      // The peer may have pruned between two transfers.
      selectingTransferId = transferId;
      selectedPack = null;
      blobPackIndex = 0;
    }
    try {
      while (selectedPack == null && blobPackIndex < parts.blobPacks().size()) {
        StoredFile pack = parts.blobPacks().get(blobPackIndex);
        List<ObjectId> ids = Closures.listIds(objects, pack);
        List<ObjectId> missingIds = findMissingIds(route, ids);
        if (missingIds.isEmpty()) {
          blobPackIndex++;
        } else {
          selectedPack =
              missingIds.size() == ids.size() ? pack : Closures.packObjects(objects, missingIds);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Optional.ofNullable(selectedPack);
  }

  void recordInstalled(List<StoredFile> files) {
    if (selectedPack != null && files.contains(selectedPack)) {
      selectedPack = null;
      blobPackIndex++;
    }
  }

  void discardPacks() {
    Closures.discardPayload(
        objects, parts.remainder().toBuilder().addAllFiles(parts.blobPacks()).build());
  }

  private static List<ObjectId> findMissingIds(Route route, List<ObjectId> ids) {
    List<ObjectId> missingIds = new ArrayList<>();
    for (List<ObjectId> page : Lists.partition(ids, IDS_PER_REQUEST)) {
      MissingContent request =
          MissingContent.newBuilder()
              .addAllObjectIds(Lists.transform(page, RawIds::encode))
              .build();
      try {
        route
            .sendBulk(StreamReceiver.FIND_MISSING_OBJECTS, request)
            .getObjectIdsList()
            .forEach(id -> missingIds.add(RawIds.decode(id)));
      } catch (RefusedException e) {
        // A peer of format 4 lacks the method.
        return ids;
      }
    }
    return missingIds;
  }
}
