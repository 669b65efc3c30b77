package dev.legate.federation.stream;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.stream.LogView;
import dev.legate.federation.proto.MissingContent;
import dev.legate.storage.Closures;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.pack.RawIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jgit.lib.ObjectId;

/** Finds what a payload from another site lacks here, and supplies it at the sender. */
public final class Payloads {
  /** Any branches share most of a project's history, so further ones save few bytes. */
  private static final int MAX_BRANCH_TIP_COUNT = 1000;

  private static final int MAX_CLOSURE_TIP_COUNT = 50_000;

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
    if (missing.getObjectIdsCount() > 0) {
      missing.addAllBranchTips(Closures.listBranchTips(objects, MAX_BRANCH_TIP_COUNT));
    }
    return missing.getFilesCount() + missing.getObjectIdsCount() == 0
        ? Optional.empty()
        : Optional.of(missing.build());
  }

  /**
   * Returns the tips of the consecutive records after {@code position} whose payloads hold no Git
   * objects. A peer that lacks the objects of one such record usually lacks those of the next too.
   */
  static List<ByteString> listLaterTips(LogView log, long position, long maxBytes) {
    List<ByteString> tips = new ArrayList<>();
    AtomicLong totalBytes = new AtomicLong();
    log.scan(
        position + 1,
        logged -> {
          ObjectPayload payload = log.getPayload(logged);
          if (payload.getObjectsCount() > 0
              || payload.getFilesList().stream()
                  .anyMatch(file -> file.getKind() == StoredFile.Kind.PACK)
              || totalBytes.addAndGet(logged.transferBytes()) > maxBytes) {
            return false;
          }
          tips.addAll(payload.getRequiredIdsList());
          return tips.size() < MAX_CLOSURE_TIP_COUNT;
        });
    return tips;
  }

  /**
   * Adds to {@code payload} what a receiver lacks of the missing objects and of {@code laterTips}.
   */
  public static ObjectPayload addClosure(
      ProjectObjects objects,
      ObjectPayload payload,
      MissingContent missing,
      List<ByteString> laterTips) {
    Set<ByteString> missingIds = Set.copyOf(missing.getObjectIdsList());
    if (missingIds.isEmpty()) {
      return payload;
    }
    List<ObjectId> tips = decodeIds(Iterables.concat(missingIds, laterTips));
    // The closure goes first because it holds the bases of the payload's deltas.
    return buildClosure(objects, tips, decodeIds(missing.getBranchTipsList())).toBuilder()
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

  private static List<ObjectId> decodeIds(Iterable<ByteString> rawIds) {
    return Streams.stream(rawIds).map(RawIds::decode).toList();
  }

  public static ObjectPayload buildClosure(
      ProjectObjects objects, Collection<ObjectId> tips, Collection<ObjectId> receiverIds) {
    try {
      return tips.isEmpty()
          ? ObjectPayload.getDefaultInstance()
          : Closures.buildPayload(objects, tips, receiverIds);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
