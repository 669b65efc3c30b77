package dev.legate.core.lease;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.merge.ReviewLoans;
import java.util.List;
import java.util.Optional;

/**
 * Grants, recalls and releases. Only a scope's owner sets its row, and each step sets exactly one
 * row, so steps that different sites take concurrently commute.
 *
 * <p>Only a grant moves a scope permanently. A scope that moves because a request needs it is on
 * loan, and {@link Placement} returns it whatever becomes of that request.
 */
public final class Leases {
  private Leases() {}

  /** Gives {@code scope} to {@code site}. An administrator's grant takes the scope's pin along. */
  public static void grant(CommandContext context, String scope, String site) {
    context.requirePrimary("the lease table");
    ProjectView view = context.view();
    requireIndependentScope(view, scope);
    context.requireSite(site);
    Lease current = view.leases().findLongestMatch(scope);
    boolean granted =
        current.getSite().equals(site)
            && current.getHomeSite().isEmpty()
            && !current.getTemporary()
            && view.leases().findAwaitedSite(scope).isEmpty()
            && (current.getScope().equals(scope) || !site.equals(context.site()));
    if (!granted) {
      requireTransferable(view, scope, site);
      LeaseRows.setRow(context, scope, site);
    }
    if (context.actor().getAdmin()) {
      view.leases()
          .findStoredPin(scope)
          .ifPresent(pin -> pin(context, pin.toBuilder().setSite(site).build()));
    }
  }

  /** Gives {@code scope} to {@code site} for the duration of one request. */
  public static void lend(CommandContext context, String scope, String site) {
    context.requirePrimary("the lease table");
    requireValidScope(context.view(), scope);
    context.requireSite(site);
    if (!ScopeQueries.getOwner(context.view(), scope).equals(site)) {
      requireTransferable(context.view(), scope, site);
      transferLoan(context, scope, site);
    }
  }

  /** Asks the replica that owns {@code scope} to release it. */
  public static void recall(CommandContext context, String scope) {
    context.requirePrimary("the lease table");
    requireValidScope(context.view(), scope);
    String owner = ScopeQueries.getOwner(context.view(), scope);
    if (!owner.equals(context.site())) {
      context.emit(
          Change.newBuilder().setLeaseRecalled(Lease.newBuilder().setScope(scope).setSite(owner)));
    }
  }

  /** Lends {@code scope} to the primary, if this site is a replica and owns it. */
  public static void release(CommandContext context, String scope) {
    ProjectView view = context.view();
    if (!view.isPrimary() && ScopeQueries.getOwner(view, scope).equals(context.site())) {
      requireValidScope(view, scope);
      transferLoan(context, scope, view.state().getPrimary());
    }
  }

  /**
   * Moves a scope of this site one step towards {@code site}, which is about to create a branch. A
   * scope whose desired owner is another site is only lent.
   */
  public static void cede(CommandContext context, String scope, String site, boolean permanent) {
    ProjectView view = context.view();
    String nextSite = view.isPrimary() ? site : view.state().getPrimary();
    if (permanent
        && Protection.findLender(view, view.leases().findLongestMatch(scope)).isEmpty()
        && view.leases().findPin(scope).map(pin -> pin.getSite().equals(site)).orElse(true)) {
      LeaseRows.setRow(context, scope, nextSite);
    } else {
      transferLoan(context, scope, nextSite);
    }
  }

  /** Releases the scopes that {@code changes} recall from this site. */
  public static void answerRecalls(CommandContext context, List<Change> changes) {
    for (Change change : changes) {
      if (change.getLeaseRecalled().getSite().equals(context.site())) {
        release(context, change.getLeaseRecalled().getScope());
      }
    }
  }

  public static void pin(CommandContext context, LeasePin pin) {
    context.requirePrimary("the lease table");
    requireIndependentScope(context.view(), pin.getScope());
    if (!pin.getSite().isEmpty()) {
      context.requireSite(pin.getSite());
    }
    LeasePin current =
        context
            .view()
            .leases()
            .findStoredPin(pin.getScope())
            .orElse(pin.toBuilder().clearSite().build());
    // An automatic pin that raced with an administrator's must not replace it.
    boolean overridden =
        pin.getAutomatic()
            && !current.getAutomatic()
            && !context.view().leases().isRetired(current.getSite());
    if (!current.equals(pin) && !overridden) {
      context.emit(Change.newBuilder().setPin(pin));
    }
  }

  /** Sets a row that moves {@code scope} to {@code site} until {@link Placement} returns it. */
  public static void transferLoan(CommandContext context, String scope, String site) {
    ScopeQueries.findBranchReview(context.view(), scope)
        .filter(review -> !review.hasLoan())
        .ifPresent(review -> ReviewLoans.startLoan(context, review));
    LeaseView leases = context.view().leases();
    String homeSite =
        leases
            .findLoan(scope)
            .map(Lease::getHomeSite)
            .or(() -> leases.findAwaitedSite(scope))
            .orElse(context.site());
    boolean temporary =
        leases.findRow(scope).map(Lease::getTemporary).orElse(!Scopes.isReview(scope));
    LeaseRows.setRow(
        context,
        Lease.newBuilder()
            .setScope(scope)
            .setSite(site)
            .setHomeSite(homeSite.equals(site) ? "" : homeSite)
            .setTemporary(temporary));
  }

  private static void requireTransferable(ProjectView view, String scope, String site) {
    Optional<BranchPattern> blocking = Protection.findPatternBlockingGrant(view, scope);
    if (blocking.isPresent() && !site.equals(view.site())) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s stays at the primary because the pattern %s protects names in it"
              .formatted(scope, blocking.get().pattern()));
    }
    String owner = ScopeQueries.getOwner(view, scope);
    if (!owner.equals(view.site())) {
      throw RefusedException.forRequiredLeases(
          List.of(scope), "%s must first be recalled from %s".formatted(scope, owner));
    }
  }

  private static void requireIndependentScope(ProjectView view, String scope) {
    requireValidScope(view, scope);
    if (ScopeQueries.findBranchReview(view, scope).isPresent()) {
      throw new RefusedException(
          Code.NOT_FOUND,
          "%s is not a scope; a review with a source branch follows that branch's lease"
              .formatted(scope));
    }
  }

  private static void requireValidScope(ProjectView view, String scope) {
    if (Scopes.isReview(scope)) {
      if (view.leases().findRow(scope).isEmpty()
          && ScopeQueries.findBranchReview(view, scope).isEmpty()) {
        throw new RefusedException(Code.NOT_FOUND, "%s names no review".formatted(scope));
      }
    } else if (!Scopes.isTreeScope(scope)
        || scope.length() > RefNames.MAX_LENGTH
        || (scope + "/").contains("//")
        || Scopes.getNamePrefix(scope).contains("*")
        || !Scopes.listSelfAndAncestors(scope).contains(scope)) {
      throw new RefusedException(
          Code.INVALID,
          "scope \"%s\" is not refs/heads, refs/tags or lfs/locks, a path below them, a prefix of up to four words that ends in -* or _*, or reviews/NUMBER"
              .formatted(scope));
    }
  }
}
