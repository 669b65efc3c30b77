package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.DelegationView;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.policy.NumberReservations;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.HandOver;
import dev.legate.core.proto.Handover;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * The steps of a switchover. The primary gives up its role with one record in each project, the
 * catalog first. No stream ends, so no record is lost and the review numbers continue.
 */
public final class Handovers {
  private Handovers() {}

  /** Does nothing in a project that has the term already. */
  public static void handOver(CommandContext context, HandOver request) {
    ProjectView view = context.view();
    Term term = request.getTerm();
    if (view.getTerm().equals(term) || Terms.isLaterHandover(view.getTerm(), term)) {
      return;
    }
    context.requirePrimary("the primary role");
    if (view.isFenced()
        || !Terms.isLaterHandover(term, view.getTerm())
        || !term.getFormerSite().equals(context.site())
        || term.getSite().equals(context.site())
        || context.requireSite(term.getSite()).getIncarnation() != term.getIncarnation()) {
      throw refuse("a promotion, a rejoin or another switchover has intervened");
    }
    requireCaughtUp(view, term.getSite());
    if (view.projectId() == ProjectView.CATALOG_ID) {
      requireUnchangedSites(view, request);
    } else {
      // Whether a project is closed is read from its primary's row.
      if (view.isClosed() && !view.isClosedEverywhere()) {
        throw refuse("a site has yet to confirm that the project is closed");
      }
      ReviewNumbers.reserveForFormerPrimary(
          context, NumberReservations.planAdmission(view, context.site()));
      assignRows(context);
    }
    Handover.Builder handover = Handover.newBuilder().setTerm(term);
    new TreeMap<>(view.log().state().getOutboxesMap())
        .forEach((peer, outbox) -> {
          if (!peer.equals(term.getSite())) {
            handover.putPositions(peer, VersionVectors.removeHashes(outbox.getAcknowledged()));
          }
        });
    Membership.emit(context, term.getSite(), SiteChange.newBuilder().setHandedOver(handover));
  }

  /** Does nothing unless the catalog is in the switchover that began {@code term}. */
  public static void finishSwitchover(CommandContext context, Term term) {
    context.requirePrimary("the primary role");
    ProjectView catalog = context.view();
    if (catalog.state().getSwitchoverUnfinished() && catalog.getEffectiveTerm().equals(term)) {
      Membership.emit(context, context.site(), SiteChange.newBuilder().setSwitchoverFinished(true));
    }
  }

  /** The project has no primary until {@code target} has received the whole outbox. */
  private static void requireCaughtUp(ProjectView view, String target) {
    if (!view.log().state().getStreamFault().isEmpty()) {
      throw refuse("the project's replication is stopped");
    }
    if (!Rejoins.hasCaughtUp(view, target)) {
      throw refuse("%s has yet to receive a backlog".formatted(target));
    }
  }

  private static void requireUnchangedSites(ProjectView catalog, HandOver request) {
    if (catalog.state().getSwitchoverUnfinished()) {
      throw refuse("the switchover to %s has not finished".formatted(catalog.site()));
    }
    for (SiteState member : catalog.state().getSitesList()) {
      if (member.getJoiningIncarnation() > 0) {
        throw refuse("%s is rejoining".formatted(member.getName()));
      }
    }
    if (!catalog.state().getSitesList().equals(request.getMembersList())) {
      throw refuse("the sites have changed; repeat the command");
    }
    if (new DelegationView(catalog.tables())
        .listInEffect().stream().anyMatch(Delegation::hasTransfer)) {
      throw refuse("a delegation of an earlier release is being revoked; repeat the command");
    }
  }

  /** Keeps this site's own branches here, and lets the protected ones follow the role. */
  private static void assignRows(CommandContext context) {
    ProjectView view = context.view();
    List<Lease> ownRows = new ArrayList<>();
    view.leases().scanRows("", row -> !row.getSite().equals(view.site()) || ownRows.add(row));
    for (Lease row : ownRows) {
      boolean namesRole = view.leases().followsRole(row.getScope());
      if (!namesRole && isProtected(view, row)) {
        LeaseRows.replaceHolder(context, row, Lease.Holder.ROLE);
      } else if (namesRole && isUsedLocally(view, row) && !isProtected(view, row)) {
        LeaseRows.replaceHolder(context, row, Lease.Holder.SITE);
      }
    }
  }

  private static boolean isProtected(ProjectView view, Lease row) {
    return Protection.findPatternBlockingGrant(view, row.getScope()).isPresent();
  }

  /**
   * A scope that is borrowed, or that awaits a site's admission, follows the role, because only the
   * primary returns it.
   */
  private static boolean isUsedLocally(ProjectView view, Lease row) {
    String scope = row.getScope();
    if (!row.getHomeSite().isEmpty()
        || row.getTemporary()
        || view.leases().findAwaitedSite(scope).isPresent()) {
      return false;
    }
    return view.leases()
        .findPin(scope)
        .map(pin -> pin.getSite().equals(view.site()))
        .orElseGet(() ->
            (RefNames.isBranch(scope) && view.refs().find(scope).isPresent())
                || Scopes.parseReviewNumber(scope)
                    .flatMap(new ReviewView(view)::findReview)
                    .filter(Reviews::isOpen)
                    .isPresent());
  }

  private static RefusedException refuse(String reason) {
    return new RefusedException(Code.CONFLICT, "the primary role cannot move: " + reason);
  }
}
