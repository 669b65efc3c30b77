package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BAD;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.collect.Iterables;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a pack keeps the store closed under reachability: every object that a new object
 * points to is in the pack or in the store, with the right type. It reads no refs and no history.
 *
 * <p>Most entries of a new tree are unchanged from the parent commit. They are found by reading the
 * parent's trees along the changed paths, which saves a lookup for each and leaves the parent as
 * the only ID that another site must check.
 */
public final class ConnectivityCheck implements PackReceiver.ObjectListener {
  /** Keeps the payload within one Raft entry. */
  private static final int MAX_REQUIRED_ID_COUNT = 20_000;

  private static final int OLD_TREES_PER_NEW_TREE = 4;
  private static final int HEAP_BYTES_PER_REFERENT = 48;

  private static final class Referent extends ObjectIdOwnerMap.Entry {
    private static final long serialVersionUID = 1L;

    final int type;
    final @Nullable ObjectId referrer;

    /** A required object reaches this one. */
    boolean implied;

    Referent(AnyObjectId id, int type, @Nullable ObjectId referrer) {
      super(id);
      this.type = type;
      this.referrer = referrer;
    }
  }

  private final ObjectValidator validator = new ObjectValidator();
  private final ObjectIdOwnerMap<Referent> referentsById = new ObjectIdOwnerMap<>();
  private final List<Referent> referents = new ArrayList<>();
  private final Reservation reservation;
  private int oldTreeBudget;

  public ConnectivityCheck(Reservation reservation) {
    this.reservation = reservation;
  }

  @Override
  public void onObject(ObjectId id, int type, byte[] content) throws IOException {
    validator.validate(
        id, type, content, (referent, referentType, _) -> addReferent(referent, referentType, id));

    if (type == OBJ_TREE) {
      oldTreeBudget += OLD_TREES_PER_NEW_TREE;
    }
  }

  /**
   * Returns stored objects whose presence makes {@code pack} and {@code tips} complete.
   *
   * @param store reads the store alone
   * @throws RefusedException if an object is missing or has the wrong type
   */
  public List<ObjectId> findRequiredIds(
      ObjectSource source,
      TieredObjectReader store,
      StagedPack pack,
      Collection<? extends ObjectId> tips)
      throws IOException {
    for (ObjectId id : Iterables.concat(tips, pack.getStoredBases())) {
      addReferent(id, ObjectReader.OBJ_ANY, null);
    }
    List<Referent> external = new ArrayList<>();
    for (Referent referent : referents) {
      StagedObject object = pack.find(referent);
      if (object == null || pack.getStoredBases().contains(referent)) {
        external.add(referent);
      } else {
        requireType(referent, object.getType());
      }
    }
    markImplied(external, store);

    List<ObjectId> requiredIds = new ArrayList<>();
    for (Referent referent : external) {
      if (!referent.implied) {
        requireType(referent, store.findType(referent));
        requiredIds.add(referent.copy());
      }
    }
    if (requiredIds.size() > MAX_REQUIRED_ID_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "pack refers to %d unrelated existing objects and the limit is %d; push the history in several parts"
              .formatted(requiredIds.size(), MAX_REQUIRED_ID_COUNT));
    }
    try (ObjectReader reader = source.newReader(pack)) {
      validator.validateGitmodules(reader);
    }
    return requiredIds;
  }

  private void addReferent(AnyObjectId id, int type, @Nullable ObjectId referrer) {
    Referent known = referentsById.get(id);
    if (known == null) {
      reservation.add(HEAP_BYTES_PER_REFERENT);
      var referent = new Referent(id, type, referrer);
      referentsById.add(referent);
      referents.add(referent);
    } else if (type != ObjectReader.OBJ_ANY) {
      requireType(known, type);
    }
  }

  private void markImplied(List<Referent> external, ObjectReader store) throws IOException {
    Set<ObjectId> visitedTrees = new HashSet<>();
    Deque<ObjectId> changedTrees = new ArrayDeque<>();
    Referents.Visitor visitor =
        (id, type, mode) -> {
          if (type == OBJ_COMMIT) {
            return;
          }
          Referent referent = referentsById.get(id);
          if (referent != null) {
            requireType(referent, type);
            referent.implied = true;
          }
          // A subtree that a new tree still points to is unchanged, so nothing inside it is needed.
          boolean unchanged = referent != null && referent.referrer != null && mode != 0;
          if (type == OBJ_TREE && !unchanged && visitedTrees.add(id.copy())) {
            changedTrees.add(id.copy());
          }
        };
    for (Referent referent : external) {
      if (referent.type == OBJ_COMMIT && store.has(referent)) {
        ObjectLoader parent = store.open(referent);
        requireType(referent, parent.getType());
        Referents.visitAll(OBJ_COMMIT, parent.getCachedBytes(), visitor);
      }
    }
    for (int budget = oldTreeBudget; budget > 0 && !changedTrees.isEmpty(); budget--) {
      Referents.visitAll(
          OBJ_TREE, store.open(changedTrees.remove(), OBJ_TREE).getCachedBytes(), visitor);
    }
  }

  private static void requireType(Referent referent, int actualType) {
    if (actualType != OBJ_BAD
        && (referent.type == actualType || referent.type == ObjectReader.OBJ_ANY)) {
      return;
    }
    String expected =
        referent.type == ObjectReader.OBJ_ANY ? "object" : Constants.typeString(referent.type);
    String origin = referent.referrer == null ? "" : ", needed by " + referent.referrer.name();
    throw new RefusedException(
        Code.INVALID,
        actualType == OBJ_BAD
            ? "incomplete pack: missing %s %s%s".formatted(expected, referent.name(), origin)
            : "invalid pack: %s is used both as a %s and as a %s"
                .formatted(referent.name(), expected, Constants.typeString(actualType)));
  }
}
