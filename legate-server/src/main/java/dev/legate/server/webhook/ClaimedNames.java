package dev.legate.server.webhook;

import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.alias.PendingClaims;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.webhook.proto.DeliveryCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Announces a provisional branch under a name that can be fetched. Its first event waits for a
 * claim that is about to end. After a claim, its updates appear under the claimed name, and the
 * rename causes no event.
 */
final class ClaimedNames {
  /** Bounds the cursor. Further branches appear under their stored names, and are then renamed. */
  private static final int MAX_NAME_COUNT = 1000;

  /** By how much the clock of a node that serves fetches may be behind. */
  private static final long CLOCK_MARGIN_MILLIS = 500;

  private final ProjectView view;
  private final DeliveryCursor.Builder cursor;
  private final Map<String, String> namesByStoredRef;

  ClaimedNames(ProjectView view, DeliveryCursor.Builder cursor) {
    this.view = view;
    this.cursor = cursor;
    this.namesByStoredRef = new HashMap<>(cursor.getClaimedNamesMap());
  }

  /** Returns whether {@code records} create a branch whose claim can be expected to end soon. */
  boolean mustAwaitClaim(List<ProjectRecord> records, Federation federation, long nowMillis) {
    for (ProjectRecord record : records) {
      for (BranchAlias alias : record.getResult().getNewAliasesList()) {
        if (AliasView.findByStoredRef(view, alias.getStoredRef()).filter(alias::equals).isPresent()
            // Even in a cut, because a node that has yet to notice it can omit the branch from a
            // fetch.
            && (PendingClaims.isRecent(alias.getCreatedAtMillis(), nowMillis - CLOCK_MARGIN_MILLIS)
                || (federation.isConnected(alias.getSite())
                    && federation.isConnected(view.leases().getOwner(alias.getName()))
                    && PendingClaims.isRecent(findArrivalMillis(record), nowMillis)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns {@code record} as the hook sees it. Records must be passed in order. */
  ProjectRecord renameBranches(ProjectRecord record) {
    for (Change change : record.getChangesList()) {
      RefChange ref = change.getRef();
      if (ref.getClaim() && namesByStoredRef.remove(ref.getName()) != null) {
        return record.toBuilder().clearChanges().build();
      }
      // A batch that continues a record must not change the names of its earlier events.
      if (change.hasRef() && ref.getOldId().isEmpty() && cursor.getEventIndex() == 0) {
        namesByStoredRef.remove(ref.getName());
        if (namesByStoredRef.size() < MAX_NAME_COUNT && isClaimed(ref)) {
          namesByStoredRef.put(ref.getName(), ref.getProvisionalName());
          cursor.putClaimedNames(ref.getName(), ref.getProvisionalName());
        }
      }
    }
    if (namesByStoredRef.isEmpty()) {
      return record;
    }
    ProjectRecord.Builder renamed = record.toBuilder();
    renamed.getChangesBuilderList().forEach(this::renameInChange);
    return renamed.build();
  }

  /**
   * Forgets the branches whose claims were among the records, once all of their events are queued.
   */
  void updateCursor() {
    cursor.clearClaimedNames().putAllClaimedNames(namesByStoredRef);
  }

  private boolean isClaimed(RefChange creation) {
    return !creation.getProvisionalName().isEmpty()
        && view.refs()
            .streamHistory(creation.getName(), creation.getVersion())
            .filter(update -> update.getNewId().isEmpty())
            .findFirst()
            .filter(claim -> claim.getClaim() && !overtakesEarlierBranch(creation, claim))
            .isPresent();
  }

  /**
   * Returns whether the log has an update of an earlier branch with the claimed name after {@code
   * creation}. Under that name, the events of the two branches would be out of order.
   */
  private boolean overtakesEarlierBranch(RefChange creation, RefHistoryEntry claim) {
    long creationPosition =
        findPosition(
            view.refs().listHistory(creation.getName(), creation.getVersion(), 1).getFirst());
    return view.refs()
        .streamHistoryBackward(claim.getRenamedTo())
        .dropWhile(update ->
            !update.getSite().equals(claim.getSite())
                || update.getSequence() != claim.getSequence())
        .skip(1)
        .limit(1)
        .anyMatch(previous -> findPosition(previous) > creationPosition);
  }

  /** Returns 0 if the record of {@code update} is no longer in the log. */
  private long findPosition(RefHistoryEntry update) {
    return view.log()
        .findIndexEntry(update.getSite(), update.getSequence())
        .map(entry -> entry.getPosition())
        .orElse(0L);
  }

  private void renameInChange(Change.Builder change) {
    if (change.hasRef()) {
      change.getRefBuilder().setName(getName(change.getRef().getName()));
    } else if (change.getReview().hasUpdate()) {
      Review.Builder review = change.getReviewBuilder().getUpdateBuilder().getReviewBuilder();
      review
          .setSourceBranch(getBranchName(review.getSourceBranch()))
          .setTargetBranch(getBranchName(review.getTargetBranch()));
    }
  }

  private String getName(String ref) {
    return namesByStoredRef.getOrDefault(ref, ref);
  }

  private String getBranchName(String branch) {
    return RefNames.shortenBranch(getName(RefNames.BRANCH_PREFIX + branch));
  }

  /**
   * After a cut, a branch reaches the other sites long after its creation, just before its claim.
   */
  private long findArrivalMillis(ProjectRecord record) {
    return view.log()
        .findIndexEntry(record.getOrigin(), record.getSequence())
        .flatMap(entry -> view.log().find(entry.getPosition()))
        .map(logged -> logged.arrival().timeMillis())
        .orElse(0L);
  }
}
