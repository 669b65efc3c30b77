package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Fence;
import dev.legate.core.proto.Promote;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Promotions;
import dev.legate.core.site.Terms;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.Promotion;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the steps of a promotion at the candidate: fence, collect and promote. */
public final class PromotionDriver implements ProjectSweep.Operation {
  /** Tells the candidate that a user of a survivor waits for the project. */
  private static final SiteMethod<Empty, Empty> EXPEDITE =
      new SiteMethod<>("ExpeditePromotion", Empty.parser(), Empty.parser());

  private static final Logger logger = LoggerFactory.getLogger(PromotionDriver.class);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Links links;
  private final SiteTransport transport;
  private final Copies copies;
  private final ProjectSweep sweep;

  public PromotionDriver(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Links links,
      SiteTransport transport,
      Copies copies) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.links = links;
    this.transport = transport;
    this.copies = copies;
    this.sweep = new ProjectSweep("promotion", site, cluster, scheduler, this);
    transport.register(
        EXPEDITE,
        Callers.PEERS,
        (_, projectId, request) -> {
          var _ = servesProject(projectId);
          return request;
        });
  }

  public void start() {
    sweep.start();
  }

  /** See {@link dev.legate.federation.Federation#servesProject}. */
  public boolean servesProject(long projectId) {
    SiteIdentity identity = site.identity();
    if (!identity.hasPromotion()) {
      expediteAtPrimary(projectId);
      return true;
    }
    Term term = getTerm(identity);
    int incarnation = identity.getFirstIncarnation();
    ProjectCopy copy = cluster.readStale(projectId, view -> Copies.describeCopy(view, incarnation));
    if (copy.getTerm().equals(term) || !cluster.catalog().getTerm().equals(term)) {
      return copy.getAdmitted() || incarnation < identity.getIncarnation();
    }
    CompletableFuture<Void> job = sweep.expedite(projectId);
    // A push to one of this site's own branches must not wait for another site.
    if (!copy.getAdmitted() || listParticipants(identity).isEmpty()) {
      var _ = Blocking.awaitDone(job, config.linkTimeout());
    }
    return copy.getAdmitted() || cluster.read(projectId, view -> view.isAdmitted(incarnation));
  }

  private void expediteAtPrimary(long projectId) {
    Term term = site.topology().term();
    if (site.findReport(term.getSite())
            .filter(report -> report.getState() == SiteReport.State.PROMOTING)
            .isPresent()
        && links.isReachable(term.getSite())
        && !cluster.readStale(projectId, ProjectView::getTerm).equals(term)) {
      var _ =
          scheduler.runAsync(() ->
              transport
                  .openRoute(term.getSite(), projectId)
                  .send(EXPEDITE, Empty.getDefaultInstance()));
    }
  }

  @Override
  public boolean isInProgress(SiteIdentity identity) {
    return identity.hasPromotion();
  }

  @Override
  public void prepareProjects(SiteIdentity identity) {
    cluster.witness().sealEarlierIncarnations();
  }

  @Override
  public Set<Long> advanceProjects(SiteIdentity identity, List<Long> projectIds, boolean urgent) {
    Set<Long> promotedIds = advancePromotions(identity, projectIds);
    copies.rescueDeferredOrphans(promotedIds);
    return promotedIds;
  }

  /** Returns the IDs of the projects that have this site as their primary. */
  private Set<Long> advancePromotions(SiteIdentity identity, List<Long> projectIds) {
    Term term = getTerm(identity);
    Set<Long> doneIds = new HashSet<>(projectIds);
    List<ProjectCopy> waiting =
        copies.readSettledCopies(projectIds, identity.getIncarnation()).stream()
            .filter(copy -> !copy.getTerm().equals(term))
            .toList();
    if (waiting.isEmpty()) {
      return doneIds;
    }
    Copies.listIds(waiting).forEach(doneIds::remove);
    if (projectIds.contains(CATALOG_ID)) {
      advanceCatalog(identity, waiting.getFirst(), doneIds);
      return doneIds;
    }
    cancelIfSuperseded(term, waiting);
    Map<String, CopyList> answers =
        fenceParticipants(identity, listParticipants(identity), waiting);
    fenceOwnCopies(identity, waiting, answers);
    List<SiteState> members = site.loadTopology().toJoinSites().getMembersList();
    List<Long> collectedIds = selectCollected(waiting, answers);
    promoteProjects(identity, collectedIds, members);
    requireNoOrphans(waiting, answers);
    doneIds.addAll(collectedIds);
    return doneIds;
  }

  /** The catalog's collection can name further sites, and its promotion decides who survives. */
  private void advanceCatalog(SiteIdentity identity, ProjectCopy copy, Set<Long> doneIds) {
    Set<String> participants = listCatalogParticipants(identity);
    List<String> unknownReplicas =
        participants.stream()
            .filter(name -> site.topology().findMember(name).isEmpty())
            .filter(name -> !identity.getPromotion().getSourcesList().contains(name))
            .toList();
    if (!unknownReplicas.isEmpty()) {
      // A replica that joined after the backup is no peer until its own records say so.
      SiteIdentity.Builder next = identity.toBuilder();
      next.getPromotionBuilder().addAllSources(unknownReplicas);
      site.writeLocal(CATALOG_ID, Identities.replace(identity, next));
      return;
    }
    Map<String, CopyList> answers;
    try {
      answers = fenceParticipants(identity, participants, List.of(copy));
      List<String> sealedSites = PromotionSteps.listSealedSites(answers);
      if (!sealedSites.isEmpty()) {
        // The fence here admits records, and an orphan that preceded its seal would block it.
        SiteIdentity.Builder next = identity.toBuilder();
        next.getPromotionBuilder().addAllLostSites(sealedSites);
        site.writeLocal(CATALOG_ID, Identities.replace(identity, next));
        return;
      }
      fenceOwnCopies(identity, List.of(copy), answers);
    } catch (RefusedException e) {
      if (e.getCode() == Code.CONFLICT) {
        cancelPromotion(identity, e.getRefusal().getMessage());
      }
      throw e;
    }
    requireNoOrphans(List.of(copy), answers);
    if (selectCollected(List.of(copy), answers).isEmpty()
        || !participants.equals(listCatalogParticipants(identity))) {
      return;
    }
    String formerPrimary = cluster.catalog().state().getPrimary();
    Promotion.Builder promotion =
        identity.getPromotion().toBuilder().clearSurvivors().clearSources();
    answers.forEach((name, answer) -> {
      if (answer.getCopiesCount() == 0) {
        // The site has stored no fence, so it would refuse the Promote. It is sealed, and rejoins.
        return;
      }
      if (PromotionSteps.isSurvivor(answer.getReport()) && !name.equals(formerPrimary)) {
        promotion.addSurvivors(name);
      } else {
        promotion.addSources(name);
      }
    });
    if (PromotionSteps.includesCurrentCatalog(answers.values().stream().map(CopyList::getReport))) {
      promotion.clearCredentialExpiry();
    }
    SiteIdentity decided = identity.toBuilder().setPromotion(promotion).build();
    site.writeLocal(CATALOG_ID, Identities.replace(identity, decided.toBuilder()));
    List<SiteState> members =
        site.topology().members().stream()
            .map(member ->
                promotion.getSurvivorsList().contains(member.getName())
                    ? member
                    : member.toBuilder()
                        .setRetired(true)
                        .setIncarnation(site.topology().getIncarnation(member.getName()))
                        .build())
            .toList();
    promoteProjects(decided, List.of(CATALOG_ID), members);
    cluster.syncCatalog();
    links.followTopology();
    doneIds.add(CATALOG_ID);
  }

  private Set<String> listCatalogParticipants(SiteIdentity identity) {
    cluster.syncCatalog();
    Set<String> names = new TreeSet<>(site.loadTopology().listActiveSites());
    names.addAll(links.listUnknownReplicas());
    names.remove(site.name());
    identity.getPromotion().getLostSitesList().forEach(names::remove);
    return names;
  }

  /** An operator can give up a site during the promotion, by retiring it or naming it as lost. */
  private Set<String> listParticipants(SiteIdentity identity) {
    Promotion promotion = identity.getPromotion();
    Set<String> names = new TreeSet<>(promotion.getSurvivorsList());
    names.retainAll(site.loadTopology().listActiveSites());
    names.addAll(promotion.getSourcesList());
    promotion.getLostSitesList().forEach(names::remove);
    return names;
  }

  /**
   * A restored project can hold a later fence than the catalog, and would refuse this term for
   * good.
   */
  private void cancelIfSuperseded(Term term, List<ProjectCopy> waiting) {
    for (ProjectCopy copy : waiting) {
      if (Promotions.isSuperseded(term, copy.getTerm(), copy.getEffectiveTerm())
          && cluster.catalog().getEffectiveTerm().equals(term)) {
        String reason =
            "project %d follows incarnation %d of %s; promote this site again"
                .formatted(
                    copy.getProjectId(),
                    copy.getEffectiveTerm().getIncarnation(),
                    copy.getEffectiveTerm().getSite());
        cluster.witness().markOutdated("its promotion was canceled: " + reason);
        throw new RefusedException(Code.CONFLICT, reason);
      }
    }
  }

  private void cancelPromotion(SiteIdentity identity, String reason) {
    logger.warn("The promotion of site {} is canceled: {}", site.name(), reason);
    if (identity.getFirstIncarnation() == identity.getIncarnation()) {
      cluster.witness().markOutdated("its promotion was canceled: " + reason);
    } else {
      site.writeLocal(
          CATALOG_ID, Identities.replace(identity, identity.toBuilder().clearOperation()));
    }
  }

  /** Fences the projects at the {@code participants}, and returns their answers. */
  private Map<String, CopyList> fenceParticipants(
      SiteIdentity identity, Set<String> participants, List<ProjectCopy> waiting) {
    CopyList request =
        CopyList.newBuilder().setRequester(getTerm(identity)).addAllCopies(waiting).build();
    return Parallel.computeAll(
        participants,
        name -> transport.openDirectRoute(name).send(PromotionService.FENCE, request));
  }

  private void fenceOwnCopies(
      SiteIdentity identity, List<ProjectCopy> waiting, Map<String, CopyList> answers) {
    Term term = getTerm(identity);
    Map<Long, Fence.Builder> fences = new HashMap<>();
    waiting.stream()
        .filter(copy -> copy.getProjectId() == CATALOG_ID || !copy.getEffectiveTerm().equals(term))
        .forEach(copy -> fences.put(copy.getProjectId(), Fence.newBuilder().setTerm(term)));
    answers.forEach((name, answer) ->
        answer.getCopiesList().stream()
            .filter(copy -> fences.containsKey(copy.getProjectId()))
            .filter(PromotionSteps::needsOutbox)
            .forEach(copy ->
                requireNonNull(fences.get(copy.getProjectId()))
                    .putPositions(name, copy.getApplied())));
    submitAll(
        fences.entrySet().stream()
            .map(fence -> newCommand(identity, fence.getKey()).setFence(fence.getValue()).build())
            .toList());
  }

  /** A copy with records that a later term has sealed out cannot take that term's records. */
  private void requireNoOrphans(List<ProjectCopy> waiting, Map<String, CopyList> answers) {
    Map<Long, ProjectCopy> ownCopies = Maps.uniqueIndex(waiting, ProjectCopy::getProjectId);
    answers.forEach((name, answer) -> {
      for (ProjectCopy other : answer.getCopiesList()) {
        ProjectCopy own = requireNonNull(ownCopies.get(other.getProjectId()));
        if ((Terms.PROMOTION_ORDER.compare(other.getTerm(), own.getTerm()) > 0
                && !VersionVectors.covers(other.getApplied(), own.getApplied()))
            || PromotionSteps.isBlockedBySeal(own, other, answer.getReport())) {
          throw new RefusedException(
              Code.CONFLICT,
              "%1$s has records of project %3$d that a later primary has sealed out; run `legate site promote --lost %1$s --confirm %2$s` at %2$s, and rejoin %1$s"
                  .formatted(site.name(), name, other.getProjectId()));
        }
      }
    });
  }

  /** Returns the IDs of the projects in which this site has all that any participant had. */
  private List<Long> selectCollected(List<ProjectCopy> waiting, Map<String, CopyList> answers) {
    Map<Long, ProjectCopy> own =
        Maps.uniqueIndex(copies.readCopies(Copies.listIds(waiting)), ProjectCopy::getProjectId);
    Map<Long, VersionVector> targets = new HashMap<>();
    for (CopyList answer : answers.values()) {
      for (ProjectCopy other : answer.getCopiesList()) {
        ProjectCopy copy = requireNonNull(own.get(other.getProjectId()));
        targets.merge(
            other.getProjectId(),
            PromotionSteps.selectTarget(copy, other, answer.getReport()),
            VersionVectors::merge);
      }
    }
    return own.values().stream()
        .filter(copy -> !copy.getSnapshotIncomplete())
        .filter(copy ->
            VersionVectors.covers(
                copy.getApplied(),
                targets.getOrDefault(copy.getProjectId(), VersionVector.getDefaultInstance())))
        .map(ProjectCopy::getProjectId)
        .toList();
  }

  private void promoteProjects(
      SiteIdentity identity, List<Long> projectIds, List<SiteState> members) {
    Promote.Builder promote =
        Promote.newBuilder().setTerm(getTerm(identity)).addAllMembers(members);
    if (projectIds.contains(CATALOG_ID) && identity.getPromotion().hasCredentialExpiry()) {
      promote.setCredentialExpiry(identity.getPromotion().getCredentialExpiry());
    }
    submitAll(
        projectIds.stream()
            .map(id -> newCommand(identity, id).setPromote(promote).build())
            .toList());
  }

  private Command.Builder newCommand(SiteIdentity identity, long projectId) {
    return site.newCommand(projectId).setIncarnation(identity.getFirstIncarnation());
  }

  private void submitAll(List<Command> commands) {
    site.submitSweep(commands).forEach(RefusedException::requireAccepted);
  }

  private Term getTerm(SiteIdentity identity) {
    return Term.newBuilder().setSite(site.name()).setIncarnation(identity.getIncarnation()).build();
  }
}
