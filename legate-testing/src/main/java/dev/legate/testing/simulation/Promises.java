package dev.legate.testing.simulation;

import com.google.common.hash.HashCode;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The promises of the protocol, as checks on the state of all sites at once. */
final class Promises {
  private Promises() {}

  /** Checks what must hold after every step, for the given ref names. */
  static void checkSafety(Installation installation, List<String> refNames) {
    List<SimulatedSite> sites = installation.listActiveSites();

    List<String> existingNames = new ArrayList<>();
    for (String name : refNames) {
      List<ProjectView> owners =
          sites.stream()
              .filter(site -> !site.isRecovering())
              .filter(site ->
                  !installation.delegation().blocksCommand(site, Commands.createRecall(name)))
              .map(SimulatedSite::view)
              .filter(view -> view.leases().getOwner(name).equals(view.site()))
              .toList();
      Violation.check(owners.size() <= 1, "P2: %s has %d owners", name, owners.size());
      RefState latest = checkHistoriesArePrefixes(sites, name);
      for (ProjectView owner : owners) {
        Violation.check(
            latest.getVersion() == 0
                || !RefNames.isBranch(name)
                || owner.leases().findRow(name).isPresent(),
            "%s has no lease row, so it would move with an enclosing scope",
            name);
        Violation.check(
            owner.refs().getState(name).getVersion() == latest.getVersion(),
            "P2: %s owns %s without its whole history",
            owner.site(),
            name);
        Violation.check(
            owner.isPrimary()
                || installation.primary().isRecovering()
                || !installation.primary().view().isProtected(name),
            "P5: replica %s owns protected %s",
            owner.site(),
            name);
      }
      if (!latest.getObjectId().isEmpty()) {
        existingNames.add(name);
      }
    }
    for (String name : existingNames) {
      Violation.check(
          existingNames.stream().noneMatch(other -> other.startsWith(name + "/")),
          "P2: %s exists both as a ref and as a directory",
          name);
    }
  }

  /** Checks what must hold once the streams are drained. */
  static void checkConvergence(Installation installation) {
    checkNoStreamIsStalled(installation);
    ProjectView primary = installation.primary().view();
    HashCode expectedHash = installation.primary().hashSharedTables();
    for (SimulatedSite site : installation.listActiveSites()) {
      Violation.check(!site.isRecovering(), "%s never finished its recovery", site.name());
      Violation.check(
          site.hashSharedTables().equals(expectedHash),
          "%s did not converge with the primary",
          site.name());
      site.view()
          .log()
          .state()
          .getOutboxesMap()
          .forEach((peer, outbox) ->
              Violation.check(
                  outbox.getPendingRecords() == 0
                      && outbox.getPendingBytes() == 0
                      && new ShardView(site.view().tables().reader())
                          .listPendingProjects(peer)
                          .isEmpty(),
                  "%s still counts %d records for %s",
                  site.name(),
                  outbox.getPendingRecords(),
                  peer));
    }
    // The leases of an archived project are placed when it is reopened.
    if (!primary.isClosed()) {
      installation.leaseLedger().checkPlacement(primary);
    }
    for (ProjectRecord record : installation.ledger().getRecords()) {
      boolean rescued =
          installation.isRetired(installation.getSite(record.getOrigin()))
              && !VersionVectors.covers(primary.log().getApplied(), record)
              && !installation.ledger().wasAppliedEarly(record);
      Violation.check(
          VersionVectors.covers(primary.log().getApplied(), record),
          "P1: request %s never reached the primary",
          record.getRequestId());
      for (Change change : record.getChangesList()) {
        if (change.hasRef()) {
          Violation.check(
              rescued ? isRescued(primary, change.getRef()) : isInHistory(primary, change.getRef()),
              "P1: version %d of %s is missing at the primary",
              change.getRef().getVersion(),
              change.getRef().getName());
        }
      }
    }
  }

  private static void checkNoStreamIsStalled(Installation installation) {
    for (SimulatedSite receiver : installation.listActiveSites()) {
      for (SimulatedSite sender : installation.listPeers(receiver)) {
        Violation.check(
            VersionVectors.covers(receiver.getReceived(), sender.getApplied()),
            "P1: the stream from %s to %s is stalled",
            sender.name(),
            receiver.name());
      }
    }
  }

  /** Returns the latest state of the ref at any site. */
  private static RefState checkHistoriesArePrefixes(List<SimulatedSite> sites, String name) {
    RefView longest =
        sites.stream()
            .map(site -> site.view().refs())
            .max(Comparator.comparingLong(refs -> refs.getState(name).getVersion()))
            .orElseThrow();
    for (SimulatedSite site : sites) {
      // This runs after every step, so comparing the last entries compares them all.
      RefView refs = site.view().refs();
      long version = refs.getState(name).getVersion();
      Violation.check(
          version == 0
              || refs.listHistory(name, version, 1).equals(longest.listHistory(name, version, 1)),
          "P4: version %d of %s differs at %s",
          version,
          name,
          site.name());
    }
    return longest.getState(name);
  }

  private static boolean isInHistory(ProjectView view, RefChange change) {
    return view.refs().listHistory(change.getName(), change.getVersion(), 1).stream()
        .anyMatch(entry ->
            entry.getOldId().equals(change.getOldId())
                && entry.getNewId().equals(change.getNewId()));
  }

  private static boolean isRescued(ProjectView view, RefChange change) {
    return change.getNewId().isEmpty()
        || view.refs().list(RefNames.RESCUE_PREFIX).stream()
            .flatMap(ref -> view.refs().listHistory(ref.getName(), 1, Integer.MAX_VALUE).stream())
            .anyMatch(entry -> entry.getNewId().equals(change.getNewId()));
  }
}
