package dev.legate.core.policy;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.ProjectActivity;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.proto.ReviewRate;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads the part of a project's log that the primary has not analyzed yet, and plans the number
 * blocks and creation scopes that the sites should hold before the next cut.
 */
public final class ActivityAnalysis {
  private static final int MAX_RECORDS_PER_ANALYSIS = 10_000;

  /** A site that made this many consecutive writes is the only one that works on the project. */
  private static final int SOLE_WRITER_RECORD_COUNT = 10;

  private final ProjectView view;
  private final ProjectActivity.Builder activity;
  private final CreationScopes creations;

  public ActivityAnalysis(ProjectView view) {
    this.view = view;
    this.activity = StoredActivity.readActivity(view).toBuilder();
    this.creations = new CreationScopes(activity.getCreations());
    long firstPosition =
        Math.max(activity.getPosition(), view.log().state().getTrimmedPosition()) + 1;
    view.log()
        .scan(
            firstPosition,
            logged -> {
              addRecord(logged.record());
              activity.setPosition(logged.position());
              return logged.position() - firstPosition < MAX_RECORDS_PER_ANALYSIS;
            });
  }

  /** Returns whether {@code record} can change a plan. */
  public static boolean isRelevant(ProjectRecord record) {
    return record.getChangesList().stream()
            .anyMatch(change -> change.getNumbers().hasConsumed() || isBranchCreation(change))
        || isManualGrant(record);
  }

  public List<ReserveNumbers> planRefills() {
    List<ReserveNumbers> refills = new ArrayList<>();
    for (SiteState site : view.state().getSitesList()) {
      if (!site.getRetired() && !site.getName().equals(view.site())) {
        NumberReservations.planRefill(site, getRate(site.getName()))
            .ifPresent(count ->
                refills.add(
                    ReserveNumbers.newBuilder().setSite(site.getName()).setCount(count).build()));
      }
    }
    return refills;
  }

  /** Returns the scopes that are not at the site which the last saved analysis chose for them. */
  public static List<Lease> planScopeMoves(ProjectView view) {
    ProjectActivity activity = StoredActivity.readActivity(view);
    CreationScopes creations = new CreationScopes(activity.getCreations());
    Map<String, String> sitesByScope = creations.findMajoritySites();
    if (activity.getConsecutiveWriteCount() >= SOLE_WRITER_RECORD_COUNT
        && !creations.hasOtherCreators(Scopes.ALL_BRANCHES, activity.getLastWriterSite())) {
      sitesByScope.putIfAbsent(Scopes.ALL_BRANCHES, activity.getLastWriterSite());
    }
    return sitesByScope.entrySet().stream()
        .filter(move -> isDue(view, move.getKey(), move.getValue()))
        .map(move -> Lease.newBuilder().setScope(move.getKey()).setSite(move.getValue()).build())
        .toList();
  }

  /** Returns the write that makes the next analysis, on any node, continue after this one. */
  public LocalWrite toLocalWrite() {
    ByteString value = activity.setCreations(creations.toHistory()).build().toByteString();
    return LocalWrite.newBuilder()
        .addMutations(LocalMutation.newBuilder().setKey(StoredActivity.KEY).setValue(value))
        .build();
  }

  private void addRecord(ProjectRecord record) {
    for (Change change : record.getChangesList()) {
      if (change.getNumbers().hasConsumed()) {
        activity.putReviewRatesBySite(
            record.getOrigin(),
            NumberReservations.addReview(getRate(record.getOrigin()), record.getTimeMillis()));
      }
    }
    if (isManualGrant(record)) {
      record
          .getChangesList()
          .forEach(change -> creations.clearCreators(change.getLease().getScope()));
      activity.clearConsecutiveWriteCount();
    } else if (record.getChangesList().stream().anyMatch(Change::hasRef)) {
      boolean sameSite = record.getWriterSite().equals(activity.getLastWriterSite());
      activity
          .setLastWriterSite(record.getWriterSite())
          .setConsecutiveWriteCount(sameSite ? activity.getConsecutiveWriteCount() + 1 : 1);
    }
    // A push counts once, so that a mirror push of a thousand branches does not outvote a team.
    record.getChangesList().stream()
        .filter(ActivityAnalysis::isBranchCreation)
        .map(change -> change.getRef().getName())
        .filter(branch -> !view.isProtected(branch))
        .findFirst()
        .ifPresent(branch ->
            creations.addCreation(
                view, branch, record.getActor().getLogin(), record.getWriterSite()));
  }

  /** An administrator's decision holds until the sites have created new branches against it. */
  private static boolean isManualGrant(ProjectRecord record) {
    return record.getActor().getAdmin()
        && Scopes.isBranchScope(record.getChanges(0).getLease().getScope());
  }

  private static boolean isDue(ProjectView view, String scope, String site) {
    boolean due =
        view.leases()
            .findRow(scope)
            .map(row -> !row.getSite().equals(site) && row.getHomeSite().isEmpty())
            .orElseGet(() -> needsOwnRow(view, scope, site));
    return due
        && !view.isClosed()
        && view.refs().find(scope).isEmpty()
        && CreationScopes.isMovable(view, scope, site);
  }

  /**
   * A prefix gets its own row even at its current owner, so that it stays when refs/heads moves.
   * Below a pin it must move with that pin instead, and not with the primary role.
   */
  private static boolean needsOwnRow(ProjectView view, String scope, String site) {
    return !view.leases().getOwner(scope).equals(site)
        || !(scope.equals(Scopes.ALL_BRANCHES) || view.leases().hasStoredPin(scope));
  }

  private ReviewRate getRate(String site) {
    return activity.getReviewRatesBySiteOrDefault(site, ReviewRate.getDefaultInstance());
  }

  public static boolean isBranchCreation(Change change) {
    return RefNames.isBranch(change.getRef().getName()) && change.getRef().getOldId().isEmpty();
  }
}
