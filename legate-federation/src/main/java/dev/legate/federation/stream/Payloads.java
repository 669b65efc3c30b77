package dev.legate.federation.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.proto.MissingContent;
import dev.legate.storage.ProjectObjects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** Finds what a payload from another site lacks here, and supplies it at the sender. */
public final class Payloads {
  private Payloads() {}

  /** Returns what this node lacks for {@code payload}, apart from objects in {@code pendingIds}. */
  public static Optional<MissingContent> findMissing(
      ProjectObjects objects, ObjectPayload payload, Set<ByteString> pendingIds) {
    MissingContent.Builder missing = MissingContent.newBuilder();
    List<ByteString> requiredIds =
        payload.getRequiredIdsList().stream().filter(id -> !pendingIds.contains(id)).toList();
    try {
      for (StoredFile file : payload.getFilesList()) {
        if (!objects.files().has(file)) {
          missing.addFiles(file);
        }
      }
      if (!requiredIds.isEmpty()) {
        objects
            .findMissing(requiredIds)
            .forEach(id -> missing.addObjectIds(ByteString.fromHex(id.name())));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return missing.getFilesCount() + missing.getObjectIdsCount() == 0
        ? Optional.empty()
        : Optional.of(missing.build());
  }

  /** Returns {@code payload} with everything reachable from the objects that a receiver lacks. */
  public static ObjectPayload addClosure(
      ProjectObjects objects, ObjectPayload payload, MissingContent missing) {
    Set<ByteString> missingIds = Set.copyOf(missing.getObjectIdsList());
    if (missingIds.isEmpty()) {
      return payload;
    }
    List<ObjectId> tips =
        missingIds.stream().map(id -> ObjectId.fromRaw(id.toByteArray())).toList();
    // The closure goes first because it holds the bases of the payload's deltas.
    return buildClosure(objects, tips).toBuilder()
        .addAllObjects(payload.getObjectsList())
        .addAllFiles(payload.getFilesList())
        .addAllRequiredIds(
            payload.getRequiredIdsList().stream().filter(id -> !missingIds.contains(id)).toList())
        .build();
  }

  /** Joins the payloads of consecutive records, each of which may build on those before it. */
  static ObjectPayload merge(List<ObjectPayload> payloads) {
    ObjectPayload.Builder merged = ObjectPayload.newBuilder();
    Set<ByteString> knownIds = new HashSet<>();
    for (ObjectPayload payload : payloads) {
      payload.getRequiredIdsList().stream().filter(knownIds::add).forEach(merged::addRequiredIds);
      payload.getObjectsList().stream()
          .filter(object -> knownIds.add(object.getId()))
          .forEach(merged::addObjects);
      merged.addAllFiles(payload.getFilesList());
    }
    return merged.build();
  }

  static ObjectPayload buildClosure(ProjectObjects objects, Collection<ObjectId> tips) {
    try {
      return tips.isEmpty() ? ObjectPayload.getDefaultInstance() : objects.buildClosure(tips);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
