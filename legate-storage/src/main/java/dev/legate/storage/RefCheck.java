package dev.legate.storage;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.storage.ingest.Referents;
import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this copy has everything that its refs reach. It guards against mistakes of the
 * {@link PrunePlanner}, so it shares neither its selection of roots nor its walk.
 */
final class RefCheck {
  private static final int HEAP_BYTES_PER_ID = 48;
  private static final int HEAP_BYTES_PER_INCOMPLETE_REF = 256;

  /** The walk starts afresh after each ref that lacks an object other than its tip. */
  private static final int MAX_RESTART_COUNT = 100;

  /**
   * The outcome of a check.
   *
   * @param missingIdsByRef one missing object for each incomplete ref
   * @param missingIdsByTip the same objects, by the tip of the ref
   * @param reviewRefsWithoutTip the incomplete review refs whose missing object is their tip
   * @param neededIds the candidates that a ref reaches
   */
  record Result(
      SortedMap<String, ObjectId> missingIdsByRef,
      Map<ObjectId, ObjectId> missingIdsByTip,
      Set<String> reviewRefsWithoutTip,
      Set<ObjectId> neededIds) {
    boolean isComplete() {
      return missingIdsByRef.isEmpty();
    }

    void requireComplete() throws IOException {
      if (!isComplete()) {
        Map.Entry<String, ObjectId> first = missingIdsByRef.firstEntry();
        throw new IOException(
            "No object is dropped while a ref is incomplete: ref=%s, missingId=%s"
                .formatted(first.getKey(), first.getValue().name()));
      }
    }
  }

  private final TieredObjectReader reader;
  private final Set<ObjectId> candidates;
  private final Result result =
      new Result(new TreeMap<>(), new HashMap<>(), new HashSet<>(), new HashSet<>());
  private final ObjectSet visited;
  private final Deque<ObjectId> pending = new ArrayDeque<>();
  private @Nullable ObjectId missingId;
  private int reservedIdCount;
  private int restartCount;

  private RefCheck(TieredObjectReader reader, Set<ObjectId> candidates) throws IOException {
    this.reader = reader;
    this.candidates = candidates;
    visited = Reachability.withoutBitmaps(reader).newSet();
  }

  /** Walks the current refs, except during a project snapshot, whose refs precede their objects. */
  static Result checkRefs(ProjectObjects project) throws IOException {
    try (ShardSnapshot snapshot = project.getShard().openSnapshot()) {
      return checkRefs(project, snapshot, Set.of());
    }
  }

  /**
   * Like {@link #checkRefs}, but passes if only the tips of review refs are missing, and no copy in
   * the shard has one. Such a ref cannot be deleted, and reaches nothing on any node.
   *
   * @param candidates objects that are to be dropped. The walk reads them despite their tombstones.
   */
  static Result checkRefsBeforeDrop(
      ProjectObjects project, ShardSnapshot snapshot, Set<ObjectId> candidates) throws IOException {
    Result result = checkRefs(project, snapshot, candidates);
    Map<String, ObjectId> missingIdsByRef = result.missingIdsByRef();
    Set<ObjectId> missingIds = Set.copyOf(missingIdsByRef.values());
    return !missingIds.isEmpty()
            && result.reviewRefsWithoutTip().equals(missingIdsByRef.keySet())
            && project
                .getShard()
                .getMaintenance()
                .getScrubber()
                .isMissingInAllCopies(project, missingIds)
        ? new Result(new TreeMap<>(), Map.of(), Set.of(), result.neededIds())
        : result;
  }

  private static Result checkRefs(
      ProjectObjects project, ShardSnapshot snapshot, Set<ObjectId> candidates) throws IOException {
    var view = snapshot.getProjectView(project.getProjectId());
    try (TieredObjectReader reader = project.newUnrestrictedReader()) {
      reader.ignoreTombstones(candidates);
      RefCheck check = new RefCheck(reader, candidates);
      if (view.log().state().getNextSnapshotChunk() == 0) {
        RefView refs = view.refs();
        refs.scan("", check::checkRef);
        refs.scanReviewRefs("", check::checkRef);
      }
      return check.result;
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  /** Returns whether to continue with the next ref. */
  private boolean checkRef(RefState ref) {
    ObjectId tip = ObjectId.fromString(ref.getObjectId());
    missingId = null;
    try {
      visitObject(tip, TieredObjectReader.OBJ_ANY);
      while (missingId == null && !pending.isEmpty()) {
        ObjectLoader object = reader.openVerified(pending.removeFirst());
        if (object.getType() != OBJ_BLOB) {
          Referents.visitAll(
              object.getType(), object.getCachedBytes(), (id, type, _) -> visitObject(id, type));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (missingId != null) {
      reader.reserveHeap(HEAP_BYTES_PER_INCOMPLETE_REF);
      result.missingIdsByRef().put(ref.getName(), missingId);
      result.missingIdsByTip().put(tip, missingId);
      if (!missingId.equals(tip)) {
        // Some visited objects are incomplete.
        visited.clear();
        pending.clear();
        restartCount++;
      } else if (RefNames.isReviewRef(ref.getName())) {
        result.reviewRefsWithoutTip().add(ref.getName());
      }
    }
    return restartCount < MAX_RESTART_COUNT;
  }

  private void visitObject(AnyObjectId id, int expectedType) throws IOException {
    if (visited.contains(id)) {
      return;
    }
    if (!reader.has(id)) {
      missingId = id.copy();
      return;
    }
    visited.add(id);
    if (candidates.contains(id)) {
      result.neededIds().add(id.copy());
    }
    // Trees go first, so that the queue holds those of only one commit.
    if (expectedType == OBJ_COMMIT) {
      pending.addLast(id.copy());
    } else if (expectedType != OBJ_BLOB) {
      pending.addFirst(id.copy());
    }
    if (pending.size() > reservedIdCount) {
      reader.reserveHeap(HEAP_BYTES_PER_ID);
      reservedIdCount++;
    }
  }
}
