package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.Command;
import dev.legate.core.site.Terms;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.SealReports;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The operator's commands, and the background work of each site that carries them out. */
record SimulatedOperator(Installation installation, Predicate<SimulatedNetwork.Route> isDelivered) {
  private static final int MAX_RECOVERY_ROUND_COUNT = 12;

  static SimulatedOperator withHealthyLinks(Installation installation) {
    return new SimulatedOperator(installation, _ -> true);
  }

  @CanIgnoreReturnValue
  boolean promoteSite(SimulatedSite site, Set<String> lostSites) {
    return new SimulatedPromotion(installation, site, isDelivered).start(lostSites);
  }

  @CanIgnoreReturnValue
  boolean rejoinSite(SimulatedSite primary, SimulatedSite site) {
    return new SimulatedRejoin(installation, site, isDelivered).start(primary);
  }

  @CanIgnoreReturnValue
  boolean switchOver(SimulatedSite target) {
    return new SimulatedSwitchover(installation, target, isDelivered).start();
  }

  /** Seals {@code site} in the catalog. The project follows with the reconciler's next step. */
  void retireSite(SimulatedSite primary, SimulatedSite site) {
    if (primary.isPrimary() && !primary.equals(site)) {
      installation.execute(primary, CATALOG_ID, Command.newBuilder().setRetireSite(site.name()));
    }
  }

  /** Runs one step of each background task of {@code site}. Returns whether anything changed. */
  @CanIgnoreReturnValue
  boolean advanceSite(SimulatedSite site) {
    long changeCount = installation.countChanges();
    if (!site.isDetached()
        && installation.sites().stream().anyMatch(peer -> hasSealed(peer, site))) {
      site.detachAsSealed();
    }
    for (SimulatedSite peer : installation.sites()) {
      if (peer.topology().isPrimary()
          && peer.isWritable()
          && Terms.isLaterHandover(peer.topology().term(), site.topology().term())
          && isDelivered.test(new SimulatedNetwork.Route(peer, site))) {
        site.followHandover(peer.topology().term());
      }
    }
    if (!site.isDetached()) {
      advanceOperation(site);
    }
    if (site.isPrimary()) {
      installation.reconcileProject(site);
    }
    return installation.countChanges() > changeCount;
  }

  void advanceOperation(SimulatedSite site) {
    if (site.identity().hasRejoin()) {
      new SimulatedRejoin(installation, site, isDelivered).advance();
    } else if (site.identity().hasPromotion()) {
      new SimulatedPromotion(installation, site, isDelivered).advance();
    } else {
      new SimulatedSwitchover(installation, site, isDelivered).advance();
      new SimulatedSubscription(installation, site, this::deliverNow).advance();
    }
  }

  private void deliverNow(SimulatedNetwork.Route route, Runnable message) {
    if (isDelivered.test(route)) {
      message.run();
    }
  }

  /** Follows the runbook until every site is a current member of one history. */
  void recoverAllSites() {
    for (int round = 0; round < MAX_RECOVERY_ROUND_COUNT; round++) {
      installation.drainStreams();
      if (!followRunbook()) {
        return;
      }
    }
    Violation.check(false, "the runbook does not recover the sites: %s", installation.sites());
  }

  /**
   * Runs the commands that the state of the sites calls for, and returns whether there were any.
   */
  @CanIgnoreReturnValue
  boolean followRunbook() {
    Optional<SimulatedSite> primary = installation.findPrimary();
    if (primary.isEmpty()) {
      if (installation.sites().stream().noneMatch(this::isReceivingRole)) {
        promoteBestSite();
      }
      return true;
    }
    List<SimulatedSite> outsiders =
        installation.sites().stream()
            .filter(site ->
                !follows(site, primary.get())
                    || Installation.isSnapshotBlocked(site, primary.get()))
            .toList();
    for (SimulatedSite site : outsiders) {
      if (primary.get().identity().hasPromotion()
          || primary.get().awaitsHandoverFrom(site.name())) {
        promoteSite(primary.get(), Set.of(site.name()));
      } else if (!rejoinSite(primary.get(), site)) {
        retireSite(primary.get(), site);
      }
    }
    return !outsiders.isEmpty();
  }

  /** Returns whether the catalog's handover is on its way to {@code target}. */
  private boolean isReceivingRole(SimulatedSite target) {
    return installation.sites().stream()
        .anyMatch(site ->
            site.isWritable()
                && site.topology().switchoverUnfinished()
                && site.topology().getPrimary().equals(target.name())
                && installation.hasStream(site, target, CATALOG_ID)
                && !target.catalog().isFenced()
                // The target can have passed the role on, unknown to this site.
                && !Terms.isLaterHandover(target.catalog().getTerm(), site.topology().term()));
  }

  /** Prefers a site that serves, and then the one with the latest term. */
  private void promoteBestSite() {
    SimulatedSite candidate =
        installation.sites().stream()
            .filter(site -> site.catalog().exists())
            .max(
                Comparator.comparing(SimulatedSite::isServing)
                    .thenComparing(site -> site.topology().term(), Terms.ORDER))
            .orElse(null);
    if (candidate == null) {
      installation.restoreBackup(installation.sites().getFirst());
      return;
    }
    SimulatedPromotion promotion = new SimulatedPromotion(installation, candidate, isDelivered);
    promotion.start(
        installation.sites().stream()
            .filter(other -> !other.equals(candidate) && promotion.isObstacle(other))
            .map(SimulatedSite::name)
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  private static boolean follows(SimulatedSite site, SimulatedSite primary) {
    return site.equals(primary)
        || (site.isWritable()
            && Terms.sharesPromotion(site.topology().term(), primary.topology().term())
            && primary.catalog().isCurrent(site.name())
            && !SealReports.hasSealed(primary.getReport(site), site.getReport(primary)));
  }

  /** What {@code LocalSite.detachIfSealed} concludes from a heartbeat of {@code peer}. */
  private boolean hasSealed(SimulatedSite peer, SimulatedSite site) {
    SiteReport report = peer.getReport(site);
    return !peer.equals(site)
        && report.getIncarnation() >= site.topology().getIncarnation(peer.name())
        && SealReports.hasSealed(report, site.getReport(peer))
        && site.topology()
            .findMember(peer.name())
            .filter(member -> SealReports.isEnded(site.topology().term(), member, report))
            .isEmpty()
        && isDelivered.test(new SimulatedNetwork.Route(peer, site));
  }
}
