package dev.legate.storage;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.PackFiles;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.PackInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Builds packs from the store for another site that lacks objects. */
public final class Closures {
  private static final long MIN_PART_BYTES = 4 << 20;

  /** Each part can repeat a whole version of a file, because no delta refers to another part. */
  private static final int MAX_PART_COUNT = 64;

  /** A closure whose {@code remainder} is complete only together with all {@code blobPacks}. */
  public record Parts(List<StoredFile> blobPacks, ObjectPayload remainder) {}

  private Closures() {}

  /**
   * Returns a payload with everything that {@code tips} reach, for a receiver that has {@code
   * receiverIds}. It requires those of them that this store has too.
   */
  public static ObjectPayload buildPayload(
      ProjectObjects project, Collection<ObjectId> tips, Collection<ObjectId> receiverIds)
      throws IOException {
    ObjectPayload.Builder payload = ObjectPayload.newBuilder();
    try (var _ = project.getShard().getResources().startTransfer();
        TieredObjectReader reader = project.newUnrestrictedReader()) {
      requirePresent(reader, tips);
      List<ObjectId> commonIds = new ArrayList<>();
      for (ObjectId id : receiverIds) {
        if (reader.has(id)) {
          commonIds.add(id);
          payload.addRequiredIds(RawIds.encode(id));
        }
      }
      Reachability search = Reachability.withBitmaps(reader);
      ObjectSet common = search.newSet();
      search.addReachable(commonIds, Set.of(), null, common);
      ObjectSet closure = search.newSet();
      search.addReachable(tips, Set.of(), common, closure);
      closure.removeAll(common);
      OutgoingPack pack = createPack(reader, closure);
      if (pack.countObjects() > 0) {
        payload.addFiles(publishPack(pack));
      }
    }
    return payload.build();
  }

  /**
   * Returns the tips of the refs of {@code view}, except the commits of revisions that every copy
   * in the shard has lost. The ref of such a revision cannot be deleted.
   */
  public static Set<ObjectId> listRefTips(ProjectObjects project, ProjectView view)
      throws IOException {
    Set<ObjectId> tips = collectTips(view.refs()::scan);
    Set<ObjectId> revisionIds = collectTips(view.refs()::scanReviewRefs);
    Set<ObjectId> missingIds = listMissingRevisions(project, view);
    if (!missingIds.isEmpty()) {
      if (isLost(project, view.log().state(), missingIds)) {
        revisionIds.removeAll(missingIds);
      } else {
        project.reportMissingObjects();
      }
    }
    tips.addAll(revisionIds);
    return tips;
  }

  /** Returns the commits that the review refs of {@code view} name, and this copy lacks. */
  public static Set<ObjectId> listMissingRevisions(ProjectObjects project, ProjectView view)
      throws IOException {
    return listMissingTips(project, view.refs()::scanReviewRefs);
  }

