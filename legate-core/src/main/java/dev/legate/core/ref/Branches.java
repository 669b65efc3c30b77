package dev.legate.core.ref;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.BranchIdentity;
import dev.legate.core.proto.BranchLocation;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Assigns identities to branches, and finds a branch by its identity. */
public record Branches(Tables tables) {
  /** Keyed by (ref, absolute version) of the identity. Has no row for a branch that never moved. */
  private static final Table<BranchLocation> LOCATIONS =
      Table.ofMessages(0x6d, BranchLocation.parser());

  /** Returns the identity of the branch that has, or last had, the name of {@code state}. */
  public static BranchIdentity getIdentity(RefState state) {
    if (state.hasIdentity()) {
      return state.getIdentity();
    }
    return createIdentity(
        state.getName(),
        state.getObjectId().isEmpty()
            ? -state.getVersion()
            : Math.max(1, state.getRecreationVersion()));
  }

  /** The result keeps the {@code restoration_count} of {@code identity}. */
  public Branch getBranch(BranchIdentity identity) {
    RefState original = getRefs().getState(identity.getRef());
    if (isNameOf(original, identity)) {
      return toBranch(identity, original, RefHistoryEntry.getDefaultInstance());
    }
    Optional<BranchLocation> location = tables.find(LOCATIONS, toKey(identity));
    if (location.isPresent()) {
      return toBranch(
          identity, getRefs().getState(location.get().getRef()), location.get().getDeletion());
    }
    // A record of an earlier format has renamed or deleted the branch.
    return traceBranch(identity.getRef(), Math.abs(identity.getVersion()), _ -> List.of());
  }

  /**
   * Finds the branch that had {@code version} of {@code ref}, through the renames and restorations
   * of formats that stored no identity. It reads the updates since that version.
   *
   * @param listNewRefs returns the names that a deletion of format 4 may have been a rename to
   */
  public Branch traceBranch(
      String ref, long version, Function<RefHistoryEntry, List<String>> listNewRefs) {
    RefHistoryEntry lastDeletion = RefHistoryEntry.getDefaultInstance();
    int restorationCount = 0;
    while (true) {
      RefState state = getRefs().getState(ref);
      // A review that was rescued from a retired site can name an update that never arrived.
      long firstVersion = Math.max(1, Math.min(version, state.getVersion()));
      Optional<RefHistoryEntry> found =
          getRefs().streamHistory(ref, firstVersion).filter(Branches::isDeletion).findFirst();
      if (found.isEmpty()) {
        return toBranch(rewind(getIdentity(state), restorationCount), state, lastDeletion);
      }
      lastDeletion = found.get();
      if (lastDeletion.hasIdentity()) {
        return getBranch(rewind(lastDeletion.getIdentity(), restorationCount));
      }
      Optional<BranchIdentity> renamed = findRenamedRef(lastDeletion, listNewRefs);
      if (renamed.isPresent()) {
        ref = renamed.get().getRef();
        version = renamed.get().getVersion();
      } else if (isRestored(ref, lastDeletion)) {
        version = lastDeletion.getVersion() + 1;
        restorationCount++;
      } else {
        BranchIdentity identity = createIdentity(ref, -lastDeletion.getVersion());
        return toBranch(rewind(identity, restorationCount), state, lastDeletion);
      }
    }
  }

  /** Returns the identity that the state after {@code change} stores, if it needs one. */
  Optional<BranchIdentity> findNextIdentity(RefState previous, RefChange change) {
    if (change.getNewId().isEmpty()) {
      return Optional.of(getIdentity(previous));
    }
    if (!change.getOldId().isEmpty()) {
      return Optional.of(previous.getIdentity()).filter(_ -> previous.hasIdentity());
    }
    if (!change.getRenamedFrom().isEmpty()) {
      return Optional.of(getIdentity(getRefs().getState(change.getRenamedFrom())));
    }
    if (previous.getVersion() == 0) {
      return Optional.empty();
    }
    BranchIdentity deleted = getIdentity(previous);
    return getRefs().listHistory(previous.getName(), previous.getVersion(), 1).stream()
        .filter(deletion -> isRestoration(deletion, change.getNewId()))
        .map(_ ->
            deleted.toBuilder()
                .setRestorationCount(deleted.getRestorationCount() + 1)
                .setRestoredTipId(change.getNewId())
                .build())
        .findFirst();
  }

  /** Stores where the branch is after {@code deletion} of {@code ref}, which may be a rename. */
  static void putLocation(MutableTables tables, String ref, RefHistoryEntry deletion) {
    tables.put(
        LOCATIONS,
        toKey(deletion.getIdentity()),
        BranchLocation.newBuilder()
            .setRef(deletion.getRenamedTo().isEmpty() ? ref : deletion.getRenamedTo())
            .setDeletion(deletion)
            .build());
  }

  /** Returns the name and the version of the creation in the record of {@code deletion}. */
  private Optional<BranchIdentity> findRenamedRef(
      RefHistoryEntry deletion, Function<RefHistoryEntry, List<String>> listNewRefs) {
    List<String> newRefs =
        deletion.getRenamedTo().isEmpty()
            ? listNewRefs.apply(deletion)
            : List.of(deletion.getRenamedTo());
    return newRefs.stream()
        .flatMap(ref ->
            getRefs()
                .streamHistoryBackward(ref)
                .filter(update ->
                    update.getOldId().isEmpty()
                        && update.getSite().equals(deletion.getSite())
                        && update.getSequence() == deletion.getSequence())
                .limit(1)
                .map(creation -> createIdentity(ref, creation.getVersion())))
        .findFirst();
  }

  private boolean isRestored(String ref, RefHistoryEntry deletion) {
    return getRefs().listHistory(ref, deletion.getVersion() + 1, 1).stream()
        .anyMatch(creation ->
            creation.getRenamedFrom().isEmpty() && isRestoration(deletion, creation.getNewId()));
  }

  private static boolean isRestoration(RefHistoryEntry deletion, String newId) {
    return deletion.getRenamedTo().isEmpty() && deletion.getOldId().equals(newId);
  }

  private static boolean isDeletion(RefHistoryEntry update) {
    return update.getNewId().isEmpty();
  }

  private static boolean isNameOf(RefState state, BranchIdentity identity) {
    BranchIdentity current = getIdentity(state);
    return !state.getObjectId().isEmpty()
        && current.getRef().equals(identity.getRef())
        && current.getVersion() == identity.getVersion();
  }

  private static Branch toBranch(
      BranchIdentity identity, RefState state, RefHistoryEntry deletion) {
    boolean exists = isNameOf(state, identity);
    return new Branch(
        identity,
        state.getName(),
        exists,
        exists ? state.getObjectId() : deletion.getOldId(),
        deletion);
  }

  private static BranchIdentity rewind(BranchIdentity identity, int restorationCount) {
    return identity.toBuilder()
        .setRestorationCount(identity.getRestorationCount() - restorationCount)
        .build();
  }

  private static BranchIdentity createIdentity(String ref, long version) {
    return BranchIdentity.newBuilder().setRef(ref).setVersion(version).build();
  }

  private static Key toKey(BranchIdentity identity) {
    return Key.of(identity.getRef()).add(Math.abs(identity.getVersion()));
  }

  private RefView getRefs() {
    return new RefView(tables);
  }
}
