package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_BAD;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.collect.Iterables;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a pack keeps the store closed under reachability: every object that a new object
 * points to is in the pack or in the store, with the right type. It reads no refs and no history.
 *
 * <p>Most entries of a new tree are unchanged from the parent commit. They are found by reading the
 * parent's trees along the changed paths, which saves a lookup for each and leaves the parent as
 * the only ID that another site must check.
 */
public final class ConnectivityCheck implements PackReceiver.ObjectListener, AutoCloseable {
  /** Keeps the payload within one Raft entry. */
  private static final int MAX_REQUIRED_ID_COUNT = 100_000;

  /** From this count on, a walk of the history pays, because each command repeats the IDs. */
  private static final int MIN_COUNT_FOR_WALK = 10_000;

  private static final int OLD_TREES_PER_NEW_TREE = 4;

  private static final int TYPE_FIELD = OBJECT_ID_LENGTH;
  private static final int REFERRER_FIELD = TYPE_FIELD + Integer.BYTES;

  /** Is 1 if a required object reaches the referent. */
  private static final int IMPLIED_FIELD = REFERRER_FIELD + OBJECT_ID_LENGTH;

  private record Referent(ObjectId id, int type, @Nullable ObjectId referrer) {}

  private final ObjectValidator validator;
  private final StagedPack pack;

  /** The objects that the pack did not have when another one pointed to them. */
  private final ObjectIdTable referents;

  private int oldTreeBudget;

  /** {@code isAllowed} selects the objects that need only be parsable. */
  public ConnectivityCheck(StagedPack pack, Predicate<ObjectId> isAllowed) {
    validator = new ObjectValidator(isAllowed);
    this.pack = pack;
    referents = new ObjectIdTable(pack.getDisk(), IMPLIED_FIELD + Integer.BYTES);
  }

  @Override
  public void onObject(ObjectId id, int type, byte[] content) throws IOException {
    validator.validate(
        id,
        type,
        content,
        (referent, referentType, _) -> {
          if (pack.findType(referent) != referentType) {
            addReferent(referent, referentType, id);
          }
        });

    if (type == OBJ_TREE) {
      oldTreeBudget += OLD_TREES_PER_NEW_TREE;
    }
  }

