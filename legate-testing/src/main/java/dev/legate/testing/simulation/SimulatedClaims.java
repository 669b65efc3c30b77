package dev.legate.testing.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.alias.ClaimPlan;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandOrBuilder;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Pushes that can become provisional, the claims of their names, and the promises about both. */
final class SimulatedClaims {
  private static final int MAX_ROUND_COUNT = 40;

  private SimulatedClaims() {}

  /** Returns a push as Git makes it, from the ID that the site advertises to {@code userId}. */
  static Command.Builder createPush(
      Installation installation, SimulatedSite site, int userId, String name, String newId) {
    RefUpdate.Builder update =
        RefUpdate.newBuilder()
            .setName(name)
            .setOldId(new AliasView(site.view(), userId).refs().getObjectId(name))
            .setNewId(newId)
            .setFastForward(true);
    Command.Builder push = Commands.createPush(update).setActor(Commands.createActor(userId));
    push.getPushBuilder().setAllowsProvisional(true);
    if (installation.delegation().blocksCommand(site, push)) {
      push.getPushBuilder().addDelegatedNames(name);
    }
    return push;
  }

  /** Checks that {@code push} needs no other site if it creates a branch with an ordinary name. */
  static void checkCreationIsLocal(SimulatedSite site, CommandOrBuilder push) {
    ProjectView view = site.view();
    RefUpdate update = push.getPush().getUpdates(0);
    String name = update.getName();
    boolean isOrdinaryCreation =
        update.getOldId().isEmpty()
            && !update.getNewId().isEmpty()
            && Installation.SITE_NAMES.stream()
                .noneMatch(other -> name.startsWith(Scopes.ofSite(other) + "/"))
            && view.refs().findOverlappingRef(name).isEmpty()
            && view.state().getProtectionRulesList().stream()
                .map(rule -> new BranchPattern(rule.getPattern()))
                .noneMatch(pattern -> pattern.matches(name) || pattern.matchesBelow(name))
            && view.leases().getOwner(Scopes.ofSite(site.name())).equals(site.name());
    if (isOrdinaryCreation) {
      Refusal refusal =
          site.copy()
              .apply(Command.newBuilder().setActor(push.getActor()).setPush(push.getPush()))
              .result()
              .getRefusal();
      Violation.check(
          refusal.getCode() != Code.NOT_OWNER && refusal.getCode() != Code.LEASE_REQUIRED,
          "the new branch %s needs the link at %s: %s",
          name,
          site.name(),
          refusal.getMessage());
    }
  }

  /** Returns the commands that the claimer of {@code site} would start. */
  static List<Command.Builder> planCommands(SimulatedSite site) {
    List<Command.Builder> commands = new ArrayList<>();
    if (site.isWritable()) {
      ClaimPlan plan = ClaimPlan.create(site.view());
      plan.ready().forEach(alias -> commands.add(ClaimPlan.toClaim(alias, /* abandon= */ false)));
      plan.waitingByOwner()
          .values()
          .forEach(waiting -> commands.add(ClaimPlan.toCession(site.name(), waiting)));
    }
    return commands;
  }

  /** Runs the planned commands of {@code site} where they belong, and returns whether any wrote. */
  @CanIgnoreReturnValue
  static boolean advanceClaims(Installation installation, SimulatedSite site) {
    long recordCount = installation.recordCount();
    for (Command.Builder command : planCommands(site)) {
      CommandResult result = installation.execute(site, command.clone()).result();
      Refusal refusal = result.getRefusal();
      if (refusal.getCode() == Code.NOT_OWNER) {
        SimulatedSite owner = installation.getSite(refusal.getOwner());
        if (owner.isWritable()) {
          installation.execute(owner, command);
        }
      } else if (ClaimPlan.isPermanentRefusal(result) && command.hasClaimBranch()) {
        command.getClaimBranchBuilder().setAbandon(true);
        installation.execute(site, command);
      }
      for (String scope : refusal.getRequiredScopesList()) {
        SimulatedSite primary = installation.primary();
        if (installation
            .execute(primary, Commands.createLoan(scope, site.name()))
            .result()
            .hasRefusal()) {
          installation.execute(primary, Commands.createRecall(scope));
        }
      }
    }
    return installation.recordCount() > recordCount;
  }

