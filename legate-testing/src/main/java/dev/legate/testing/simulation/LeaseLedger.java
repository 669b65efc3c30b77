package dev.legate.testing.simulation;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.CommandOrBuilder;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Derives where each lease belongs from the accepted commands, independently of the state machine.
 * Only a grant, a push, a pin or a retirement moves a lease permanently. A recall, a release or a
 * merge must leave no trace, whether or not the request that caused it was accepted.
 */
final class LeaseLedger {
  private record RowVersion(String scope, long epoch, String site) {}

  private final Map<RowVersion, String> expectedOwners = new HashMap<>();

  LeaseLedger copy() {
    LeaseLedger copy = new LeaseLedger();
    copy.expectedOwners.putAll(expectedOwners);
    return copy;
  }

  /** Notes a record that the site of {@code view} has just written for {@code command}. */
  void addRecord(ProjectView view, CommandOrBuilder command, ProjectRecord record) {
    for (Change change : record.getChangesList()) {
      if (change.hasLease()) {
        Lease row = change.getLease();
        boolean permanent =
            command.hasGrantLease()
                || command.hasPush()
                || row.getSite().equals(record.getOrigin())
                || (view.isPrimary() && !command.hasLendLease() && isPinnedToOwner(view, row));
        expectedOwners.put(
            new RowVersion(row.getScope(), row.getEpoch(), row.getSite()),
            permanent || row.getClaimed()
                ? getHomeSite(row)
                : getExpectedOwner(view, row.getScope(), row.getEpoch() - 1, record.getOrigin()));
      }
    }
  }

  /** Forgets the rows whose every copy was destroyed, because their epochs will be reused. */
  void removeDestroyedRows(List<SimulatedSite> sites) {
    expectedOwners
        .keySet()
        .removeIf(version ->
            sites.stream()
                .flatMap(site -> site.view().leases().findRow(version.scope()).stream())
                .noneMatch(row -> row.getEpoch() >= version.epoch()));
  }

  /** Checks the primary's state once no request and no record is in flight. */
  void checkPlacement(ProjectView view) {
    Map<String, String> ownersByScope = new HashMap<>();
    view.leases()
        .scanRows(
            "",
            row -> {
              ownersByScope.put(
                  row.getScope(),
                  getExpectedOwner(view, row.getScope(), row.getEpoch(), row.getSite()));
              return true;
            });
    for (LeasePin pin : view.leases().listPins()) {
      ownersByScope.put(pin.getScope(), pin.getSite());
    }
    ownersByScope.forEach((scope, expected) ->
        Violation.check(
            view.leases().getOwner(scope).equals(expected)
                || view.findSite(expected).orElseThrow().getRetired()
                || Protection.findPatternBlockingGrant(view, scope).isPresent(),
            "P6: %s is at %s, but the accepted requests put it at %s",
            scope,
            view.leases().getOwner(scope),
            expected));
    ReviewView reviews = new ReviewView(view);
    reviews.listNumbers().stream()
        .map(reviews::getReview)
        .filter(Reviews::followsBranch)
        .forEach(review -> checkFollowsBranch(view, review));
  }

  private static void checkFollowsBranch(ProjectView view, Review review) {
    String tipId = view.refs().getObjectId(Reviews.getSourceRef(review));
    Violation.check(
        view.leases().findRow(Scopes.ofReview(review.getNumber())).isEmpty()
            && (!Reviews.isOpen(review) || tipId.equals(Reviews.getHeadId(review))),
        "review %d does not follow its source branch %s",
        review.getNumber(),
        review.getSourceBranch());
  }

  /** A protection rule or a pin can keep a claimed scope from its delegate. */
  private static String getHomeSite(Lease row) {
    return row.getClaimed() && !row.getHomeSite().isEmpty() ? row.getHomeSite() : row.getSite();
  }

  /** The row of a retired site counts as the primary's, without a new epoch. */
  private String getExpectedOwner(ProjectView view, String scope, long epoch, String site) {
    Stream<String> retiredSites =
        view.state().getSitesList().stream()
            .filter(member -> member.getRetired() && site.equals(view.state().getPrimary()))
            .map(SiteState::getName);
    return Stream.concat(Stream.of(site), retiredSites)
        .flatMap(
            holder -> Stream.ofNullable(expectedOwners.get(new RowVersion(scope, epoch, holder))))
        .findFirst()
        .orElse(site);
  }

  private static boolean isPinnedToOwner(ProjectView view, Lease row) {
    return view.leases()
        .findPin(row.getScope())
        .filter(pin -> pin.getScope().equals(row.getScope()) && pin.getSite().equals(row.getSite()))
        .isPresent();
  }
}
