package dev.legate.core.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.alias.RescueAliases;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.Refs;
import dev.legate.core.review.ReviewStateMachine;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.rescue.ReviewRescue;
import java.util.List;

/**
 * Replays an orphan's ref updates by compare-and-set, or else saves them as rescue refs. The
 * updates of one record may be an atomic push or a merge, so they share one outcome.
 */
final class RefRescue {
  private final RescueContext rescue;
  private final CommandContext context;
  private final ProjectView view;
  private final List<RefChange> changes;

  RefRescue(RescueContext rescue) {
    this.rescue = rescue;
    this.context = rescue.context();
    this.view = context.view();
    this.changes =
        rescue.orphan().getRefChangesList().stream()
            // The merge queue builds its commits again.
            .filter(change -> !Protection.isQueueRef(view, change.getName()) && !isPresent(change))
            .toList();
  }

  /** Returns whether the orphan has ref updates, and all of them are now in this history. */
  boolean rescueRefs() {
    if (changes.isEmpty()) {
      return rescue.orphan().getRefChangesCount() > 0;
    }
    if (rescue.isWritePermitted() && changes.stream().allMatch(this::isReplayable)) {
      changes.forEach(this::replayChange);
      // The primary owns these branches now, and so continues their claims.
      rescue.orphan().getAliasesList().stream()
          .filter(alias ->
              changes.stream().anyMatch(change -> change.getName().equals(alias.getStoredRef())))
          .filter(this::isStoredRefFree)
          .forEach(alias -> context.emit(Change.newBuilder().setAlias(alias)));
      return true;
    }
    changes.forEach(this::saveChange);
    return false;
  }

  /** Moves the reviews of the replayed branches that the orphan's history did not have. */
  void updateOtherReviews() {
    for (RefChange change : changes) {
      if (RefNames.isBranch(change.getName()) && !change.getNewId().isEmpty()) {
        ReviewStateMachine.handleBranchUpdate(
            context,
            RefUpdate.newBuilder()
                .setName(change.getName())
                .setOldId(change.getOldId())
                .setNewId(change.getNewId())
                .build());
      }
    }
  }

  /** A user who pushes a deleted provisional branch again keeps its stored ref. */
  private boolean isStoredRefFree(BranchAlias alias) {
    return AliasView.findByStoredRef(view, alias.getStoredRef()).stream()
        .allMatch(row ->
            row.getState() == BranchAlias.State.DELETED
                && row.getUserId() == alias.getUserId()
                && row.getName().equals(alias.getName()));
  }

  private void replayChange(RefChange change) {
    RefChange.Builder replay = change.toBuilder().clearRecreation();
    if (change.getOriginalTimeMillis() == 0) {
      // 0 would mean that the update is no replay.
      replay.setOriginalTimeMillis(Math.max(1, rescue.orphan().getTimeMillis()));
    }
    Refs.update(context, replay);
  }

  /** The author may have pushed the same commit again at a surviving site. */
  private boolean isPresent(RefChange change) {
    return view.refs().getObjectId(change.getName()).equals(change.getNewId())
        || view.refs().listHistory(change.getName(), change.getVersion(), 1).stream()
            .anyMatch(entry ->
                entry.getOldId().equals(change.getOldId())
                    && entry.getNewId().equals(change.getNewId()));
  }

  private boolean isReplayable(RefChange change) {
    String name = change.getName();
    RefState current = view.refs().getState(name);
    return current.getVersion() + 1 == change.getVersion()
        && current.getObjectId().equals(change.getOldId())
        && (!view.isProtected(name) || belongsToOrphansHistory(current))
        && !ScopeQueries.isSiteScope(view, name)
        && view.leases().getOwner(name).equals(context.site())
        && (!change.getOldId().isEmpty() || (isCreatable(name) && !isRecreatedByAuthor(name)))
        && (!change.getNewId().isEmpty() || isDeletable(name));
  }

  /**
   * Returns whether the histories share no record, and the ref is absent or has a replay as its
   * tip.
   */
  private boolean belongsToOrphansHistory(RefState ref) {
    return rescue.orphan().getWholeHistory()
        && view.refs()
            .streamHistoryBackward(ref.getName())
            .limit(1)
            .allMatch(last -> last.getOriginalTimeMillis() != 0);
  }

  private boolean isCreatable(String name) {
    return view.refs().findConflictingRef(name).stream()
            .allMatch(conflicting -> isDeletedByOrphan(conflicting.getName()))
        && view.refs().stream(name + "/").allMatch(below -> isDeletedByOrphan(below.getName()))
        && view.leases().listRowsBelow(name).stream()
            .allMatch(row -> row.getSite().equals(context.site()));
  }

  /**
   * Returns whether {@code storedRef} is a provisional branch whose creator has pushed its name
   * again in this history. The alias of a replay would hide that later push.
   */
  private boolean isRecreatedByAuthor(String storedRef) {
    return rescue.orphan().getAliasesList().stream()
        .filter(alias -> alias.getStoredRef().equals(storedRef))
        .anyMatch(alias ->
            view.refs()
                .find(alias.getName())
                .flatMap(ref -> view.refs().findCreation(ref.getName()))
                .filter(creation -> creation.getUserId() == alias.getUserId())
                .isPresent());
  }

  private boolean isDeletedByOrphan(String name) {
    return changes.stream()
        .anyMatch(change -> change.getName().equals(name) && change.getNewId().isEmpty());
  }

  /** A review whose merge was not kept, or that has changed since, still needs its branch. */
  private boolean isDeletable(String name) {
    return !RefNames.isBranch(name)
        || new ReviewView(view)
            .listOpenBySource(RefNames.shortenBranch(name)).stream()
                .allMatch(review -> ReviewRescue.releasesSourceBranch(rescue, review));
  }

  private void saveChange(RefChange change) {
    if (change.getNewId().isEmpty()) {
      rescue.listUnappliedEdit("deletion of " + change.getName());
      return;
    }
    String rescueRef = rescue.saveCommit(change.getName(), change.getOldId(), change.getNewId());
    if (rescue.orphan().getActor().getUserId() != RescueContext.ADMINISTRATORS_ID) {
      rescue.notifyAuthor(change, rescueRef);
      RescueAliases.hideOtherBranch(context, rescue.orphan(), change, rescueRef);
    }
  }
}
