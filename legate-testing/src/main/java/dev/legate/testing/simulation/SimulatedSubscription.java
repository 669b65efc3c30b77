package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.testing.simulation.SimulatedSite.PROJECT_ID;

import dev.legate.core.catalog.SubscriptionView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.EditSubscription;
import dev.legate.core.proto.EraseCopy;
import dev.legate.core.proto.LogState.Erasure;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.failover.Copies;
import dev.legate.federation.failover.SubscriptionSteps;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinStep;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.Topology;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Sends the commands of {@code SubscriptionDriver}, as the real {@link SubscriptionSteps} selects
 * them. It keeps no state, and {@code network} can lose, delay and repeat each message.
 */
record SimulatedSubscription(
    Installation installation,
    SimulatedSite site,
    BiConsumer<SimulatedNetwork.Route, Runnable> network) {
  /** The simulated project, as far as the rules read it. */
  static final Project PROJECT =
      Project.newBuilder().setId(PROJECT_ID).setOwnerLogin("owner").setName("project").build();

  /** Returns the mode of the site {@code name} according to the catalog at {@code reader}. */
  static SubscriptionMode getMode(SimulatedSite reader, String name) {
    return new SubscriptionView(reader.catalog()).getMode(name, PROJECT);
  }

  static boolean hasRules(SimulatedSite reader, String name) {
    return new SubscriptionView(reader.catalog()).hasRules(name);
  }

  /** Does what {@code legate site subscribe} or {@code unsubscribe} does at {@code primary}. */
  static void editRule(
      Installation installation, SimulatedSite primary, String name, SubscriptionMode mode) {
    installation.recordSubscription();
    installation.execute(
        primary,
        CATALOG_ID,
        Command.newBuilder()
            .setEditSubscription(
                EditSubscription.newBuilder()
                    .setSite(name)
                    .addPatterns(SubscriptionView.ALL_PROJECTS)
                    .setMode(mode)));
  }

  /** Reports the copy to the primary, and takes the step that it answers with. */
  void advance() {
    Topology topology = site.topology();
    if (!hasRules(site, site.name())
        || site.isDetached()
        || Identities.hasOperation(site.identity())
        || (topology.isPrimary() && !topology.switchoverUnfinished())) {
      return;
    }
    SimulatedSite primary =
        installation.getSite(
            topology.isPrimary() ? topology.term().getFormerSite() : topology.getPrimary());
    int incarnation = site.identity().getIncarnation();
    SimulatedRejoin.settleSavedCopy(installation, site, PROJECT_ID, incarnation);
    ProjectCopy copy = Copies.describeCopy(site.view(), site.getWritingIncarnation());
    var route = new SimulatedNetwork.Route(site, primary);
    BooleanSupplier isAccepted = route.captureIncarnations();
    network.accept(
        route,
        () -> {
          if (isAccepted.getAsBoolean() && primary.isWritable() && hasRules(primary, site.name())) {
            RejoinStep step = takePrimaryStep(primary, incarnation, copy);
            EraseCopy erasure = SubscriptionSteps.createErasure(primary.view(), site.name());
            network.accept(
                route.reverse(),
                () -> {
                  if (site.identity().getIncarnation() == incarnation) {
                    takeSiteStep(step, copy, erasure);
                  }
                });
          }
        });
  }

  /** Does what {@code RejoinService} does for a site with rules, and returns its answer. */
  RejoinStep takePrimaryStep(SimulatedSite primary, int incarnation, ProjectCopy copy) {
    SiteState subscriber =
        primary.catalog().findSite(site.name()).orElseThrow().toBuilder()
            .setSubscriptionMode(getMode(primary, site.name()))
            .build();
    if (subscriber.getRetired() || subscriber.getIncarnation() != incarnation) {
      return RejoinStep.WAIT;
    }
    RejoinStep step = SubscriptionSteps.selectStep(primary.view(), subscriber, copy);
    switch (step) {
      case SEAL -> installation.reconcileProject(primary);
      case RESUME_NUMBERS ->
          installation.execute(
              primary, Command.newBuilder().setResumeNumbers(copy.getNumberCursor()));
      case UPDATE_SUBSCRIBER ->
          installation.execute(
              primary,
              Command.newBuilder()
                  .setUpdateSubscriber(SubscriptionSteps.createUpdate(subscriber, copy)));
      default -> {}
    }
    return step;
  }

  /** Does what {@code CopyReconciler} does with the primary's answer. */
  void takeSiteStep(RejoinStep step, ProjectCopy copy, EraseCopy erasure) {
    if (step == RejoinStep.ADOPT) {
      installation.execute(site, Command.newBuilder().setAdoptHistory(copy.getApplied()));
    } else if (step == RejoinStep.LEAVE_PROJECT
        && getMode(site, site.name()) != SubscriptionMode.READ_WRITE) {
      installation.execute(site, Command.newBuilder().setLeaveProject(true));
    } else if (step == RejoinStep.ERASE_COPY) {
      installation.execute(site, Command.newBuilder().setEraseCopy(erasure));
      Violation.check(
          site.view().log().state().getErasure() != Erasure.ERASING,
          "the copy at %s needs several steps of erasure, which the simulator does not take",
          site.name());
    }
  }
}
