package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.testing.simulation.SimulatedSite.PROJECT_ID;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HandOver;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Terms;
import dev.legate.federation.failover.Copies;
import dev.legate.federation.failover.MissingProjects;
import dev.legate.federation.failover.SwitchoverSteps;
import dev.legate.federation.site.Identities;
import java.util.function.Predicate;

/**
 * Sends the commands of {@code SwitchoverService} and {@code SwitchoverDriver} for {@code site}. It
 * keeps no state, and {@code isDelivered} decides the fate of each message.
 */
record SimulatedSwitchover(
    Installation installation, SimulatedSite site, Predicate<SimulatedNetwork.Route> isDelivered) {

  /** Does what {@code legate site switchover} does, and returns whether the catalog has moved. */
  @CanIgnoreReturnValue
  boolean start() {
    if (!site.isWritable() || site.topology().isPrimary()) {
      return false;
    }
    for (String name : site.topology().listActiveSites()) {
      SimulatedSite other = installation.getSite(name);
      if (!exchangeMessages(other)
          || SwitchoverSteps.findObstacle(site.topology().term(), name, other.getReport(site))
              .isPresent()) {
        return false;
      }
    }
    SimulatedSite primary = installation.getSite(site.topology().getPrimary());
    if (!primary.acceptsRequests(site)) {
      return false;
    }
    ProjectView catalog = site.catalog();
    if (SimulatedSubscription.hasRules(site, site.name())
        && MissingProjects.blocksSwitchover(
            catalog,
            SimulatedSubscription.PROJECT,
            Copies.describeCopy(site.view(), site.getWritingIncarnation()))) {
      return false;
    }
    HandOver.Builder handOver =
        HandOver.newBuilder()
            .setTerm(
                Terms.createNext(catalog.getTerm(), catalog.findSite(site.name()).orElseThrow()))
            .addAllMembers(catalog.state().getSitesList());
    installation.delegation().cancelTransfer();
    return !installation
        .execute(primary, CATALOG_ID, Command.newBuilder().setHandOver(handOver))
        .records()
        .isEmpty();
  }

  /** Takes the next step of the new primary, or redirects the outbox of a replica. */
  void advance() {
    if (!Identities.hasOperation(site.identity())) {
      SwitchoverSteps.planRedirection(site.topology(), site.view())
          .ifPresent(fence -> installation.execute(site, Command.newBuilder().setFence(fence)));
    }
    if (!SwitchoverSteps.isInProgress(site.catalog(), site.identity())) {
      return;
    }
    Term term = site.catalog().getTerm();
    if (site.view().getTerm().equals(term)) {
      installation.execute(site, CATALOG_ID, Command.newBuilder().setFinishSwitchover(term));
      return;
    }
    SimulatedSite formerPrimary = installation.getSite(term.getFormerSite());
    if (isDelivered.test(new SimulatedNetwork.Route(site, formerPrimary))
        && formerPrimary.acceptsRequests(site)
        && formerPrimary.isWritable()
        && formerPrimary.topology().term().equals(term)) {
      Command.Builder handOver =
          Command.newBuilder().setHandOver(HandOver.newBuilder().setTerm(term));
      if (installation.execute(formerPrimary, PROJECT_ID, handOver).result().hasRefusal()) {
        installation.execute(
            formerPrimary,
            Command.newBuilder().setJoinSites(formerPrimary.topology().toFormerJoinSites()));
      }
    }
  }

  private boolean exchangeMessages(SimulatedSite other) {
    var route = new SimulatedNetwork.Route(site, other);
    return other.equals(site) || (isDelivered.test(route) && isDelivered.test(route.reverse()));
  }
}