  static Set<ObjectId> listMissingTips(
      ProjectObjects project, BiConsumer<String, Predicate<RefState>> scanner) throws IOException {
    Set<ObjectId> missingIds = new LinkedHashSet<>();
    try (ObjectReader reader = project.newReader()) {
      scanner.accept(
          "",
          ref -> {
            ObjectId id = ObjectId.fromString(ref.getObjectId());
            try {
              if (!reader.has(id)) {
                missingIds.add(id);
              }
              return true;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
    return missingIds;
  }

  /** Objects are also absent during a project snapshot, and after a move to another shard. */
  private static boolean isLost(ProjectObjects project, LogState log, Set<ObjectId> ids) {
    return log.getNextSnapshotChunk() == 0
        && project.getShard().getMaintenance().getScrubber().isMissingInAllCopies(project, ids)
        && project.readLogState().getPosition() >= log.getPosition();
  }

  private static Set<ObjectId> collectTips(BiConsumer<String, Predicate<RefState>> scanner) {
    Set<ObjectId> tips = new LinkedHashSet<>();
    scanner.accept(
        "",
        ref -> {
          tips.add(ObjectId.fromString(ref.getObjectId()));
          return true;
        });
    return tips;
  }

  /** Packs everything that {@code tips} reach. A small closure has no blob packs. */
  public static Parts buildParts(ProjectObjects project, Collection<ObjectId> tips)
      throws IOException {
    List<StoredFile> blobPacks = new ArrayList<>();
    if (tips.isEmpty()) {
      return new Parts(blobPacks, ObjectPayload.getDefaultInstance());
    }
    long partBytes = Math.max(MIN_PART_BYTES, project.computeSizeBytes() / MAX_PART_COUNT);
    try (var _ = project.getShard().getResources().startTransfer();
        TieredObjectReader reader = project.newUnrestrictedReader()) {
      requirePresent(reader, tips);
      Reachability search = Reachability.withBitmaps(reader);
      ObjectSet closure = search.newSet();
      search.addReachable(tips, Set.of(), null, closure);
      OutgoingPack remainder = createPack(reader, closure);
      List<OutgoingPack> parts =
          createPack(reader, search.extractBlobs(closure)).splitBySize(partBytes);
      OutgoingPack withoutBlobs = createPack(reader, closure);
      if (parts.size() > 1 && withoutBlobs.countObjects() > 0) {
        remainder = withoutBlobs;
        for (OutgoingPack part : parts) {
          blobPacks.add(publishPack(part));
        }
      }
      return new Parts(
          blobPacks, ObjectPayload.newBuilder().addFiles(publishPack(remainder)).build());
    }
  }

  /** Returns a pack of exactly {@code ids}, without the objects that they refer to. */
  public static StoredFile packObjects(ProjectObjects project, Collection<ObjectId> ids)
      throws IOException {
    try (var _ = project.getShard().getResources().startTransfer();
        TieredObjectReader reader = project.newUnrestrictedReader()) {
      OutgoingPack pack = OutgoingPack.ofUnpruned(reader, ids);
      if (pack.countObjects() < ids.size()) {
        throw new IOException("Objects of a snapshot were pruned: " + project);
      }
      return publishPack(pack);
    }
  }

  /** Returns a pack of all objects of the project, unless it has none. */
  public static Optional<StoredFile> packAllObjects(ProjectObjects project) throws IOException {
    try (var _ = project.getShard().getResources().startTransfer();
        var _ = project.getShard().suspendFileDeletion();
        TieredObjectReader reader = project.newUnrestrictedReader()) {
      OutgoingPack pack = OutgoingPack.ofUnpruned(reader, Inventory.take(project).listAllIds());
      return pack.countObjects() == 0 ? Optional.empty() : Optional.of(publishPack(pack));
    }
  }

  public static List<ObjectId> listIds(ProjectObjects project, StoredFile pack) throws IOException {
    return List.copyOf(project.getSource().listIds(PackFiles.fromStoredFile(pack)));
  }

  private static void requirePresent(TieredObjectReader reader, Collection<ObjectId> ids)
      throws IOException {
    for (ObjectId id : ids) {
      if (!reader.has(id)) {
        throw new MissingObjectException(id, "object");
      }
    }
  }

  private static OutgoingPack createPack(TieredObjectReader reader, ObjectSet objects) {
    var pack = new OutgoingPack(reader, _ -> false);
    pack.addAll(objects);
    return pack;
  }

  private static StoredFile publishPack(OutgoingPack pack) throws IOException {
    return PackFiles.toStoredFile(pack.publish(PackInfo.Kind.RECEIVED, UnaryOperator.identity()));
  }

  /**
   * Lets the packs of a delivered {@link #buildPayload closure} be deleted before the next scrub.
   */
  public static void discardPayload(ProjectObjects project, ObjectPayload closure) {
    try {
      FileCleanup.deleteReplacedPacks(
          project,
          closure.getFilesList().stream()
              .filter(file -> file.getKind() == StoredFile.Kind.PACK)
              .map(PackFiles::fromStoredFile)
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the raw IDs that the first branches point to, up to {@code limit} distinct ones. */
  public static Set<ByteString> listBranchTips(ProjectObjects project, int limit) {
    Set<ByteString> ids = new LinkedHashSet<>();
    new RefView(new Tables(project.getShard().reader(), project.getProjectId()))
        .scan(
            RefNames.BRANCH_PREFIX,
            ref -> {
              ids.add(ByteString.fromHex(ref.getObjectId()));
              return ids.size() < limit;
            });
    return ids;
  }
}
