package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.lease.Leases;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.policy.NumberReservations;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.AdmitSite;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.ref.Protection;
import dev.legate.core.stream.Divergence;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LogWriter;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import java.util.Optional;

/**
 * The steps that return a sealed site to a project. The primary compares the site's copy with its
 * own. The site adopts a copy without orphans, and discards any other after its rescue. The primary
 * then sends what the copy lacks, and admits the site.
 */
public final class Rejoins {
  /** Merges and the site's leases wait for the admitted site to receive this much. */
  static final long MAX_ADMISSION_LAG_BYTES = 1 << 20;

  private Rejoins() {}

  /** Returns whether a copy at {@code applied} has records that the primary's history lacks. */
  public static boolean hasOrphans(ProjectView primary, VersionVector applied) {
    LogView log = primary.log();
    return !VersionVectors.covers(log.getApplied(), applied)
        || Divergence.find(primary, Acknowledge.newBuilder().setApplied(applied).build())
            .isPresent();
  }

  /** Returns whether {@link #hasOrphans} could compare the hash of each stream. */
  public static boolean isVerifiable(ProjectView primary, VersionVector applied) {
    LogView log = primary.log();
    return applied.getHeadsMap().entrySet().stream()
        .allMatch(head ->
            head.getValue().equals(VersionVectors.getHead(log.getApplied(), head.getKey()))
                || log.findIndexEntry(Streams.getSite(head.getKey()), head.getValue().getSequence())
                    .isPresent());
  }

  /** Seals a site in the catalog, in favor of its {@code joining_incarnation}. */
  public static void startRejoin(CommandContext context, SiteState request) {
    Incarnations.requireUsable(request.getName(), request.getJoiningIncarnation());
    Optional<SiteState> known = context.view().findSite(request.getName());
    if (known.isEmpty()) {
      throw new RefusedException(Code.NOT_FOUND, "site %s is unknown".formatted(request.getName()));
    }
    if (request.getJoiningIncarnation()
        > Math.max(known.get().getIncarnation(), known.get().getJoiningIncarnation())) {
      Membership.seal(context, request.getName(), request.getJoiningIncarnation());
    }
  }

  public static void adoptHistory(MutableTables tables, String site, Command command) {
    LogView log = new LogView(tables);
    if (log.isAdopted(command.getIncarnation())) {
      return;
    }
    if (command.getIncarnation() == Incarnations.NONE
        || LogRetention.isDiscarding(log.state())
        || !log.getApplied().equals(command.getAdoptHistory())) {
      throw new RefusedException(
          Code.CONFLICT, "%s does not have the compared history".formatted(site));
    }
    LogWriter writer = new LogWriter(tables, site);
    // An erased copy of the same incarnation keeps the fence that it has promised a candidate.
    if (Incarnations.isAfter(command.getIncarnation(), log.state().getIncarnation())) {
      writer.raiseIncarnation(command.getIncarnation());
      writer.replaceFence(Optional.empty());
    }
    writer.clearErasure();
    writer.resumeStreams();
  }

  /** Does nothing unless the site's incarnation is waiting for its admission. */
  public static void admit(CommandContext context, AdmitSite request) {
    context.requirePrimary("the list of sites");
    ProjectView view = context.view();
    String name = request.getSite();
    SiteState site = view.findSite(name).orElse(SiteState.getDefaultInstance());
    if (ProjectView.isStoring(site) || site.getJoiningIncarnation() != request.getIncarnation()) {
      return;
    }
    LogWriter writer = new LogWriter(context.tables(), context.site());
    if (!view.log().hasJoiningOutbox(site)) {
      writer.openOutbox(name, request.getApplied(), request.getIncarnation());
    }
    if (hasCaughtUp(view, name)) {
      emitAdmission(context, name, request.getIncarnation());
    }
  }

  /** Makes a site that has nearly all records a writer, with review numbers and its leases. */
  static void emitAdmission(CommandContext context, String name, int incarnation) {
    ProjectView view = context.view();
    // Rules that were added while the site was sealed did not have to recall its rows.
    for (String scope : view.leases().listScopesNaming(name)) {
      if (Protection.findPatternBlockingGrant(view, scope).isPresent()) {
        Leases.transferLoan(context, scope, context.site());
      }
    }
    Membership.emit(context, name, SiteChange.newBuilder().setAdmitted(incarnation));
    if (view.projectId() != ProjectView.CATALOG_ID) {
      ReviewNumbers.reserve(context, name, NumberReservations.planAdmission(view, name));
      if (view.leases().findRow(Scopes.ofSite(name)).isEmpty()) {
        Membership.grantSiteScope(context, name);
        pinEarlierBranches(context, name);
      } else {
        Placement.advanceMove(context, Scopes.ofSite(name));
      }
      returnSiteBranches(context, name);
    }
  }

  /**
   * Makes {@link Placement} fetch the branches under the name of {@code site} from other replicas.
   * No pin kept them at the primary before the site's first admission.
   */
  private static void pinEarlierBranches(CommandContext context, String site) {
    ProjectView view = context.view();
    for (Lease row : view.leases().listRowsBelow(Scopes.ofSite(site))) {
      if (!row.getSite().equals(context.site()) && isSiteBranch(view, row, site)) {
        context.emit(
            Change.newBuilder()
                .setPin(LeasePin.newBuilder().setScope(row.getScope()).setSite(site)));
      }
    }
  }

  /**
   * Gives {@code site} the branches under its name that the primary role holds. They were created
   * while it was sealed or was the primary, and its users expect to write them in a cut.
   */
  private static void returnSiteBranches(CommandContext context, String site) {
    ProjectView view = context.view();
    for (Lease row : view.leases().listRowsBelow(Scopes.ofSite(site))) {
      if (row.getSite().equals(context.site())
          && row.getHomeSite().isEmpty()
          && isSiteBranch(view, row, site)) {
        LeaseRows.setRow(context, row.getScope(), site);
      }
    }
  }

  private static boolean isSiteBranch(ProjectView view, Lease row, String site) {
    String name = row.getScope();
    return !row.getTemporary()
        && (view.refs().find(name).isPresent() || !view.refs().listHistory(name, 1, 1).isEmpty())
        && view.leases().findPin(name).filter(pin -> pin.getSite().equals(site)).isPresent()
        && Protection.findPatternBlockingGrant(view, name).isEmpty();
  }

  /** Returns whether {@link #admit} would open the outbox for {@code site}, or admit it. */
  public static boolean isAdmissionStepDue(ProjectView primary, SiteState site) {
    return site.getRetired()
        && (!primary.log().hasJoiningOutbox(site) || hasCaughtUp(primary, site.getName()));
  }

  static boolean hasCaughtUp(ProjectView primary, String site) {
    OutboxState outbox = primary.log().getOutbox(site);
    return outbox.getPendingBytes() <= MAX_ADMISSION_LAG_BYTES
        && !primary.log().needsSnapshot(outbox.getAcknowledged());
  }
}
