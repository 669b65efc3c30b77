package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Maps;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.site.Terms;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.site.Identities;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The promises of the protocol, as checks on the state of all sites at once. */
final class Promises {
  private Promises() {}

  /** Checks what must hold after every step, for the given ref names. */
  static void checkSafety(Installation installation, List<String> refNames) {
    for (SimulatedSite primary : installation.sites()) {
      ProjectView view = primary.view();
      if (view.isPrimary() && !view.isFenced() && primary.isServing()) {
        List<SimulatedSite> sites =
            installation.sites().stream().filter(site -> sharesHistory(site, view)).toList();
        sites.forEach(site -> checkHasNoOrphan(site, view));
        checkRefs(installation, view, sites, refNames);
      }
    }
  }

  /**
   * Returns whether {@code site} follows {@code primary}, which names its incarnation as current.
   */
  private static boolean sharesHistory(SimulatedSite site, ProjectView primary) {
    ProjectView view = site.view();
    return site.isServing()
        && !view.isLeaving()
        && Terms.sharesPromotion(view.getEffectiveTerm(), primary.getTerm())
        && primary
            .findSite(site.name())
            .filter(member -> !member.getRetired())
            .filter(member ->
                member.getIncarnation()
                    == view.findSite(site.name()).orElseThrow().getIncarnation())
            .isPresent();
  }

  private static void checkHasNoOrphan(SimulatedSite site, ProjectView primary) {
    site.getApplied()
        .getHeadsMap()
        .forEach((stream, head) ->
            Violation.check(
                stream.equals(site.view().getOwnStream())
                    // Only a promotion, which collects these records, can seal the catalog's
                    // primary.
                    || (site.topology().switchoverUnfinished()
                        && Streams.getSite(stream).equals(site.topology().getPrimary()))
                    || head.getSequence() <= primary.log().getAppliedSequence(stream),
                "the survivor %s has records of %s that its primary lacks",
                site.name(),
                stream));
  }

  /** Checks the {@code sites} that share the history of {@code primary}. */
  private static void checkRefs(
      Installation installation,
      ProjectView primary,
      List<SimulatedSite> sites,
      List<String> refNames) {
    List<String> existingNames = new ArrayList<>();
    for (String name : refNames) {
      List<ProjectView> owners =
          sites.stream()
              .filter(site ->
                  !installation.delegation().blocksCommand(site, Commands.createRecall(name)))
              .map(SimulatedSite::view)
              .filter(
                  view -> view.leases().getOwner(name).equals(view.site()) && !view.isSuspended())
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
            owner.isPrimary() || !primary.isProtected(name),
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
  private static void checkConvergence(Installation installation) {
    checkNoStreamIsStalled(installation);
    ProjectView primary = installation.primary().view();
    for (SimulatedSite site : installation.listActiveSites()) {
      Violation.check(
          site.isServing() && !Identities.hasOperation(site.identity()),
          "a rejoin or promotion never ended: %s",
          installation.sites());
      for (long projectId : List.of(CATALOG_ID, SimulatedSite.PROJECT_ID)) {
        var difference =
            Maps.difference(
                site.readSharedRows(projectId), installation.primary().readSharedRows(projectId));
        Violation.check(
            difference.areEqual(),
            "%s did not converge with the primary in project %d: %s",
            site.name(),
            projectId,
            difference);
      }
      Violation.check(
          site.view().isPrimary()
              || !installation.hasChangedRoles()
              || site.view().findSite(site.name()).filter(ReviewNumbers::hasNumbers).isPresent(),
          "%s rejoined without review numbers",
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
    Violation.check(
        primary.isPrimary() && !installation.primary().topology().switchoverUnfinished(),
        "a switchover never ended: %s",
        installation.sites());
    // The leases of an archived project are placed when it is reopened.
    if (!primary.isClosed()) {
      LeaseLedger.checkReviewsFollowBranches(primary);
    }
    // A failover drops the lease changes among its orphans.
    if (!primary.isClosed() && !installation.hasFailedOver()) {
      installation.leaseLedger().checkPlacement(primary);
    }
    if (installation.listActiveSites().size() == installation.sites().size()) {
      installation.ledger().checkHistory(installation.primary());
    }
  }

  /** Heals every fault and disaster, and checks the state before and after the rejoins. */
  static void checkRecovery(Installation installation, List<String> refNames) {
    if (installation.hasChangedSubscriptions()) {
      SimulatedOperator.withHealthyLinks(installation).recoverAllSites();
      installation.sites().forEach(site -> checkSubscription(installation.primary(), site));
      for (SimulatedSite site : installation.sites()) {
        SimulatedSubscription.editRule(
            installation, installation.primary(), site.name(), SubscriptionMode.READ_WRITE);
      }
      installation.drainStreams();
    }
    if (!installation.hasFailedOver()) {
      installation.reconcileProject(installation.primary());
      installation.runUntilIdle();
      SimulatedClaims.finishClaims(installation);
      SimulatedClaims.checkAliases(installation);
      checkSafety(installation, refNames);
      checkConvergence(installation);
    }
    if (installation.hasFailedOver()
        || installation.sites().stream().anyMatch(installation::isRetired)) {
      SimulatedOperator.withHealthyLinks(installation).recoverAllSites();
      installation.runUntilIdle();
      SimulatedClaims.finishClaims(installation);
      checkSafety(installation, refNames);
      Violation.check(
          installation.sites().stream().noneMatch(installation::isRetired),
          "a site was never admitted: %s",
          installation.sites());
      checkConvergence(installation);
    }
  }

  /** Checks that {@code site} stores and writes what its rule says, once all sites are idle. */
  private static void checkSubscription(SimulatedSite primary, SimulatedSite site) {
    SubscriptionMode mode = SimulatedSubscription.getMode(primary, site.name());
    boolean stores = mode != SubscriptionMode.UNSUBSCRIBED;
    Violation.check(
        primary.view().listStoringSites().contains(site.name()) == stores
            && primary.view().isCurrent(site.name()) == (mode == SubscriptionMode.READ_WRITE)
            && site.servesRequests() == stores
            && (site.equals(primary)
                || primary.view().log().state().containsOutboxes(site.name()) == stores)
            && site.readSharedRows(SimulatedSite.PROJECT_ID)
                .equals(stores ? primary.readSharedRows(SimulatedSite.PROJECT_ID) : Map.of()),
        "%s is not %s; its primary is %s",
        site,
        mode,
        primary);
  }

  private static void checkNoStreamIsStalled(Installation installation) {
    for (SimulatedSite receiver : installation.listActiveSites()) {
      for (SimulatedSite sender : installation.listPeers(receiver)) {
        Violation.check(
            installation.isRetired(sender)
                || VersionVectors.covers(receiver.getApplied(), sender.getApplied()),
            "P1: the stream from %s to %s is stalled: %s",
            sender.name(),
            receiver.name(),
            installation.sites());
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
}
