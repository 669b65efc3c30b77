package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.AdmitSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Fence;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.Promote;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Membership;
import dev.legate.core.site.Terms;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.admin.ShardQueries;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinRequest;
import dev.legate.federation.proto.RejoinStep;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.SealReports;
import dev.legate.federation.site.Topology;
import dev.legate.federation.stream.StreamScheduler;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a rejoin, and takes the primary's steps when a rejoining or subscribing site asks. */
public final class RejoinService {
  /** Answers with the site's new incarnation. */
  private static final SiteMethod<RejoinRequest, Int32Value> PREPARE =
      new SiteMethod<>("PrepareRejoin", RejoinRequest.parser(), Int32Value.parser());

  /** Answers with the site's next step in each project. */
  static final SiteMethod<CopyList, CopyList> ADVANCE =
      new SiteMethod<>("AdvanceRejoin", CopyList.parser(), CopyList.parser());

  private static final Logger logger = LoggerFactory.getLogger(RejoinService.class);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Links links;
  private final SiteTransport transport;
  private final StreamScheduler streams;
  private final ShardQueries<CopyList, CopyList> queries;

  public RejoinService(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Links links,
      SiteTransport transport,
      StreamScheduler streams) {
    this.site = site;
    this.cluster = cluster;
    this.links = links;
    this.transport = transport;
    this.streams = streams;
    this.queries =
        new ShardQueries<>(
            site,
            cluster,
            RpcMethod.unary(
                "Failover/AdvanceRejoin",
                CopyList.getDefaultInstance(),
                CopyList.getDefaultInstance()),
            config.progressTimeout(),
            this::advanceHeldProjects);
    transport.register(
        PREPARE, Callers.ANY_SITE, (primary, _, request) -> prepareRejoin(primary, request));
    transport.register(
        ADVANCE, Callers.PEERS, (sender, _, request) -> advanceProjects(sender, request));
  }

  /**
   * Gives {@code name} a new incarnation, and seals its former one. The site then continues by
   * itself. A repeat changes nothing while it does.
   *
   * @param replace also stops a site that is serving
   */
  public void rejoinSite(Actor actor, String name, boolean replace) {
    site.requireWritable();
    ProjectView catalog = cluster.syncCatalog();
    Topology topology = site.loadTopology();
    if (!catalog.isPrimary() || catalog.isFenced()) {
      throw new RefusedException(
          Code.INVALID, "sites are rejoined at the primary, " + topology.getPrimary());
    }
    SiteState member =
        topology
            .findMember(name)
            .filter(_ -> !name.equals(site.name()))
            .orElseThrow(() ->
                new RefusedException(
                    Code.NOT_FOUND,
                    "%s is not a replica; add a new site with `legate site add`".formatted(name)));
    Membership.requireNoRole(catalog, name);
    RejoinRequest request =
        RejoinRequest.newBuilder()
            .setTerm(topology.term())
            .setMember(member)
            .setReplace(replace)
            .build();
    int incarnation = requestIncarnation(name, request);
    requireAccepted(cluster.submit(planCatalogSeal(name, incarnation).setActor(actor).build()));
    links.followTopology();
  }

  private int requestIncarnation(String name, RejoinRequest request) {
    try {
      return transport.openDirectRoute(name).send(PREPARE, request).getValue();
    } catch (RpcException e) {
      throw new OutcomeUnknownException(
          "%s did not answer, and may have begun its rejoin; run the command again: %s"
              .formatted(name, e.getMessage()),
          e);
    }
  }

  private Command.Builder planCatalogSeal(String name, int incarnation) {
    return site.newCommand(CATALOG_ID)
        .setSealSite(SiteState.newBuilder().setName(name).setJoiningIncarnation(incarnation));
  }

  /** Runs at the rejoining site. */
  private Int32Value prepareRejoin(String primary, RejoinRequest request) {
    SiteReport self = site.syncReport(primary);
    SiteState member = request.getMember();
    Term term = request.getTerm().toBuilder().setSite(primary).build();
    boolean sealed = SealReports.isEnded(member, self);
    if (self.getState() == SiteReport.State.REJOINING
        && site.identity().getRejoin().equals(term)
        && !sealed) {
      return Int32Value.of(self.getIncarnation());
    }
    if (self.getAdmitted() && self.getState() != SiteReport.State.REJOINING) {
      requireReplaceable(self, term, sealed, request.getReplace());
    }
    int above =
        Ints.max(
            Incarnations.FIRST - 1,
            self.getIncarnation(),
            member.getIncarnation(),
            member.getJoiningIncarnation());
    Incarnations.requireUsable(site.name(), above + 1);
    boolean idle = !Identities.hasOperation(site.identity());
    boolean empty = Identities.lacksWholeCatalog(cluster.catalog());
    LocalMutation addresses = links.planAddressCopy(primary).build();
    int incarnation =
        cluster
            .witness()
            .beginIncarnation(
                above,
                taken ->
                    List.of(
                        addresses,
                        Identities.put(
                                SiteIdentity.newBuilder()
                                    .setIncarnation(Incarnations.requireUsable(site.name(), taken))
                                    .setFirstIncarnation(taken)
                                    .setRejoin(term)
                                    .setBeganEmpty(empty)
                                    .setBeganIntact(
                                        idle
                                            && site.hasIntactDisks()
                                            && RejoinSteps.isNextIncarnation(
                                                self.getIncarnation(), taken))
                                    .build())
                            .build()));
    logger.info("Site {} is rejoining {} as incarnation {}", site.name(), primary, incarnation);
    cluster.syncCatalog();
    links.followTopology();
    return Int32Value.of(incarnation);
  }

