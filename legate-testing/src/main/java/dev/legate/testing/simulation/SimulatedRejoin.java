package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.testing.simulation.SimulatedSite.PROJECT_ID;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.proto.AdmitSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.rescue.Fork;
import dev.legate.core.rescue.Orphans;
import dev.legate.core.rescue.Rescue;
import dev.legate.core.site.SavedCopies;
import dev.legate.federation.failover.Copies;
import dev.legate.federation.failover.RejoinService;
import dev.legate.federation.failover.RejoinSteps;
import dev.legate.federation.failover.SubscriptionSteps;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinStep;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.SealReports;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Sends the commands of a rejoin, as the real {@link RejoinSteps} selects them, and runs the real
 * rescue. It keeps no state, and {@code isDelivered} decides the fate of each message.
 */
record SimulatedRejoin(
    Installation installation, SimulatedSite site, Predicate<SimulatedNetwork.Route> isDelivered) {
  private static final int ORPHANS_PER_BATCH = 3;

  /** Does what {@code legate site rejoin --replace} does, and returns whether it succeeded. */
  @CanIgnoreReturnValue
  boolean start(SimulatedSite primary) {
    var route = new SimulatedNetwork.Route(primary, site);
    if (!primary.isPrimary()
        || primary.equals(site)
        || primary.awaitsHandoverFrom(site.name())
        || !isDelivered.test(route)) {
      return false;
    }
    if (primary.topology().findMember(site.name()).isEmpty()) {
      // The primary was promoted before it had received the whole catalog.
      installation.joinAllSites(primary, CATALOG_ID);
    }
    SiteState member = primary.topology().findMember(site.name()).orElseThrow();
    Term term = primary.topology().term();
    SiteReport self = site.getReport(primary);
    boolean sealed = SealReports.isEnded(member, self);
    boolean rejoining = self.getState() == SiteReport.State.REJOINING;
    if (!rejoining || !site.identity().getRejoin().equals(term) || sealed) {
      if (self.getAdmitted()
          && !rejoining
          && RejoinService.followsOtherPrimary(self, term, sealed)) {
        return false;
      }
      boolean intact = site.hasIntactDisks() && !Identities.hasOperation(site.identity());
      int incarnation =
          site.takeIncarnation(
              Ints.max(
                  self.getIncarnation(), member.getIncarnation(), member.getJoiningIncarnation()));
      site.setIdentity(
          SiteIdentity.newBuilder()
              .setIncarnation(incarnation)
              .setFirstIncarnation(incarnation)
              .setBeganIntact(
                  intact && RejoinSteps.isNextIncarnation(self.getIncarnation(), incarnation))
              .setRejoin(term));
      installation.recordFailover();
    }
    if (!isDelivered.test(route.reverse())) {
      return false;
    }
    seal(primary, CATALOG_ID);
    return true;
  }

  /** Takes the next step in the catalog, or else in the project. */
  void advance() {
    int incarnation = site.identity().getIncarnation();
    settleSavedCopy(installation, site, CATALOG_ID, incarnation);
    long projectId = site.catalog().isAdmitted(incarnation) ? PROJECT_ID : CATALOG_ID;
    settleSavedCopy(installation, site, projectId, incarnation);
    ProjectCopy copy =
        RejoinSteps.filterCopy(
            site.identity(), Copies.describeCopy(site.view(projectId), incarnation));
    SimulatedSite primary = installation.getSite(site.identity().getRejoin().getSite());
    if (copy.getAdmitted()) {
      site.setIdentity(site.identity().toBuilder().clearOperation());
    } else if (callPrimary(primary)) {
      var subscription = new SimulatedSubscription(installation, site, (_, _) -> {});
      RejoinStep step =
          projectId == PROJECT_ID && SimulatedSubscription.hasRules(primary, site.name())
              ? subscription.takePrimaryStep(primary, incarnation, copy)
              : takePrimarySteps(primary, copy);
      if (!isDelivered.test(new SimulatedNetwork.Route(primary, site))) {
        return;
      }
      if (step == RejoinStep.SKIP) {
        site.setIdentity(site.identity().toBuilder().clearOperation());
      } else if (step == RejoinStep.ERASE_COPY) {
        subscription.takeSiteStep(
            step, copy, SubscriptionSteps.createErasure(primary.view(), site.name()));
      } else if (step == RejoinStep.ADOPT) {
        installation.execute(
            site, projectId, Command.newBuilder().setAdoptHistory(copy.getApplied()));
      } else if (step == RejoinStep.RESCUE && rescueOrphans(primary, projectId)) {
        Command.Builder discard = Command.newBuilder().setDiscardHistory(copy.getApplied());
        while (!installation.execute(site, projectId, discard).result().hasRefusal()) {}
      }
    }
  }

  static void settleSavedCopy(
      Installation installation, SimulatedSite site, long projectId, int incarnation) {
    Command.Builder step =
        Command.newBuilder().setIncarnation(incarnation).setSettleSavedCopy(true);
    if (SavedCopies.isSettlementDue(site.view(projectId), incarnation)) {
      new SimulatedDeferrals(installation, site, projectId).deferOrphans();
    }
    while (SavedCopies.isSettlementDue(site.view(projectId), incarnation)
        && !installation.execute(site, projectId, step).result().hasRefusal()) {}
  }

  private RejoinStep takePrimarySteps(SimulatedSite primary, ProjectCopy copy) {
    long projectId = copy.getProjectId();
    int incarnation = site.identity().getIncarnation();
    Term requester = Term.newBuilder().setSite(site.name()).setIncarnation(incarnation).build();
    if (RejoinSteps.selectStep(primary.view(projectId), requester, copy) == RejoinStep.SEAL) {
      seal(primary, projectId);
    }
    RejoinStep step = RejoinSteps.selectStep(primary.view(projectId), requester, copy);
    if (step == RejoinStep.RESUME_NUMBERS) {
      installation.execute(primary, Command.newBuilder().setResumeNumbers(copy.getNumberCursor()));
    } else if (step == RejoinStep.ADMIT) {
      AdmitSite.Builder admit =
          AdmitSite.newBuilder()
              .setSite(site.name())
              .setIncarnation(incarnation)
              .setApplied(copy.getApplied());
      installation.execute(primary, projectId, Command.newBuilder().setAdmitSite(admit));
    }
    return step;
  }

  private void seal(SimulatedSite primary, long projectId) {
    if (projectId == PROJECT_ID) {
      installation.reconcileProject(primary);
      return;
    }
    SiteState.Builder request =
        SiteState.newBuilder()
            .setName(site.name())
            .setJoiningIncarnation(site.identity().getIncarnation());
    installation.execute(primary, CATALOG_ID, Command.newBuilder().setSealSite(request));
  }

  /** Returns whether the primary has confirmed the rescue of all orphans. */
  boolean rescueOrphans(SimulatedSite primary, long projectId) {
    ProjectView history = primary.view(projectId);
    Fork fork =
        Fork.find(
            site.view(projectId).log(),
            Fork.getReceived(history),
            (stream, head) -> Fork.hasRecord(history, stream, head));
    List<Orphan> orphans = new ArrayList<>();
    new Orphans(site.view(projectId), fork, _ -> true)
        .forEachOrphan(orphan ->
            orphans.add(
                orphan.toBuilder()
                    .setWritePermitted(true)
                    .setAuthorRole(Grant.Role.ADMIN)
                    .build()));
    for (List<Orphan> batch : Lists.partition(orphans, ORPHANS_PER_BATCH)) {
      if (batch.stream()
              .anyMatch(orphan -> Rescue.isMissing(primary.view(projectId), orphan.getId()))
          && !((primary.equals(site) || callPrimary(primary))
              && commitBatch(primary, projectId, batch))) {
        return false;
      }
    }
    return true;
  }

  /** Starts what the router would wait for, if the primary lacks a lease or a claim. */
  private boolean commitBatch(SimulatedSite primary, long projectId, List<Orphan> batch) {
    Command.Builder rescue =
        Command.newBuilder().setRescueOrphans(OrphanBatch.newBuilder().addAllOrphans(batch));
    if (projectId == PROJECT_ID && installation.delegation().blocksCommand(primary, rescue)) {
      installation
          .sites()
          .forEach(other -> installation.delegation().tryClaim(installation, other));
      return false;
    }
    CommandResult result = installation.execute(primary, projectId, rescue).result();
    result
        .getRefusal()
        .getRequiredScopesList()
        .forEach(scope -> installation.execute(primary, Commands.createRecall(scope)));
    // An undelivered notice would prevent every later move of the project.
    new ShardView(primary.view(projectId).tables().reader())
        .listQueuedRescueNotices(Integer.MAX_VALUE)
        .forEach(notice ->
            installation.execute(
                primary, projectId, Command.newBuilder().setDequeueRescueNotice(notice)));
    return !result.hasRefusal();
  }

  private boolean callPrimary(SimulatedSite primary) {
    return isDelivered.test(new SimulatedNetwork.Route(site, primary))
        && primary.acceptsRequests(site)
        && primary.isWritable();
  }
}