  /** Requires every claim to end on healthy links. */
  static void finishClaims(Installation installation) {
    if (listCreatedAliases(installation).isEmpty()) {
      return;
    }
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      long recordCount = installation.recordCount();
      for (SimulatedSite site : installation.listActiveSites()) {
        advanceClaims(installation, site);
        installation.drainStreams();
      }
      // A review that is still on loan delays the rename of its branch.
      if (installation.recordCount() == recordCount) {
        installation.runUntilIdle();
        if (installation.recordCount() == recordCount) {
          break;
        }
      }
    }
    installation.runUntilIdle();
    for (SimulatedSite site : installation.listActiveSites()) {
      for (BranchAlias alias : listCreatedAliases(installation)) {
        if (!site.view().isClosed()
            && AliasView.findByStoredRef(site.view(), alias.getStoredRef())
                .filter(row -> row.getState() == BranchAlias.State.PROVISIONAL)
                .isPresent()) {
          Violation.check(
              false,
              "the claim of %s never ended at %s: %s",
              alias.getStoredRef(),
              site.name(),
              describeNextSteps(installation));
        }
      }
    }
  }

  /** Checks that the name of each provisional branch still means that branch to its creator. */
  static void checkAliases(Installation installation) {
    for (BranchAlias alias : listCreatedAliases(installation)) {
      SimulatedSite site = installation.getSite(alias.getSite());
      // KeptWrites checks the branches of a discarded history, whose names can be taken.
      if (installation.hasFailedOver() || installation.isRetired(site)) {
        continue;
      }
      // An alias never hides a protected branch.
      List<RefState> protectedBranches = listProtectedOverlaps(site.view(), alias.getName());
      for (RefState branch : protectedBranches) {
        Violation.check(
            new AliasView(site.view(), alias.getUserId())
                .refs()
                .getObjectId(branch.getName())
                .equals(branch.getObjectId()),
            "P4: the alias %s hides the protected branch %s from %s",
            alias.getName(),
            branch.getName(),
            alias.getLogin());
      }
      if (!protectedBranches.isEmpty()) {
        continue;
      }
      findTip(site.view().refs(), alias.getStoredRef(), alias.getFirstVersion())
          .ifPresent(tipId ->
              Violation.check(
                  new AliasView(site.view(), alias.getUserId())
                      .refs()
                      .getObjectId(alias.getName())
                      .equals(tipId),
                  "P4: %s no longer shows %s the branch that was stored as %s",
                  alias.getName(),
                  alias.getLogin(),
                  alias.getStoredRef()));
    }
  }

  /** Returns the protected branches that Git cannot store beside another branch {@code name}. */
  private static List<RefState> listProtectedOverlaps(ProjectView view, String name) {
    return view.refs().stream(RefNames.BRANCH_PREFIX)
        .filter(ref ->
            (name + "/").startsWith(ref.getName() + "/") || ref.getName().startsWith(name + "/"))
        .filter(ref -> view.isProtected(ref.getName()))
        .toList();
  }

  /** Returns those whose records no restore has destroyed. */
  static List<BranchAlias> listCreatedAliases(Installation installation) {
    return installation.ledger().getRecords().stream()
        .flatMap(record -> record.getResult().getNewAliasesList().stream())
        .toList();
  }

  /** Follows the branch that {@code firstVersion} of {@code name} created, through its claim. */
  private static Optional<String> findTip(RefView refs, String name, long firstVersion) {
    Optional<RefHistoryEntry> deletion =
        refs.streamHistory(name, firstVersion)
            .filter(update -> update.getNewId().isEmpty())
            .findFirst();
    if (deletion.isEmpty()) {
      return refs.find(name)
          .filter(ref -> ref.getVersion() >= firstVersion)
          .map(RefState::getObjectId);
    }
    RefHistoryEntry rename = deletion.get();
    return rename.getClaim()
        ? refs.streamHistory(rename.getRenamedTo(), 1)
            .filter(update ->
                update.getSite().equals(rename.getSite())
                    && update.getSequence() == rename.getSequence())
            .findFirst()
            .flatMap(creation -> findTip(refs, rename.getRenamedTo(), creation.getVersion()))
        : Optional.empty();
  }

  private static List<String> describeNextSteps(Installation installation) {
    return installation.listActiveSites().stream()
        .flatMap(site ->
            planCommands(site).stream()
                .map(command -> command + " gives " + installation.execute(site, command).result()))
        .toList();
  }
}
