package dev.legate.core.ref;

import static dev.legate.core.InvariantViolationException.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasRows;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.proto.BranchIdentity;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The compare-and-set of one ref at its owner, and its replay at every site. */
public final class Refs {
  /** The number of latest writes whose sites decide where a branch's lease belongs. */
  private static final int RECENT_WRITER_COUNT = 8;

  private Refs() {}

  /**
   * Moves a ref that this site owns; the empty string stands for a missing ref. Branch protection
   * is the caller's concern.
   */
  public static void update(CommandContext context, String name, String oldId, String newId) {
    update(context, RefChange.newBuilder().setName(name).setOldId(oldId).setNewId(newId));
  }

  /** Completes {@code change} with its version and lease epoch, and emits it. */
  public static void update(CommandContext context, RefChange.Builder change) {
    String name = change.getName();
    String oldId = change.getOldId();
    Lease lease = context.view().leases().findLongestMatch(name);
    if (!lease.getSite().equals(context.site())) {
      throw RefusedException.forOtherOwner(name, lease.getSite());
    }
    RefState current = context.view().refs().getState(name);
    if (!current.getObjectId().equals(oldId)) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s is %s, expected %s; fetch first"
              .formatted(name, describeId(current.getObjectId()), describeId(oldId)));
    }
    if (oldId.equals(change.getNewId())) {
      return;
    }
    if (oldId.isEmpty()) {
      requireCreatable(context, name);
      change.setRecreation(current.getVersion() > 0);
    }
    if (RefNames.isBranch(name)) {
      AliasRows.prepareRefChange(context, change);
    }
    context.emit(
        Change.newBuilder()
            .setRef(change.setVersion(current.getVersion() + 1).setLeaseEpoch(lease.getEpoch())));
    if (RefNames.isBranch(name) && (!lease.getScope().equals(name) || lease.getTemporary())) {
      LeaseRows.setBranchRow(context, name, Protection.findLender(context.view(), lease), lease);
    }
  }

  public static void apply(ChangeContext context, RefChange change) {
    String name = change.getName();
    String origin = context.record().getOrigin();
    Lease lease = context.view().leases().findLongestMatch(name);
    checkInvariant(
        lease.getSite().equals(origin) && lease.getEpoch() == change.getLeaseEpoch(),
        "%s wrote %s at epoch %d, but %s owns it at epoch %d",
        origin,
        name,
        change.getLeaseEpoch(),
        lease.getSite(),
        lease.getEpoch());
    RefState previous = context.view().refs().getState(name);
    checkInvariant(
        change.getVersion() == previous.getVersion() + 1
            && change.getOldId().equals(previous.getObjectId()),
        "version %d of %s does not follow version %d",
        change.getVersion(),
        name,
        previous.getVersion());

    List<String> writers = previous.getRecentWriterSitesList();
    // A site that applied a record of an earlier format before its upgrade stored fewer fields.
    int formatVersion = context.record().getFormatVersion();
    Optional<BranchIdentity> identity =
        RefNames.isBranch(name) && formatVersion >= 6
            ? new Branches(context.tables()).findNextIdentity(previous, change)
            : Optional.empty();
    RefState.Builder state =
        RefState.newBuilder()
            .setName(name)
            .setObjectId(change.getNewId())
            .setVersion(change.getVersion())
            .setRecreationVersion(
                change.getRecreation() ? change.getVersion() : previous.getRecreationVersion())
            .setEverClaimed(previous.getEverClaimed() || change.getProvisionalVersion() > 0)
            .setUpdatedAtMillis(context.record().getTimeMillis())
            .addAllRecentWriterSites(
                writers.subList(
                    Math.max(0, writers.size() + 1 - RECENT_WRITER_COUNT), writers.size()))
            .addRecentWriterSites(context.record().getWriterSite());
    identity.ifPresent(state::setIdentity);
    RefState next = state.build();
    MutableTables tables = context.tables();
    Key key = Key.of(name);
    if (previous.getVersion() > 0 && !selectTable(previous).equals(selectTable(next))) {
      tables.delete(selectTable(previous), key);
    }
    tables.put(selectTable(next), key, next);
    RefHistoryEntry.Builder entry =
        RefHistoryEntry.newBuilder()
            .setVersion(change.getVersion())
            .setOldId(change.getOldId())
            .setNewId(change.getNewId())
            .setRenamedFrom(change.getRenamedFrom())
            .setMerge(change.getMerge())
            .setImported(change.getImported())
            .setRenamedTo(change.getRenamedTo())
            .setProvisionalName(change.getProvisionalName())
            .setClaim(change.getClaim())
            .setProvisionalVersion(change.getProvisionalVersion())
            .setOriginalTimeMillis(change.getOriginalTimeMillis())
            .setSite(origin)
            .setSequence(context.record().getSequence())
            .setUser(context.record().getActor().getLogin())
            .setUserId(context.record().getActor().getUserId())
            .setTimeMillis(context.record().getTimeMillis());
    if (formatVersion >= 7) {
      entry.setLogicalTime(context.record().getLogicalTime());
      if (change.getOldId().isEmpty()) {
        entry.putAllDependencies(new TreeMap<>(context.record().getDependenciesMap()));
      }
    }
    if (identity.isPresent() && change.getNewId().isEmpty()) {
      Branches.putLocation(tables, name, entry.setIdentity(identity.get()).build());
    }
    tables.put(RefView.HISTORY, key.add(change.getVersion()), entry.build());
    context.updateCounters(counters ->
        counters
            .setRefGeneration(counters.getRefGeneration() + 1)
            .setPushedAtMillis(computePushTime(context, counters))
            .setRefChecksum(
                toggleInChecksum(toggleInChecksum(counters.getRefChecksum(), previous), next)));
  }

  /** Points a ref under {@code refs/pull/} or {@code refs/changes/}, as a review change implies. */
  public static void putReviewRef(ChangeContext context, String name, String objectId) {
    context
        .tables()
        .put(
            RefView.REVIEW_REFS,
            Key.of(name),
            RefState.newBuilder().setName(name).setObjectId(objectId).build());
  }

  /** Counts a new revision as a push, because one to {@code refs/for/} has no ref change. */
  public static void advancePushTime(ChangeContext context) {
    context.updateCounters(state -> state.setPushedAtMillis(computePushTime(context, state)));
  }

  /** A maximum, because sites apply concurrent records in different orders. */
  private static long computePushTime(ChangeContext context, ProjectState.Builder state) {
    return context.record().getFormatVersion() >= 3
        ? Math.max(state.getPushedAtMillis(), context.record().getTimeMillis())
        : state.getPushedAtMillis();
  }

  /** Prevents {@code x} and {@code x/y} from both existing, even when two sites create them. */
  private static void requireCreatable(CommandContext context, String name) {
    Optional<RefState> conflicting = context.view().refs().findConflictingRef(name);
    if (conflicting.isPresent()) {
      throw new RefusedException(
          Code.ALREADY_EXISTS,
          "cannot create %s because %s exists".formatted(name, conflicting.get().getName()));
    }
    List<String> foreignScopes =
        context.view().leases().listRowsBelow(name).stream()
            .filter(row -> !row.getSite().equals(context.site()))
            .map(Lease::getScope)
            .toList();
    if (!foreignScopes.isEmpty()) {
      throw RefusedException.forRequiredLeases(
          foreignScopes,
          "cannot create %s while another site owns %s".formatted(name, foreignScopes.getFirst()));
    }
  }

  private static Table<RefState> selectTable(RefState ref) {
    return ref.getObjectId().isEmpty() ? RefView.DELETED_REFS : RefView.REFS;
  }

  private static ByteString toggleInChecksum(ByteString checksum, RefState ref) {
    if (ref.getVersion() == 0) {
      return checksum;
    }
    byte[] bytes =
        Hashing.sha256()
            .hashString(ref.getName() + ' ' + ref.getObjectId() + ' ' + ref.getVersion(), UTF_8)
            .asBytes();
    for (int index = 0; index < checksum.size(); index++) {
      bytes[index] ^= checksum.byteAt(index);
    }
    return ByteString.copyFrom(bytes);
  }

  private static String describeId(String objectId) {
    return objectId.isEmpty() ? "absent" : "at " + objectId;
  }
}
