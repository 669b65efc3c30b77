package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;

import dev.legate.core.proto.SubscriptionMode;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Random disasters and operator commands, including unwise ones: a site that is named as lost keeps
 * running, and several sites can be promoted at once. It has its own random numbers.
 */
final class Failovers {
  private static final int MAX_EVENT_COUNT = 8;
  private static final int MEAN_STEPS_PER_EVENT = 90;
  private static final int MEAN_STEPS_PER_RUNBOOK = 60;
  private static final int MEAN_STEPS_PER_SWITCHOVER = 10;
  private static final int MEAN_STEPS_PER_REVOCATION = 100;
  private static final int MEAN_STEPS_PER_SUBSCRIPTION = 30;
  private static final int MEAN_STEPS_PER_DELAYED_REPORT = 12;
  private static final List<SubscriptionMode> MODES =
      List.of(
          SubscriptionMode.READ_WRITE,
          SubscriptionMode.READ_WRITE,
          SubscriptionMode.READ_ONLY,
          SubscriptionMode.UNSUBSCRIBED,
          SubscriptionMode.UNSUBSCRIBED);

  private final Installation installation;
  private final SimulatedNetwork network;
  private final Random random;
  private final SimulatedOperator operator;
  private final Consumer<SimulatedSite> crash;
  private int eventCount;
  private int switchoverCount;

  /** {@code crash} discards what a site keeps only in memory. */
  Failovers(
      Installation installation,
      SimulatedNetwork network,
      long seed,
      Consumer<SimulatedSite> crash) {
    this.installation = installation;
    this.network = network;
    this.random = new Random(new SplittableRandom(seed).split().nextLong());
    this.crash = crash;
    this.operator = new SimulatedOperator(installation, this::isDelivered);
  }

  /**
   * Follows the runbook and runs background work. With {@code startsEvents} it also causes trouble.
   */
  void runStep(boolean startsEvents, long timeMillis) {
    SimulatedSite site = chooseSite();
    if (startsEvents
        && random.nextInt(MEAN_STEPS_PER_EVENT) == 0
        && eventCount++ < MAX_EVENT_COUNT) {
      startEvent(site);
    } else if (random.nextInt(MEAN_STEPS_PER_RUNBOOK) == 0 && isIdle()) {
      operator.followRunbook();
    } else if (random.nextInt(MEAN_STEPS_PER_REVOCATION) < installation.sites().size()
        && site.isPrimary()) {
      installation.revokeToken(site, random.nextInt(Installation.TOKEN_COUNT), timeMillis);
    }
    operator.advanceSite(site);
    for (SimulatedSite peer : installation.listPeers(site)) {
      if (isDelivered(new SimulatedNetwork.Route(site, peer))) {
        installation.deliverNextRecord(site, peer, CATALOG_ID);
      }
    }
  }

  /** Often asks a random site to take the primary role, which most states of a run refuse. */
  void trySwitchover() {
    if (random.nextInt(MEAN_STEPS_PER_SWITCHOVER) == 0) {
      // Every site must answer, and cuts are frequent, so they begin just after the command.
      switchoverCount +=
          SimulatedOperator.withHealthyLinks(installation).switchOver(chooseSite()) ? 1 : 0;
    }
  }

  /** Sometimes changes the rule of a random site, and often sends a report that can be delayed. */
  void advanceSubscriptions() {
    SimulatedSite primary = installation.getSite(chooseSite().topology().getPrimary());
    if (random.nextInt(MEAN_STEPS_PER_SUBSCRIPTION) == 0 && primary.isPrimary()) {
      SimulatedSubscription.editRule(
          installation, primary, chooseSite().name(), MODES.get(random.nextInt(MODES.size())));
    }
    if (random.nextInt(MEAN_STEPS_PER_DELAYED_REPORT) == 0) {
      new SimulatedSubscription(installation, chooseSite(), network::sendDatagram).advance();
    }
  }

  int switchoverCount() {
    return switchoverCount;
  }

  void restoreSite(SimulatedSite site) {
    crash.accept(site);
    installation.restoreBackup(site);
  }

  private void startEvent(SimulatedSite site) {
    SimulatedSite primary = installation.getSite(chooseSite().topology().getPrimary());
    switch (random.nextInt(10)) {
      case 0, 1, 2, 3 -> promoteSite(site);
      case 4, 5 -> operator.rejoinSite(primary, site);
      case 6 -> operator.retireSite(primary, site);
      case 7 -> restoreSite(site);
      case 8 -> {
        crash.accept(site);
        installation.wipeSite(site);
      }
      default -> site.createBackup();
    }
  }

  /** Half of the lost sites are cut off, and the others can still deliver their records. */
  private void promoteSite(SimulatedSite site) {
    Set<String> lostSites = new TreeSet<>();
    for (SimulatedSite other : installation.sites()) {
      if (!other.equals(site)
          && (other.name().equals(site.topology().getPrimary()) || random.nextInt(4) == 0)) {
        lostSites.add(other.name());
        network.setIsolated(other, random.nextBoolean());
      }
    }
    operator.promoteSite(site, lostSites);
  }

  /** An operator lets the commands in progress finish before the next ones, most of the time. */
  private boolean isIdle() {
    if (random.nextBoolean()) {
      network.setIsolated(chooseSite(), false);
    }
    return random.nextInt(4) == 0
        || installation.sites().stream()
            .noneMatch(site -> !site.isDetached() && site.identity().hasPromotion());
  }

  private boolean isDelivered(SimulatedNetwork.Route route) {
    return !network.isCut(route) && random.nextInt(16) > 0;
  }

  private SimulatedSite chooseSite() {
    return installation.sites().get(random.nextInt(installation.sites().size()));
  }
}
