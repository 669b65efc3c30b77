package dev.legate.core.lease;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.DelegationFence;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;

/**
 * Gives a scope to a site in all projects at once. A project gets a row for it only when somebody
 * uses the scope there: the delegate <em>claims</em> it, and the lease rules apply from then on.
 *
 * <p>A project's state machine cannot read the catalog, so the proposing node checks each command
 * with {@link DelegationView}. A fence in each shard refuses commands whose check is outdated.
 */
public final class Delegations {
  /** By incarnation, because a restore can take the catalog back to an earlier version. */
  private static final Table<DelegationFence> FENCES =
      Table.ofMessages(0x8f, DelegationFence.parser());

  private Delegations() {}

  public static void update(CommandContext context, Delegation next) {
    context.requirePrimary("the delegations");
    if (new DelegationView(context.view().tables()).getEntry(next.getScope()).getVersion() + 1
        != next.getVersion()) {
      throw new RefusedException(
          Code.CONFLICT, "the delegation of %s changed meanwhile".formatted(next.getScope()));
    }
    context.emit(Change.newBuilder().setDelegation(next));
  }

  public static void apply(ChangeContext context, Delegation delegation) {
    context.checkFromPrimary("a delegation");
    context.tables().put(DelegationView.ENTRIES, Key.of(delegation.getScope()), delegation);
  }

  /**
   * Sets the scope's first row. The project's protection rules and pins take precedence. In a cut
   * the primary cannot learn of the claim, so the delegate is the only site that can write.
   */
  public static void claim(CommandContext context, Delegation delegation) {
    ProjectView view = context.view();
    String scope = delegation.getScope();
    if (view.leases().findRow(scope).isPresent()) {
      return;
    }
    boolean succeedsDelegate =
        view.isPrimary()
            && view.findSite(delegation.getSite()).map(SiteState::getRetired).orElse(true);
    if (!delegation.getSite().equals(context.site()) && !succeedsDelegate) {
      throw RefusedException.forOtherOwner(scope, delegation.getSite());
    }
    String homeSite =
        view.leases()
            .findPin(scope)
            .filter(pin -> !pin.getAutomatic())
            .map(LeasePin::getSite)
            .orElse(context.site());
    String site =
        (homeSite.equals(context.site()) || context.command().getDisconnected())
                && Protection.findPatternBlockingGrant(view, scope).isEmpty()
            ? context.site()
            : view.state().getPrimary();
    context.emit(
        Change.newBuilder()
            .setLease(
                Lease.newBuilder()
                    .setScope(scope)
                    .setSite(site)
                    .setHomeSite(homeSite.equals(site) ? "" : homeSite)
                    .setEpoch(1)
                    .setSinceMillis(context.timeMillis())
                    .setHolder(LeaseRows.selectHolder(view, site))
                    .setClaimed(true)));
  }

  public static void raiseFence(MutableTables tables, Command command) {
    raiseFence(
        tables.withProject(ShardView.SHARD_TABLES_ID),
        DelegationFence.newBuilder()
            .setIncarnation(command.getIncarnation())
            .setCatalogVersion(command.getFenceDelegations())
            .build());
  }

  public static void requireCurrentVersion(CommandContext context) {
    long version = context.command().getDelegationVersion();
    int incarnation = context.command().getIncarnation();
    Tables project = context.view().tables();
    if (version == 0) {
      return;
    }
    Tables shard = new Tables(project.reader(), ShardView.SHARD_TABLES_ID);
    if (version < Math.max(getFence(project, incarnation), getFence(shard, incarnation))
        || context.command().getDeletedLeaseCount()
            < context.view().state().getDeletedLeaseCount()) {
      throw refuseUnclaimed();
    }
  }

  /** Has the proposer claim the delegations that the command needs, and submit it again. */
  public static RefusedException refuseUnclaimed() {
    return new RefusedException(
        Refusal.newBuilder()
            .setCode(Code.LEASE_REQUIRED)
            .setDetail(Refusal.Detail.DELEGATION_CHANGED)
            .setMessage("a branch prefix was delegated during the request; try again")
            .build());
  }

  /** Returns whether {@code refusal} comes from {@link #refuseUnclaimed}. */
  public static boolean isOutdated(Refusal refusal) {
    return refusal.getDetail() == Refusal.Detail.DELEGATION_CHANGED;
  }

  /** Stores the shard's fences in a project that is about to move to another shard. */
  public static void copyFencesToProject(MutableTables project) {
    project
        .withProject(ShardView.SHARD_TABLES_ID)
        .list(FENCES, Key.EMPTY)
        .forEach(fence -> raiseFence(project, fence));
  }

  private static void raiseFence(MutableTables tables, DelegationFence fence) {
    if (fence.getCatalogVersion() > getFence(tables, fence.getIncarnation())) {
      tables.put(FENCES, Key.of(fence.getIncarnation()), fence);
    }
  }

  private static long getFence(Tables tables, int incarnation) {
    return tables
        .find(FENCES, Key.of(incarnation))
        .map(DelegationFence::getCatalogVersion)
        .orElse(0L);
  }
}
