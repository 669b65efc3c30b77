package dev.legate.core.alias;

import static dev.legate.core.alias.NameAvailability.isAvailable;
import static dev.legate.core.alias.NameAvailability.listMissingScopes;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Leases;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.BranchAlias.State;
import dev.legate.core.proto.CedeNames;
import dev.legate.core.proto.ClaimBranch;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.ref.PushHandler;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewStateMachine;
import dev.legate.core.review.ReviewView;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives a provisional branch its name in two steps: the owners of the name cede its leases, and the
 * branch's owner then renames it. Both are ordinary changes of leases and refs, so safety does not
 * depend on their order or on the aliases.
 */
public final class BranchClaims {
  private BranchClaims() {}

  public static void cedeNames(CommandContext context, CedeNames request) {
    ProjectView view = context.view();
    String claimant = context.requireSite(request.getSite()).getName();
    request.getNamesList().stream()
        .limit(1)
        .filter(name -> isAvailable(view, name, claimant))
        .flatMap(name -> listMissingScopes(view, name, claimant).stream().limit(1))
        .forEach(context::requireOwner);

    for (String name : request.getNamesList()) {
      if (!isAvailable(view, name, claimant)) {
        continue;
      }
      // Scopes move in order, so no two claims take one from each other in turn.
      for (String scope : listMissingScopes(view, name, claimant)) {

        if (view.leases().getOwner(scope).equals(context.site())
            && !isHeldForClaim(view, scope)
            && (scope.equals(name) || !isClaimedByOtherSite(view, scope, claimant))) {
          Leases.cede(context, scope, claimant, /* permanent= */ scope.equals(name));
        }
        if (!view.leases().getOwner(scope).equals(claimant)) {
          break;
        }
      }
    }
  }

  public static void claimBranch(CommandContext context, ClaimBranch claim) {
    ProjectView view = context.view();
    Optional<BranchAlias> pending =
        AliasView.findByStoredRef(view, claim.getStoredRef())
            .filter(alias -> alias.getState() == State.PROVISIONAL)
            // The stored ref may have passed to another branch since the claim was planned.
            .filter(alias ->
                alias.getName().equals(claim.getName())
                    && alias.getUserId() == context.actor().getUserId());
    if (pending.isEmpty()) {
      return;
    }
    BranchAlias alias = pending.get();
    context.requireOwner(alias.getStoredRef());
    if (claim.getAbandon() || !isAvailable(view, alias.getName(), context.site())) {
      abandonClaim(context, alias);
    } else if (listMissingScopes(view, alias.getName(), context.site()).isEmpty()) {
      String tipId = view.refs().getObjectId(alias.getStoredRef());
      // An atomic push returns a name that was only lent.
      Push.Builder rename = Push.newBuilder().setAtomic(true);
      rename
          .addUpdatesBuilder()
          .setName(alias.getStoredRef())
          .setOldId(tipId)
          .setRenamedTo(alias.getName());
      rename.addUpdatesBuilder().setName(alias.getName()).setNewId(tipId);
      PushHandler.handleUpdates(context, rename.build());
    } else {
      throw new RefusedException(
          Code.CONFLICT, "%s has not been ceded to %s".formatted(alias.getName(), context.site()));
    }
  }

  /**
   * Returns whether this site keeps {@code scope} for a claim of its own: of that name, of a name
   * in it, or of a directory of it that needs nothing more. Any other claim of a directory yields,
   * so no two sites wait for each other.
   */
  private static boolean isHeldForClaim(ProjectView view, String scope) {
    Predicate<BranchAlias> ownsBranchAndName =
        alias ->
            Stream.of(alias.getStoredRef(), alias.getName())
                .map(view.leases()::getOwner)
                .allMatch(view.site()::equals);
    return PendingClaims.streamByName(view, scope).anyMatch(ownsBranchAndName)
        || PendingClaims.streamBelow(view, scope).anyMatch(ownsBranchAndName)
        || RefNames.listSelfAndAncestors(scope).stream()
            .flatMap(directory -> PendingClaims.streamByName(view, directory))
            .filter(ownsBranchAndName)
            .anyMatch(alias -> listMissingScopes(view, alias.getName(), view.site()).isEmpty());
  }

  /** A name that passes through the primary to a third site must not turn back on its way. */
  private static boolean isClaimedByOtherSite(ProjectView view, String scope, String claimant) {
    return PendingClaims.streamByName(view, scope)
        .anyMatch(alias -> !view.leases().getOwner(alias.getStoredRef()).equals(claimant));
  }

  private static void abandonClaim(CommandContext context, BranchAlias alias) {
    AliasRows.setState(context, alias, State.UNCLAIMED);
    String storedBranch = RefNames.shortenBranch(alias.getStoredRef());
    Attention attention =
        Attention.newBuilder()
            .setUser(ReviewUser.newBuilder().setId(alias.getUserId()).setLogin(alias.getLogin()))
            .setRequired(true)
            .setReason("the name of the source branch was not available")
            .build();
    for (Review review : new ReviewView(context.view()).listOpenBySource(storedBranch)) {
      ReviewStateMachine.handle(
          context,
          ReviewCommand.newBuilder()
              .setNumber(review.getNumber())
              .setSetAttention(attention)
              .build());
    }
  }
}
