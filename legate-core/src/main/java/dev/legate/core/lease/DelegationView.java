package dev.legate.core.lease;

import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.CommandOrBuilder;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.core.rescue.Rescue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the catalog's delegations, and finds those that a project must have a row for. */
public final class DelegationView {
  public static final Table<Delegation> ENTRIES = Table.ofMessages(0x11, Delegation.parser());

  private final Tables catalog;

  public DelegationView(Tables catalog) {
    this.catalog = catalog;
  }

  /** Returns whether {@code command} can set the first row of a scope. */
  public static boolean isRelevant(CommandOrBuilder command) {
    return !Protection.listReservedPatterns(command).isEmpty()
        || !listNewBranches(command).isEmpty()
        || !listMovedScopes(command).isEmpty();
  }

  /** Returns the scope's entry, which has version 0 if the scope was never delegated. */
  public Delegation getEntry(String scope) {
    return catalog
        .find(ENTRIES, Key.of(scope))
        .orElseGet(() -> Delegation.newBuilder().setScope(scope).build());
  }

  public List<Delegation> listInEffect() {
    return catalog.stream(ENTRIES, Key.EMPTY).filter(DelegationView::isInEffect).toList();
  }

  /** Returns the delegations that must be claimed before {@code command} is evaluated. */
  public List<Delegation> listUnclaimed(ProjectView project, CommandOrBuilder command) {
    Set<Delegation> unclaimed = new LinkedHashSet<>();
    listMovedScopes(command)
        .forEach(scope -> findUnclaimed(project, scope).ifPresent(unclaimed::add));
    for (String branch : listNewBranches(command)) {
      unclaimed.addAll(listUnclaimedForBranch(project, branch));
    }
    for (BranchPattern pattern : Protection.listReservedPatterns(command)) {
      listUnclaimedForBranch(project, pattern.getEnclosingScope()).stream()
          .filter(delegation -> Protection.matchesWithin(project, pattern, delegation.getScope()))
          .forEach(unclaimed::add);
    }
    // A repeat gets its first result, whatever has been delegated since.
    return unclaimed.isEmpty() || project.log().findResult(command.getRequestId()).isPresent()
        ? List.of()
        : List.copyOf(unclaimed);
  }

  /**
   * Includes those below {@code name}, so that {@code x} and {@code x/y} cannot both be created.
   */
  public List<Delegation> listUnclaimedForBranch(ProjectView project, String name) {
    return Stream.concat(
            findUnclaimed(project, name).stream(),
            catalog.list(ENTRIES, Key.ofPrefix(Scopes.getNamePrefix(name))).stream()
                .filter(DelegationView::isInEffect)
                .filter(delegation -> project.leases().findRow(delegation.getScope()).isEmpty()))
        .toList();
  }

  /** Returns the delegation that decides {@code name}, unless a row of the project does. */
  public Optional<Delegation> findUnclaimed(ProjectView project, String name) {
    LeaseView leases = project.leases();
    return Scopes.listSelfAndAncestors(name).stream()
        .takeWhile(scope -> leases.findRow(scope).isEmpty())
        .map(this::getEntry)
        .filter(DelegationView::isInEffect)
        .findFirst();
  }

  private static boolean isInEffect(Delegation delegation) {
    return delegation.hasTransfer() || !delegation.getSite().isEmpty();
  }

  public static List<String> listNewBranches(CommandOrBuilder command) {
    if (command.hasRescueOrphans()) {
      OrphanBatch batch = command.getRescueOrphans();
      return batch.hasStored()
          ? batch.getStored().getNewBranchesList()
          : Rescue.listNewBranches(batch);
    }
    // The entry can be built after the queue was turned off and its scope's row deleted.
    MergeQueueEntry entry = command.getReview().getReplaceQueueEntry().getNext();
    if (!entry.getCommitId().isEmpty()) {
      return List.of(MergeQueueView.formatRef(entry));
    }
    if (command.hasClaimBranch()) {
      return List.of(command.getClaimBranch().getName());
    }
    if (command.hasCedeNames()) {
      return command.getCedeNames().getNamesList();
    }
    Set<String> provisionalNames = Set.copyOf(command.getPush().getDelegatedNamesList());
    return command.getPush().getUpdatesList().stream()
        .filter(update -> update.getOldId().isEmpty() && !update.getNewId().isEmpty())
        .map(RefUpdate::getName)
        .filter(name -> RefNames.isBranch(name) && !provisionalNames.contains(name))
        .toList();
  }

  private static List<String> listMovedScopes(CommandOrBuilder command) {
    return switch (command.getKindCase()) {
      case GRANT_LEASE -> List.of(command.getGrantLease().getScope());
      case LEND_LEASE -> List.of(command.getLendLease().getScope());
      case RELEASE_SCOPE -> List.of(command.getReleaseScope());
      case RECALL_SCOPES -> command.getRecallScopes().getScopesList();
      case PLACE_SCOPES -> command.getPlaceScopes().getScopesList();
      default -> List.of();
    };
  }
}
