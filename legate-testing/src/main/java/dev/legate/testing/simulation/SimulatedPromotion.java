package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.testing.simulation.SimulatedSite.PROJECT_ID;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Fence;
import dev.legate.core.proto.Promote;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Promotions;
import dev.legate.core.site.Terms;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.failover.Copies;
import dev.legate.federation.failover.PromotionService;
import dev.legate.federation.failover.PromotionSteps;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.Promotion;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Sends the commands of {@code PromotionService} and {@code PromotionDriver}. It keeps no state,
 * and {@code isDelivered} decides the fate of each message, so a step can end after any of them.
 */
record SimulatedPromotion(
    Installation installation, SimulatedSite site, Predicate<SimulatedNetwork.Route> isDelivered) {

  /** Does what {@code legate site promote} does, and returns whether the site accepted it. */
  @CanIgnoreReturnValue
  boolean start(Set<String> lostSites) {
    SimulatedRejoin.settleSavedCopy(installation, site, CATALOG_ID, Incarnations.NONE);
    SiteReport self = site.getReport(site);
    if (!site.catalog().exists()) {
      return false;
    }
    if (site.isPrimary() && lostSites.stream().noneMatch(site::awaitsHandoverFrom)) {
      return site.identity().hasPromotion() && continueWithout(lostSites);
    }
    int above = Math.max(self.getIncarnation(), getHighestIncarnation(self));
    for (SimulatedSite other : listActiveSites(lostSites)) {
      if (!callSite(other) || !isAnswered(other) || isObstacle(other)) {
        return false;
      }
      above = Math.max(above, getHighestIncarnation(other.getReport(site)));
    }
    boolean continuesStreams = self.getAdmitted() && self.getState() != SiteReport.State.REJOINING;
    int incarnation = site.takeIncarnation(above);
    site.setIdentity(
        SiteIdentity.newBuilder()
            .setIncarnation(incarnation)
            .setFirstIncarnation(continuesStreams ? self.getFirstIncarnation() : incarnation)
            .setPromotion(Promotion.newBuilder().addAllLostSites(lostSites)));
    installation.recordFailover();
    return true;
  }

  /** Returns whether the promotion is refused unless {@code other} is named as lost. */
  boolean isObstacle(SimulatedSite other) {
    return PromotionService.findObstacle(
            site.name(), site.getReport(site), other.name(), other.getReport(site))
        .isPresent();
  }

  /** Takes the next step in the catalog, or else in the project. */
  void advance() {
    if (!site.catalog().getTerm().equals(getTerm())) {
      advanceCatalog();
      return;
    }
    if (site.isPrimary()
        && !new SimulatedDeferrals(installation, site, CATALOG_ID).rescueOrphans()) {
      return;
    }
    SimulatedRejoin.settleSavedCopy(installation, site, PROJECT_ID, getTerm().getIncarnation());
    if (Promotions.isSuperseded(getTerm(), site.view().getTerm(), site.view().getEffectiveTerm())
        && site.isPrimary()) {
      site.detach();
      return;
    }
    if (!site.view().getTerm().equals(getTerm())) {
      Promotion promotion = site.identity().getPromotion();
      Set<String> names = new TreeSet<>(promotion.getSurvivorsList());
      names.retainAll(site.topology().listActiveSites());
      names.addAll(promotion.getSourcesList());
      promotion.getLostSitesList().forEach(names::remove);
      if (collectRecords(PROJECT_ID, names.stream().map(installation::getSite).toList()).isEmpty()
          || promote(PROJECT_ID, site.topology().toJoinSites().getMembersList()).hasRefusal()) {
        return;
      }
    }
    if (new SimulatedDeferrals(installation, site, PROJECT_ID).rescueOrphans()) {
      site.setIdentity(site.identity().toBuilder().clearOperation());
    }
  }

  private boolean continueWithout(Set<String> lostSites) {
    lostSites.forEach(
        name -> installation.execute(site, CATALOG_ID, Command.newBuilder().setRetireSite(name)));
    SiteIdentity.Builder identity = site.identity().toBuilder();
    lostSites.stream()
        .filter(name -> !identity.getPromotion().getLostSitesList().contains(name))
        .forEach(identity.getPromotionBuilder()::addLostSites);
    site.setIdentity(identity);
    return true;
  }

  private void advanceCatalog() {
    Set<String> lostSites = Set.copyOf(site.identity().getPromotion().getLostSitesList());
    List<SimulatedSite> participants = listActiveSites(lostSites);
    if (collectRecords(CATALOG_ID, participants).isEmpty()) {
      return;
    }
    SiteIdentity.Builder identity = site.identity().toBuilder();
    Promotion.Builder promotion = identity.getPromotionBuilder().clearSurvivors().clearSources();
    for (SimulatedSite other : participants) {
      if (!suppliesRecords(other)) {
        continue;
      }
      if (PromotionSteps.isSurvivor(other.getReport(site))
          && !other.name().equals(site.catalog().state().getPrimary())) {
        promotion.addSurvivors(other.name());
      } else {
        promotion.addSources(other.name());
      }
    }
    site.setIdentity(identity);
    var _ =
        promote(
            CATALOG_ID,
            site.topology().members().stream()
                .map(member ->
                    promotion.getSurvivorsList().contains(member.getName())
                        ? member
                        : member.toBuilder()
                            .setRetired(true)
                            .setIncarnation(site.topology().getIncarnation(member.getName()))
                            .build())
                .toList());
  }

  /** Fences all copies, and returns what they had if this site has all of it. */
  private Optional<VersionVector> collectRecords(long projectId, List<SimulatedSite> participants) {
    Fence.Builder ownFence = Fence.newBuilder().setTerm(getTerm());
    VersionVector target = VersionVector.getDefaultInstance();
    for (SimulatedSite other : participants) {
      if (!callSite(other)
          || (suppliesRecords(other) && !fenceParticipant(projectId, other))
          || !isAnswered(other)) {
        return Optional.empty();
      }
      if (suppliesRecords(other)) {
        ProjectCopy copy =
            Copies.describeCopy(other.view(projectId), other.getWritingIncarnation());
        if (PromotionSteps.needsOutbox(copy)) {
          ownFence.putPositions(other.name(), copy.getApplied());
        }
        target =
            VersionVectors.merge(
                target,
                PromotionSteps.selectTarget(
                    Copies.describeCopy(site.view(projectId), site.getWritingIncarnation()),
                    copy,
                    other.getReport(site)));
      }
    }
    if ((projectId == CATALOG_ID || !site.view().getEffectiveTerm().equals(getTerm()))
        && !storeFence(site, projectId, ownFence)) {
      return Optional.empty();
    }
    LogView log = site.view(projectId).log();
    return Optional.of(target)
        .filter(records ->
            !log.isInstallingSnapshot() && VersionVectors.covers(log.getApplied(), records));
  }

  private boolean fenceParticipant(long projectId, SimulatedSite other) {
    SiteReport report = other.getReport(site);
    if (report.getAdmitted()
        && report.getReceiver().getRetired()
        && !report.getTerm().equals(getTerm())) {
      return false;
    }
    return other.view(projectId).getEffectiveTerm().equals(getTerm())
        || storeFence(
            other,
            projectId,
            Fence.newBuilder()
                .setTerm(getTerm())
                .putPositions(site.name(), site.view(projectId).log().getApplied()));
  }

  /** A higher fence in the catalog cancels this promotion. */
  private boolean storeFence(SimulatedSite holder, long projectId, Fence.Builder fence) {
    CommandResult result =
        installation.execute(holder, projectId, Command.newBuilder().setFence(fence)).result();
    if (result.getRefusal().getCode() == Code.CONFLICT && projectId == CATALOG_ID) {
      if (site.identity().getFirstIncarnation() == site.identity().getIncarnation()) {
        site.detach();
      } else {
        site.setIdentity(site.identity().toBuilder().clearOperation());
      }
    }
    return !result.hasRefusal();
  }

  private CommandResult promote(long projectId, List<SiteState> members) {
    Promote.Builder promote = Promote.newBuilder().setTerm(getTerm()).addAllMembers(members);
    return installation.execute(site, projectId, Command.newBuilder().setPromote(promote)).result();
  }

  private boolean suppliesRecords(SimulatedSite other) {
    return PromotionSteps.suppliesRecords(other.getReport(site), other.identity(), other.catalog());
  }

  private List<SimulatedSite> listActiveSites(Set<String> lostSites) {
    return site.topology().listActiveSites().stream()
        .filter(name -> !name.equals(site.name()) && !lostSites.contains(name))
        .map(installation::getSite)
        .toList();
  }

  private static int getHighestIncarnation(SiteReport report) {
    return Ints.max(
        Terms.getPromotion(report.getTerm()).getIncarnation(),
        report.getReceiver().getIncarnation(),
        report.getReceiver().getJoiningIncarnation());
  }

  private boolean callSite(SimulatedSite other) {
    return isDelivered.test(new SimulatedNetwork.Route(site, other));
  }

  private boolean isAnswered(SimulatedSite other) {
    return isDelivered.test(new SimulatedNetwork.Route(other, site));
  }

  private Term getTerm() {
    return Term.newBuilder()
        .setSite(site.name())
        .setIncarnation(site.identity().getIncarnation())
        .build();
  }
}