  /** Returns whether a serving site must refuse to rejoin the primary of {@code term}. */
  public static boolean followsOtherPrimary(SiteReport self, Term term, boolean sealed) {
    boolean callerSealed =
        self.getReceiver().getRetired()
            && (!sealed || !Incarnations.isAfter(Terms.getPromotion(term).getIncarnation(), 0));
    // A later term cannot have sealed an incarnation that only a competing history has admitted.
    return Terms.PROMOTION_ORDER.compare(term, self.getTerm()) <= 0
        && (callerSealed || (!sealed && !Terms.sharesPromotion(self.getTerm(), term)));
  }

  private void requireReplaceable(SiteReport self, Term term, boolean sealed, boolean replace) {
    if (followsOtherPrimary(self, term, sealed)) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "%s follows the primary %s, and not %s"
              .formatted(site.name(), self.getTerm().getSite(), term.getSite()));
    }
    if (!replace && (!sealed || self.getReceiver().getRetired())) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s is serving as its incarnation %d; pass --replace to stop it and make it rejoin"
              .formatted(site.name(), self.getIncarnation()));
    }
  }

  private CopyList advanceProjects(String sender, CopyList request) {
    site.requireWritable();
    Term requester = request.getRequester().toBuilder().setSite(sender).build();
    CopyList.Builder response = CopyList.newBuilder();
    queries
        .queryProjects(
            request.getCopiesList(),
            ProjectCopy::getProjectId,
            part ->
                request.toBuilder()
                    .setRequester(requester)
                    .clearCopies()
                    .addAllCopies(part)
                    .build())
        .forEach(response::mergeFrom);
    return response.build();
  }

  /** Takes the primary's steps until each project waits for the rejoining site. */
  private CopyList advanceHeldProjects(CopyList request) {
    // The projects must not learn of an incarnation before the catalog has admitted it.
    cluster.syncCatalog();
    Term requester = request.getRequester();
    List<ProjectCopy> copies = selectSteps(requester, request.getCopiesList());
    if (promoteForeignCopies(copies)) {
      copies = selectSteps(requester, copies);
    }
    if (commitSteps(requester, copies, RejoinStep.SEAL)) {
      copies = selectSteps(requester, copies);
    }
    if (commitSteps(requester, copies, RejoinStep.RESUME_NUMBERS)) {
      copies = selectSteps(requester, copies);
    }
    commitSteps(requester, copies, RejoinStep.ADMIT);
    commitSteps(requester, copies, RejoinStep.UPDATE_SUBSCRIBER);
    CopyList.Builder response = CopyList.newBuilder();
    for (ProjectCopy copy : copies) {
      long projectId = copy.getProjectId();
      ProjectCopy.Builder answer =
          response.addCopiesBuilder().setProjectId(projectId).setNextStep(copy.getNextStep());
      if (copy.hasEraseCopy()) {
        answer.setEraseCopy(copy.getEraseCopy());
      }
      if (request.getUrgent()) {
        streams.expedite(
            projectId, requester.getSite(), cluster.read(projectId, view -> view.log().state()));
      }
    }
    return response.build();
  }

  /**
   * Takes over the projects that still name a former primary after this site's promotion, and
   * returns whether there were any. A rejoining site can have delivered one to a copy that the
   * promotion left fenced and empty, or in format 6 to any empty copy.
   */
  private boolean promoteForeignCopies(List<ProjectCopy> copies) {
    Topology topology = site.loadTopology();
    Term term = topology.term();
    if (!topology.isPrimary() || !site.isSettled() || term.getHandoverCount() > 0) {
      return false;
    }
    List<Command> commands = new ArrayList<>();
    queries.readProjects(
        copies.stream().filter(copy -> copy.getNextStep() == RejoinStep.WAIT).toList(),
        ProjectCopy::getProjectId,
        (_, view) -> {
          if (view.exists() && Terms.PROMOTION_ORDER.compare(view.getTerm(), term) < 0) {
            Promote.Builder promote =
                Promote.newBuilder()
                    .setTerm(term)
                    .addAllMembers(topology.toJoinSites().getMembersList());
            commands.add(
                site.newCommand(view.projectId())
                    .setFence(Fence.newBuilder().setTerm(term))
                    .build());
            commands.add(site.newCommand(view.projectId()).setPromote(promote).build());
          }
        });
    commands.forEach(cluster::submit);
    return !commands.isEmpty();
  }

  private List<ProjectCopy> selectSteps(Term requester, List<ProjectCopy> copies) {
    List<ProjectCopy> selected = new ArrayList<>();
    queries.readProjects(
        copies,
        ProjectCopy::getProjectId,
        (copy, view) -> {
          ProjectCopy.Builder next =
              copy.toBuilder().setNextStep(selectStep(view, requester, copy));
          if (next.getNextStep() == RejoinStep.ERASE_COPY) {
            next.setEraseCopy(SubscriptionSteps.createErasure(view, requester.getSite()));
          }
          selected.add(next.build());
        });
    return selected;
  }

  private RejoinStep selectStep(ProjectView view, Term requester, ProjectCopy copy) {
    if (isUnneeded(view, copy)) {
      return RejoinStep.SKIP;
    }
    if (view.projectId() == CATALOG_ID
        || !site.catalog().subscriptions().hasRules(requester.getSite())) {
      return RejoinSteps.selectStep(view, requester, copy);
    }
    SiteState subscriber = describeSubscriber(requester.getSite(), view.projectId());
    return subscriber.getRetired() || subscriber.getIncarnation() != requester.getIncarnation()
        ? RejoinStep.WAIT
        : SubscriptionSteps.selectStep(view, subscriber, copy);
  }

  private SiteState describeSubscriber(String name, long projectId) {
    return cluster.catalog().findSite(name).orElseThrow().toBuilder()
        .setSubscriptionMode(site.getSubscriptionMode(name, projectId))
        .build();
  }

  private boolean isUnneeded(ProjectView view, ProjectCopy copy) {
    return site.isPurged(view.projectId())
        || (site.isDeleted(view.projectId())
            && !view.exists()
            && copy.getApplied().getHeadsCount() == 0);
  }

  /** Returns whether any of {@code copies} has {@code step}. A refused step is selected again. */
  @CanIgnoreReturnValue
  private boolean commitSteps(Term requester, List<ProjectCopy> copies, RejoinStep step) {
    JoinSites sites = site.getJoinSites();
    List<Command> commands =
        copies.stream()
            .filter(copy -> copy.getNextStep() == step)
            .map(copy ->
                switch (step) {
                  case SEAL -> planSeal(requester, copy, sites);
                  case RESUME_NUMBERS ->
                      site.newCommand(copy.getProjectId()).setResumeNumbers(copy.getNumberCursor());
                  case UPDATE_SUBSCRIBER -> planSubscriberUpdate(requester, copy);
                  default -> planAdmission(requester, copy);
                })
            .map(Command.Builder::build)
            .toList();
    site.submitSweep(commands);
    return !commands.isEmpty();
  }

  private Command.Builder planSeal(Term requester, ProjectCopy copy, JoinSites sites) {
    if (copy.getProjectId() == CATALOG_ID) {
      return planCatalogSeal(requester.getSite(), requester.getIncarnation());
    }
    ProjectSpec.Builder spec =
        ProjectSpecs.createSpec(
                ProjectSpec.newBuilder().setSites(sites).build(),
                site.catalog().requireProject(copy.getProjectId()),
                site.catalog())
            .clearExistingOnly();
    // A reopening can be refused, which must not delay the seal.
    return site.newCommand(copy.getProjectId())
        .setApplySpec(spec.getClosed() ? spec : spec.clearClosed());
  }

  private Command.Builder planSubscriberUpdate(Term requester, ProjectCopy copy) {
    // The copy describes the requester's incarnation, even if the catalog has a later one by now.
    SiteState subscriber =
        describeSubscriber(requester.getSite(), copy.getProjectId()).toBuilder()
            .setIncarnation(requester.getIncarnation())
            .build();
    return site.newCommand(copy.getProjectId())
        .setUpdateSubscriber(SubscriptionSteps.createUpdate(subscriber, copy));
  }

  private Command.Builder planAdmission(Term requester, ProjectCopy copy) {
    return site.newCommand(copy.getProjectId())
        .setAdmitSite(
            AdmitSite.newBuilder()
                .setSite(requester.getSite())
                .setIncarnation(requester.getIncarnation())
                .setApplied(copy.getApplied()));
  }
}
