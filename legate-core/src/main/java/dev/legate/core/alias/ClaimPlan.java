package dev.legate.core.alias;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.CedeNames;
import dev.legate.core.proto.ClaimBranch;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The next step of each of a site's provisional branches in one project. It follows from the state
 * alone, so a claim that a cut or a crash has interrupted needs no memory.
 *
 * @param ready the branches whose claim this site can decide now
 * @param waitingByOwner the other branches, by the site that has their next lease
 */
public record ClaimPlan(List<BranchAlias> ready, Map<String, List<BranchAlias>> waitingByOwner) {
  public static ClaimPlan create(ProjectView view) {
    ClaimPlan plan = new ClaimPlan(new ArrayList<>(), new TreeMap<>());
    Set<String> names = new HashSet<>();
    for (BranchAlias alias : PendingClaims.listOwn(view)) {
      // The oldest branch of a name goes first. Ordering "x" and "x/y" too could deadlock two
      // sites.
      if (!isBeingRescued(view, alias) && names.add(alias.getName())) {
        findNextOwner(view, alias)
            .map(owner -> plan.waitingByOwner.computeIfAbsent(owner, _ -> new ArrayList<>()))
            .orElse(plan.ready)
            .add(alias);
      }
    }
    return plan;
  }

  /** A rescue takes several commands, and its later orphans name the branch as it was stored. */
  private static boolean isBeingRescued(ProjectView view, BranchAlias alias) {
    return view.findSite(alias.getSite())
            .filter(site -> !ProjectView.isStoring(site) && site.getJoiningIncarnation() != 0)
            .isPresent()
        && view.refs()
            .streamHistoryBackward(alias.getStoredRef())
            .limit(1)
            .anyMatch(last -> last.getOriginalTimeMillis() != 0);
  }

  /** Returns the site from which {@code alias} needs a lease, unless its claim is ready. */
  public static Optional<String> findNextOwner(ProjectView view, BranchAlias alias) {
    return NameAvailability.listMissingScopes(view, alias.getName(), view.site()).stream()
        .findFirst()
        .filter(_ -> NameAvailability.isAvailable(view, alias.getName(), view.site()))
        .map(view.leases()::getOwner);
  }

  public static Command.Builder toCession(String site, List<BranchAlias> waiting) {
    CedeNames.Builder names = CedeNames.newBuilder().setSite(site);
    waiting.forEach(alias -> names.addNames(alias.getName()));
    return Command.newBuilder().setProjectId(waiting.getFirst().getProjectId()).setCedeNames(names);
  }

  /** The creator is the actor, so histories and webhooks attribute the branch to that user. */
  public static Command.Builder toClaim(BranchAlias alias, boolean abandon) {
    return Command.newBuilder()
        .setProjectId(alias.getProjectId())
        .setActor(Actor.newBuilder().setUserId(alias.getUserId()).setLogin(alias.getLogin()))
        .setClaimBranch(
            ClaimBranch.newBuilder()
                .setStoredRef(alias.getStoredRef())
                .setName(alias.getName())
                .setAbandon(abandon));
  }

  /** Returns whether a repeat of the claim would be refused too, so that it must be abandoned. */
  public static boolean isPermanentRefusal(CommandResult result) {
    Refusal.Code code = result.getRefusal().getCode();
    return result.hasRefusal() && (code == Refusal.Code.FORBIDDEN || code == Refusal.Code.INVALID);
  }
}
