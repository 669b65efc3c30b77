package dev.legate.storage;

import com.google.protobuf.ByteString;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.ObjectPayload;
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
import java.util.Set;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;

/** Builds packs from the store for another site that lacks objects. */
public final class Closures {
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
        TieredObjectReader reader = project.newReader()) {
      for (ObjectId tip : tips) {
        if (!reader.has(tip)) {
          throw new MissingObjectException(tip, "object");
        }
      }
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
      var pack = new OutgoingPack(reader, _ -> false);
      pack.addAll(closure);
      if (pack.countObjects() > 0) {
        payload.addFiles(
            PackFiles.toStoredFile(pack.publish(PackInfo.Kind.RECEIVED, UnaryOperator.identity())));
      }
    }
    return payload.build();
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