  /**
   * Returns stored objects whose presence makes the pack and {@code tips} complete.
   *
   * @param store reads the store alone
   * @throws RefusedException if an object is missing or has the wrong type
   */
  public List<ObjectId> findRequiredIds(
      ObjectSource source, TieredObjectReader store, Collection<? extends ObjectId> tips)
      throws IOException {
    for (ObjectId id : Iterables.concat(tips, pack.getStoredBases())) {
      addReferent(id, ObjectReader.OBJ_ANY, null);
    }
    BitSet external = new BitSet();
    for (int index = 0; index < referents.records.size(); index++) {
      source.getTask().checkpoint();
      Referent referent = getReferent(index);
      int type = pack.findType(referent.id());
      if (type == OBJ_BAD || pack.getStoredBases().contains(referent.id())) {
        external.set(index);
      } else {
        requireType(referent, type);
      }
    }
    markImplied(external, store);
    if (external.stream()
            .filter(index -> referents.records.getInt(index, IMPLIED_FIELD) == 0)
            .count()
        >= MIN_COUNT_FOR_WALK) {
      markAncestorsImplied(external, store);
    }
    List<ObjectId> requiredIds = new ArrayList<>();
    int requiredCount = 0;
    for (int index = external.nextSetBit(0); index >= 0; index = external.nextSetBit(index + 1)) {
      if (referents.records.getInt(index, IMPLIED_FIELD) == 0) {
        Referent referent = getReferent(index);
        requireType(referent, store.findType(referent.id()));
        if (++requiredCount <= MAX_REQUIRED_ID_COUNT) {
          requiredIds.add(referent.id());
        }
      }
    }
    if (requiredCount > MAX_REQUIRED_ID_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "pack refers to %d unrelated existing objects and the limit is %d; push the history in several parts"
              .formatted(requiredCount, MAX_REQUIRED_ID_COUNT));
    }
    try (ObjectReader reader = source.newReader(pack)) {
      validator.validateSpecialFiles(
          reader, id -> pack.findType(id) != OBJ_BAD && !pack.getStoredBases().contains(id));
    }
    return requiredIds;
  }

  @Override
  public void close() {
    referents.close();
  }

  private void addReferent(AnyObjectId id, int type, @Nullable ObjectId referrer)
      throws IOException {
    int index = referents.findIndex(id);
    if (index < 0) {
      index = referents.addRecord(id);
      referents.records.putInt(index, TYPE_FIELD, type);
      if (referrer != null) {
        referents.records.putId(index, REFERRER_FIELD, referrer);
      }
    } else if (type != ObjectReader.OBJ_ANY
        && type != referents.records.getInt(index, TYPE_FIELD)) {
      requireType(getReferent(index), type);
    }
  }

  private Referent getReferent(int index) {
    ObjectId referrer = referents.records.getId(index, REFERRER_FIELD);
    return new Referent(
        referents.records.getId(index, 0),
        referents.records.getInt(index, TYPE_FIELD),
        referrer.equals(ObjectId.zeroId()) ? null : referrer);
  }

  private void markImplied(BitSet external, ObjectReader store) throws IOException {
    Set<ObjectId> visitedTrees = new HashSet<>();
    Deque<ObjectId> changedTrees = new ArrayDeque<>();
    Referents.Visitor visitor =
        (id, type, mode) -> {
          if (type == OBJ_COMMIT) {
            return;
          }
          int index = referents.findIndex(id);
          Referent referent = index < 0 ? null : getReferent(index);
          if (referent != null) {
            requireType(referent, type);
            referents.records.putInt(index, IMPLIED_FIELD, 1);
          }
          // A subtree that a new tree still points to is unchanged, so nothing inside it is needed.
          boolean unchanged = referent != null && referent.referrer() != null && mode != 0;
          if (type == OBJ_TREE && !unchanged && visitedTrees.add(id.copy())) {
            changedTrees.add(id.copy());
          }
        };
    for (int index = external.nextSetBit(0); index >= 0; index = external.nextSetBit(index + 1)) {
      Referent referent = getReferent(index);
      if (referent.type() == OBJ_COMMIT && store.has(referent.id())) {
        ObjectLoader parent = store.open(referent.id());
        requireType(referent, parent.getType());
        Referents.visitAll(OBJ_COMMIT, parent.getCachedBytes(), visitor);
      }
    }
    for (int budget = oldTreeBudget; budget > 0 && !changedTrees.isEmpty(); budget--) {
      Referents.visitAll(
          OBJ_TREE, store.open(changedTrees.remove(), OBJ_TREE).getCachedBytes(), visitor);
    }
  }

  /** Leaves only the newest of the commits on one branch, as a push of many tags names them. */
  private void markAncestorsImplied(BitSet external, TieredObjectReader store) throws IOException {
    try (RevWalk walk = new RevWalk(store)) {
      walk.setRetainBody(false);
      for (int index = external.nextSetBit(0); index >= 0; index = external.nextSetBit(index + 1)) {
        ObjectId id = getReferent(index).id();
        if (store.findType(id) == OBJ_COMMIT) {
          walk.markStart(Arrays.asList(walk.parseCommit(id).getParents()));
        }
      }
      for (RevCommit ancestor = walk.next(); ancestor != null; ancestor = walk.next()) {
        int index = referents.findIndex(ancestor);
        if (index >= 0) {
          requireType(getReferent(index), OBJ_COMMIT);
          referents.records.putInt(index, IMPLIED_FIELD, 1);
        }
      }
    }
  }

  private static void requireType(Referent referent, int actualType) {
    if (actualType != OBJ_BAD
        && (referent.type() == actualType || referent.type() == ObjectReader.OBJ_ANY)) {
      return;
    }
    String expected =
        referent.type() == ObjectReader.OBJ_ANY ? "object" : Constants.typeString(referent.type());
    String origin = referent.referrer == null ? "" : ", needed by " + referent.referrer.name();
    throw new RefusedException(
        Code.INVALID,
        actualType == OBJ_BAD
            ? "incomplete pack: missing %s %s%s".formatted(expected, referent.id().name(), origin)
            : "invalid pack: %s is used both as a %s and as a %s"
                .formatted(referent.id().name(), expected, Constants.typeString(actualType)));
  }
}
