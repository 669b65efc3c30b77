package dev.legate.core.stream;

import dev.legate.core.ProjectView;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Terms;

/** Decides which site may deliver which records to a copy. */
public final class Senders {
  private Senders() {}

  /** Refuses a peer's command for a copy that may have orphans, and adopts an empty copy. */
  public static void requireAdopted(MutableTables tables, String site, Command command) {
    new LogView(tables).requireAdopted(command.getIncarnation());
    new LogWriter(tables, site).raiseIncarnation(command.getIncarnation());
  }

  /** Returns whether {@code sender} may deliver a snapshot, or the records of other sites. */
  static boolean mayRelay(ProjectView view, Term sender) {
    Term term = view.getEffectiveTerm();
    if (view.isFenced() ? term.getSite().equals(view.site()) : !view.isAdmitted()) {
      // A candidate collects from all survivors. A joining copy replays the terms of the past.
      return true;
    }
    return sender.getSite().equals(term.getSite())
        && !Incarnations.isAfter(term.getIncarnation(), sender.getIncarnation());
  }

  /**
   * Returns whether the copy lacks a handover that its site follows, and {@code sender} supplies
   * it: the new primary does for a replica, and the former one for the new primary.
   */
  static boolean bringsHandover(ProjectView view, Command command, String sender) {
    Term term = command.getSiteTerm();
    return Terms.isLaterHandover(term, view.getEffectiveTerm())
        && sender.equals(
            term.getSite().equals(view.site()) ? term.getFormerSite() : term.getSite());
  }

  /**
   * Returns whether {@code sender} would start a project at the primary site with another history.
   * A rejoining site delivers the outbox of its former copy under its new incarnation, and an empty
   * copy has no seal to compare the records with. Only a promotion, which fences the copy first,
   * and a handover bring the primary a project.
   */
  static boolean bringsForeignProject(ProjectView view, Command command, String sender) {
    Term term = command.getSiteTerm();
    return term.getSite().equals(view.site())
        && view.projectId() != ProjectView.CATALOG_ID
        && view.state().getSitesCount() == 0
        && !view.isFenced()
        && !sender.equals(term.getFormerSite());
  }

  /** The primary takes a replica's records only from that replica. */
  static boolean mayDeliver(ProjectView view, Term sender, ProjectRecord record) {
    if (record.getOrigin().equals(view.site()) && view.isAdmitted()) {
      return false;
    }
    return mayRelay(view, sender)
        || (view.isPrimary() && !view.isFenced() && sender.getSite().equals(record.getOrigin()));
  }

  /** Returns whether the history has sealed the stream of {@code record}, or never admitted it. */
  static boolean isOrphan(ProjectView view, ProjectRecord record) {
    if (view.state().getSitesCount() == 0) {
      return false;
    }
    if (record.getChanges(0).getSite().hasPromoted()) {
      // A promotion continues only with the sites that it has fenced.
      return view.isAdmitted() && !view.isFenced();
    }
    return view.findSite(record.getOrigin()).isEmpty()
        || view.isSealed(record.getOrigin(), record.getSequence());
  }

  /**
   * Returns whether {@code record} would make orphans of records that a candidate has applied. The
   * record then comes from a site with another history.
   */
  static boolean sealsAppliedRecords(ProjectView view, ProjectRecord record) {
    return view.isFenced()
        && view.getEffectiveTerm().getSite().equals(view.site())
        && record.getChangesList().stream()
            .map(Change::getSite)
            .filter(change -> change.hasSealed() || change.hasRetired() || change.hasPromoted())
            .flatMap(change -> view.findSite(change.getSite()).stream())
            .map(member -> Streams.getNameOfIncarnation(member.getName(), member.getIncarnation()))
            .anyMatch(stream ->
                view.log().getAppliedSequence(stream)
                    > record.getDependenciesOrDefault(stream, Streams.getBase(stream)));
  }

  /** Returns {@code site} with the incarnation that {@code command} reports for its sender. */
  static Term getSender(Command command, String site) {
    return command.getSender().toBuilder().setSite(site).build();
  }
}
