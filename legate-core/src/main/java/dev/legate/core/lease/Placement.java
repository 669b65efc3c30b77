package dev.legate.core.lease;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.LentReviews;
import dev.legate.core.ruleset.RulesetProtection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Derives the desired owner of each scope from the project's state alone, so a move that a cut or a
 * crash interrupted needs no memory of the request that started it.
 */
public final class Placement {
  /** {@code owner} equals {@code target} if the move only ends a loan or sets a first row. */
  public record Move(String scope, String owner, String target) {
    /** Returns the other party to the next step of {@code primary}. */
    public String getPeer(String primary) {
      return owner.equals(primary) ? target : owner;
    }
  }

  private Placement() {}

  /** Returns a move for each scope that is not with its desired owner. */
  public static List<Move> planMoves(ProjectView view) {
    if (!view.exists() || view.isClosed()) {
      return List.of();
    }
    Set<String> scopes = new TreeSet<>(view.leases().listScopesOnLoan());
    view.leases().listPins().forEach(pin -> scopes.add(pin.getScope()));
    LentReviews.listReviews(view).forEach(review -> scopes.add(Reviews.getScope(review)));
    for (ProtectionRule rule : view.state().getProtectionRulesList()) {
      Protection.listReservedPatterns(rule)
          .forEach(pattern -> scopes.addAll(Protection.listForeignScopes(view, pattern)));
    }
    scopes.addAll(RulesetProtection.listScopesWithoutRow(view));
    return scopes.stream().flatMap(scope -> planMove(view, scope).stream()).toList();
  }

  /** Returns empty if {@code scope} is in place, or a protection rule keeps it at the primary. */
  public static Optional<Move> planMove(ProjectView view, String scope) {
    String owner = ScopeQueries.getOwner(view, scope);
    Optional<String> branchOwner =
        ScopeQueries.findBranchReview(view, scope)
            .map(review -> view.leases().getOwner(Reviews.getSourceRef(review)));
    if (branchOwner.isPresent()) {
      return branchOwner
          .filter(target -> !target.equals(owner))
          .map(target -> new Move(scope, owner, target));
    }
    String primary = view.state().getPrimary();
    if (owner.equals(primary) && RulesetProtection.listScopesWithoutRow(view).contains(scope)) {
      return Optional.of(new Move(scope, owner, primary));
    }
    // A replica can own such a scope after a new ruleset, or if an earlier release read the rule's
    // pattern literally.
    if (Protection.findPatternBlockingGrant(view, scope).isPresent()) {
      return Optional.of(new Move(scope, owner, primary))
          .filter(_ -> !owner.equals(primary) && !ScopeQueries.isSiteScope(view, scope));
    }
    if (followsEnclosingScope(view, scope)) {
      return Optional.of(new Move(scope, owner, view.leases().getEnclosingOwner(scope)))
          .filter(move -> !move.target().equals(owner));
    }
    Optional<Lease> loan = view.leases().findRow(scope).filter(LeaseRows::isIndexedAsLoan);
    return view.leases()
        .findExactPin(scope)
        .map(LeasePin::getSite)
        .or(() -> loan.map(Lease::getHomeSite))
        .map(site -> view.findSite(site).map(SiteState::getRetired).orElse(true) ? primary : site)
        .filter(target -> !target.equals(owner) || loan.isPresent())
        .map(target -> new Move(scope, owner, target));
  }

  /** Takes this site's next step in the move of {@code scope}, if there is one. */
  public static void advanceMove(CommandContext context, String scope) {
    Optional<Move> move = planMove(context.view(), scope);
    if (move.isEmpty()) {
      return;
    }
    if (!context.view().isPrimary()) {
      Leases.release(context, scope);
    } else if (move.get().owner().equals(context.site())) {
      LeaseRows.setRow(
          context,
          Lease.newBuilder()
              .setScope(scope)
              .setSite(findRetiredLender(context.view(), scope).orElse(move.get().target()))
              .setTemporary(followsEnclosingScope(context.view(), scope))
              // Only a handoff between two replicas gives a loan a count.
              .setHandoffCount(
                  context.view().leases().findLoan(scope).map(Lease::getHandoffCount).orElse(0)));
    } else {
      Leases.recall(context, scope);
    }
  }

  /**
   * Returns the retired site to which a loan is due. A row that names it reads as the primary's
   * until the site's admission.
   */
  private static Optional<String> findRetiredLender(ProjectView view, String scope) {
    LeaseView leases = view.leases();
    return leases
        .findLoan(scope)
        .filter(loan -> !loan.getTemporary() && leases.findExactPin(scope).isEmpty())
        .filter(_ -> ScopeQueries.findBranchReview(view, scope).isEmpty())
        .map(Lease::getHomeSite)
        .filter(leases::isRetired);
  }

  private static boolean followsEnclosingScope(ProjectView view, String scope) {
    return view.leases().findRow(scope).filter(Lease::getTemporary).isPresent()
        && view.leases().findExactPin(scope).isEmpty();
  }
}
