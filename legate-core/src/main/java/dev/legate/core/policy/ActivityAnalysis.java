package dev.legate.core.policy;

import com.google.protobuf.ByteString;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads the part of a project's log that the primary has not analyzed yet, and plans the number
 * blocks and creation scopes that the sites should hold before the next cut.
 */
public final class ActivityAnalysis {
  private static final String KEY = "federation/activity";
  private static final int MAX_RECORDS_PER_ANALYSIS = 10_000;

  /** A site that made this many consecutive writes is the only one that works on the project. */
  private static final int SOLE_WRITER_RECORD_COUNT = 10;

  private static final int SOLE_WRITER_SCAN_LIMIT = 100;

  private final ProjectView view;
  private final ProjectActivity.Builder activity;
  private final CreationScopes creations;

  /** For each scope with a new branch, the site that created the last one. */
  private final Map<String, String> lastCreatorsByScope = new TreeMap<>();

  public ActivityAnalysis(ProjectView view) {
    this.view = view;
    this.activity = readActivity(view).toBuilder();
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

  /** Returns the result of the last saved analysis. */
  public static ProjectActivity readActivity(ProjectView view) {
    return Messages.readLocal(view, KEY, ProjectActivity.parser());
  }

  /** Returns whether {@code record} can change a plan. */
  public static boolean isRelevant(ProjectRecord record) {
    return record.getChangesList().stream()
        .anyMatch(change ->
            change.getNumbers().hasConsumed()
                || change.getSite().hasIncarnation()
                || isBranchCreation(change));
  }

  public List<ReserveNumbers> planRefills(NumberReservations policy) {
    List<ReserveNumbers> refills = new ArrayList<>();
    for (SiteState site : view.state().getSitesList()) {
      if (!site.getRetired() && !site.getName().equals(view.site())) {
        policy
            .planRefill(ReviewNumbers.getLatestIncarnation(site), getRate(site.getName()))
            .ifPresent(count ->
                refills.add(
                    ReserveNumbers.newBuilder().setSite(site.getName()).setCount(count).build()));
      }
    }
    return refills;
  }

  /** Returns the scopes to move. A row set after {@code movedBeforeMillis} stays where it is. */
  public List<Lease> planScopeMoves(long movedBeforeMillis) {
    Map<String, String> sitesByScope = new TreeMap<>(lastCreatorsByScope);
    sitesByScope
        .entrySet()
        .removeIf(move -> !creations.hasMajority(move.getKey(), move.getValue()));
    findSoleWriter()
        .filter(site -> !creations.hasOtherCreators(Scopes.ALL_BRANCHES, site))
        .ifPresent(site -> sitesByScope.putIfAbsent(Scopes.ALL_BRANCHES, site));
    return sitesByScope.entrySet().stream()
        .map(move -> Lease.newBuilder().setScope(move.getKey()).setSite(move.getValue()).build())
        .filter(move -> isDue(move.getScope(), move.getSite(), movedBeforeMillis))
        .toList();
  }

  /** Returns the write that makes the next analysis, on any node, continue after this one. */
  public LocalWrite toLocalWrite() {
    ByteString value = activity.setCreations(creations.toHistory()).build().toByteString();
    return LocalWrite.newBuilder()
        .addMutations(LocalMutation.newBuilder().setKey(KEY).setValue(value))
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
    // A push counts once, so that a mirror push of a thousand branches does not outvote a team.
    record.getChangesList().stream()
        .filter(ActivityAnalysis::isBranchCreation)
        .map(change -> change.getRef().getName())
        .filter(branch -> !view.isProtected(branch))
        .findFirst()
        .ifPresent(branch -> addCreation(branch, record));
  }

  private void addCreation(String branch, ProjectRecord record) {
    String site = record.getWriterSite();
    for (String scope : creations.addCreation(view, branch, record.getActor().getLogin(), site)) {
      lastCreatorsByScope.put(scope, site);
    }
  }

  private boolean isDue(String scope, String site, long movedBeforeMillis) {
    // A prefix gets its own row even at its current owner, so that it stays when refs/heads moves.
    boolean due =
        view.leases()
            .findRow(scope)
            .map(row -> !row.getSite().equals(site) && row.getSinceMillis() <= movedBeforeMillis)
            .orElse(!scope.equals(Scopes.ALL_BRANCHES) || !site.equals(view.site()));
    return due && view.refs().find(scope).isEmpty() && CreationScopes.isMovable(view, scope, site);
  }

  private Optional<String> findSoleWriter() {
    List<String> writers = new ArrayList<>();
    view.log()
        .scanBackward(
            activity.getPosition(),
            logged -> {
              if (logged.record().getChangesList().stream().anyMatch(Change::hasRef)) {
                writers.add(logged.record().getWriterSite());
              }
              return writers.size() < SOLE_WRITER_RECORD_COUNT
                  && activity.getPosition() - logged.position() < SOLE_WRITER_SCAN_LIMIT;
            });
    return writers.size() == SOLE_WRITER_RECORD_COUNT && Set.copyOf(writers).size() == 1
        ? Optional.of(writers.getFirst())
        : Optional.empty();
  }

  private ReviewRate getRate(String site) {
    return activity.getReviewRatesBySiteOrDefault(site, ReviewRate.getDefaultInstance());
  }

  private static boolean isBranchCreation(Change change) {
    return RefNames.isBranch(change.getRef().getName()) && change.getRef().getOldId().isEmpty();
  }
}
