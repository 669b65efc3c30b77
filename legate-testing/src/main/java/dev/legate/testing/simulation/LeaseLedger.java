package dev.legate.testing.simulation;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.CommandOrBuilder;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Derives where each lease belongs from the accepted commands, independently of the state machine.
 * Only a grant, a push, a pin, a retirement or an admission moves a lease permanently. A recall, a
 * release or a merge must leave no trace, whether or not the request that caused it was accepted.
 */
final class LeaseLedger {
  private record RowVersion(String scope, long epoch, String site) {}

  /** Stands for whichever site is the primary. */
  private static final String ROLE = "";

  private final Map<RowVersion, String> expectedOwners = new HashMap<>();

  /** The scopes for which an accepted request, rather than a loan, has set a row. */
  private final Set<String> permanentScopes = new HashSet<>();

  LeaseLedger copy() {
    LeaseLedger copy = new LeaseLedger();
    copy.expectedOwners.putAll(expectedOwners);

    copy.permanentScopes.addAll(permanentScopes);
    return copy;
  }

  /** Checks that a push asks for leases only if its site knows of no reason to refuse it. */
  static void checkLoanIsUseful(ProjectView view, CommandOrBuilder command, Refusal refusal) {
    for (RefUpdate update : command.getPush().getUpdatesList()) {
      Violation.check(
          refusal.getRequiredScopesCount() == 0
              || view.refs().getObjectId(update.getName()).equals(update.getOldId()),
          "P6: a push with an outdated old ID for %s borrows %s",
          update.getName(),
          refusal.getRequiredScopesList());
    }
  }

  /** Notes a record that the site of {@code view} has just written for {@code command}. */
  void addRecord(ProjectView view, CommandOrBuilder command, ProjectRecord record) {
    for (Change change : record.getChangesList()) {
      if (change.hasLease()) {
        Lease row = change.getLease();
        boolean permanent =
            command.hasGrantLease()
                || command.hasPush()
                || command.hasClaimBranch()
                || isCededPermanently(command, row)
                || returnsSiteBranch(view, record, row)
                || row.getSite().equals(record.getOrigin())
                || (view.isPrimary() && !command.hasLendLease() && isPinnedToOwner(view, row));
        if (command.hasGrantLease()
            || command.hasProtect()
            || command.hasProtectDefaultBranch()
            || command.hasJoinSites()
            || isCededPermanently(command, row)
            || row.getClaimed()
            || (view.isPrimary() && isPinnedToOwner(view, row))) {
          permanentScopes.add(row.getScope());
        }
        String expected =
            permanent || row.getClaimed()
                ? getHomeSite(row)
                : getExpectedOwner(view, row.getScope(), row.getEpoch() - 1, record.getOrigin());
        boolean namesRole = row.getHolder() == Lease.Holder.ROLE;
        expectedOwners.put(
            new RowVersion(row.getScope(), row.getEpoch(), namesRole ? ROLE : row.getSite()),
            namesRole && row.getHomeSite().isEmpty() && expected.equals(row.getSite())
                ? ROLE
                : expected);
      } else if (change.getSite().hasHandedOver() && record.getProjectId() == view.projectId()) {
        checkBranchesStay(view);
      }
    }
  }

  /** Checks the primary's state once no request and no record is in flight. */
  void checkPlacement(ProjectView view) {
    Map<String, String> ownersByScope = new HashMap<>();
    view.leases()
        .scanRows(
            "",
            row -> {
              checkRowIsNeeded(view, row.getScope());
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
  }

  static void checkReviewsFollowBranches(ProjectView view) {
    ReviewView reviews = new ReviewView(view);
    reviews.listNumbers().stream()
        .map(reviews::getReview)
        .filter(Reviews::followsBranch)
        .forEach(review -> checkFollowsBranch(view, review));
  }

  /**
   * A handover takes along only the branches that are protected, borrowed or pinned, or that a site
   * has left behind.
   */
  private static void checkBranchesStay(ProjectView view) {
    view.refs().stream(RefNames.BRANCH_PREFIX)
        .map(RefState::getName)
        .filter(view.leases()::followsRole)
        .forEach(name ->
            Violation.check(
                Protection.findPatternBlockingGrant(view, name).isPresent()
                    || view.leases().findLoan(name).isPresent()
                    || view.leases().findAwaitedSite(name).isPresent()
                    || view.leases()
                        .findPin(name)
                        .filter(pin -> !pin.getSite().equals(view.site()))
                        .isPresent(),
                "the branch %s has left %s with the primary role",
                name,
                view.site()));
  }

  private void checkRowIsNeeded(ProjectView view, String scope) {
    Violation.check(
        permanentScopes.contains(scope)
            || Scopes.isReview(scope)
            || view.refs().getState(scope).getVersion() > 0
            || Protection.findPatternBlockingGrant(view, scope).isPresent(),
        "P6: %s has a row that no accepted request has set",
        scope);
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

  /** A claim, or a push that creates a borrowed name, can set a row that has yet to return. */
  private static String getHomeSite(Lease row) {
    return row.getHomeSite().isEmpty() ? row.getSite() : row.getHomeSite();
  }

  /** The row of a retired site counts as the primary's, without a new epoch. */
  private String getExpectedOwner(ProjectView view, String scope, long epoch, String site) {
    Stream<String> retiredSites =
        view.state().getSitesList().stream()
            .filter(member -> member.getRetired() && site.equals(view.state().getPrimary()))
            .map(SiteState::getName);
    return Stream.concat(Stream.of(site, ROLE), retiredSites)
        .flatMap(
            holder -> Stream.ofNullable(expectedOwners.get(new RowVersion(scope, epoch, holder))))
        .findFirst()
        .filter(expected -> !expected.equals(ROLE))
        .orElse(site);
  }

  /** A site that joins again gets the branches under its name, also those that are on loan. */
  private static boolean returnsSiteBranch(ProjectView view, ProjectRecord record, Lease row) {
    String site = getHomeSite(row);
    return row.getScope().startsWith(Scopes.ofSite(site) + "/")
        && (view.findSite(site).filter(SiteState::getRetired).isPresent()
            || record.getChangesList().stream()
                .map(Change::getSite)
                .anyMatch(change -> change.hasAdmitted() && change.getSite().equals(site)));
  }

  private static boolean isPinnedToOwner(ProjectView view, Lease row) {
    return view.leases()
        .findPin(row.getScope())
        .filter(pin -> pin.getScope().equals(row.getScope()) && pin.getSite().equals(row.getSite()))
        .isPresent();
  }

  /**
   * A claim moves its own name, as the forwarded creation of a branch does. It only borrows other
   * scopes.
   */
  private static boolean isCededPermanently(CommandOrBuilder command, Lease row) {
    return command.getCedeNames().getNamesList().contains(row.getScope())
        && row.getHomeSite().isEmpty()
        && !row.getTemporary();
  }
}
