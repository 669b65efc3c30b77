package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandOver;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Terms;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.HandoverRequest;
import dev.legate.federation.proto.HandoverResponse;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.federation.write.SiteCalls;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a switchover, and takes the former primary's steps of it when the new one asks. */
public final class SwitchoverService {
  /** Goes to the site that is to become the primary. */
  private static final SiteMethod<Actor, Empty> START =
      new SiteMethod<>("StartSwitchover", Actor.parser(), Empty.parser());

  /** Takes the actor and {@code hand_over} from the command. */
  private static final SiteMethod<Command, Empty> HAND_OVER_CATALOG =
      new SiteMethod<>("HandOverCatalog", Command.parser(), Empty.parser());

  static final SiteMethod<HandoverRequest, HandoverResponse> HAND_OVER_PROJECTS =
      new SiteMethod<>("HandOverProjects", HandoverRequest.parser(), HandoverResponse.parser());

  private static final Logger logger = LoggerFactory.getLogger(SwitchoverService.class);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Links links;
  private final SiteTransport transport;
  private final SiteCalls calls;
  private final Copies copies;

  public SwitchoverService(
      LocalSite site,
      SiteCluster cluster,
      Links links,
      SiteTransport transport,
      SiteCalls calls,
      Copies copies) {
    this.site = site;
    this.cluster = cluster;
    this.links = links;
    this.transport = transport;
    this.calls = calls;
    this.copies = copies;
    transport.register(START, Callers.ANY_SITE, (caller, _, actor) -> takeRole(caller, actor));
    calls.register(HAND_OVER_CATALOG, (_, _, command) -> handOverCatalog(command));
    transport.register(
        HAND_OVER_PROJECTS, Callers.PEERS, (_, _, request) -> handOverProjects(request));
  }

  /**
   * Makes {@code target} the primary of the catalog. The projects follow in the background. A
   * repeat changes nothing.
   */
  public void startSwitchover(Actor actor, String target) {
    site.requireWritable();
    cluster.syncCatalog();
    List<String> sites = site.loadTopology().listActiveSites();
    if (!sites.contains(target)) {
      throw new RefusedException(
          Code.NOT_FOUND, "%s is not one of the active sites %s".formatted(target, sites));
    }
    if (target.equals(site.name())) {
      takeRole(target, actor);
      return;
    }
    try {
      transport.openDirectRoute(target).send(START, actor);
    } catch (RpcException e) {
      throw new OutcomeUnknownException(
          "%s did not answer; repeat the command".formatted(target), e);
    }
    // The caller next reads this site's view of the progress.
    calls.receiveRecords(target, CATALOG_ID);
    links.followTopology();
  }

  @CanIgnoreReturnValue
  private Empty takeRole(String caller, Actor actor) {
    site.requireWritable();
    ProjectView catalog = cluster.syncCatalog();
    Topology topology = site.loadTopology();
    if (!topology.listActiveSites().contains(caller)) {
      throw new RefusedException(Code.FORBIDDEN, "%s has sealed %s".formatted(site.name(), caller));
    }
    if (topology.isPrimary() && !site.identity().hasPromotion()) {
      return Empty.getDefaultInstance();
    }
    Parallel.runAll(topology.listActiveSites(), name -> requireReady(topology.term(), name));
    List<String> missingNames =
        MissingProjects.listNames(
            catalog,
            copies,
            (project, copy) -> MissingProjects.blocksSwitchover(catalog, project, copy));
    if (!missingNames.isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT,
          "the primary role cannot move: %1$s lacks or cannot write %2$s; run `legate site subscribe %1$s PATTERN...` for them first"
              .formatted(site.name(), MissingProjects.formatNames(missingNames)));
    }
    Command.Builder command = Command.newBuilder().setActor(actor);
    command
        .getHandOverBuilder()
        .setTerm(Terms.createNext(catalog.getTerm(), catalog.findSite(site.name()).orElseThrow()))
        .addAllMembers(catalog.state().getSitesList());
    calls.call(topology.getPrimary(), CATALOG_ID, HAND_OVER_CATALOG, command.build());
    cluster.syncCatalog();
    links.followTopology();
    return Empty.getDefaultInstance();
  }

  /** The new primary must reach every site, with which it will exchange records. */
  private void requireReady(Term term, String name) {
    SiteReport report;
    try {
      report =
          name.equals(site.name())
              ? site.syncReport(name)
              : transport
                  .openDirectRoute(name)
                  .send(PromotionService.DESCRIBE, Empty.getDefaultInstance());
    } catch (RefusedException | RpcException e) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s does not answer (%s); a switchover needs every site that is not retired"
              .formatted(name, e.getMessage()));
    }
    SwitchoverSteps.findObstacle(term, name, report)
        .ifPresent(obstacle -> {
          throw new RefusedException(Code.CONFLICT, "the primary role cannot move: " + obstacle);
        });
  }

  private Empty handOverCatalog(Command request) {
    site.requireWritable();
    CommandResult result =
        cluster.submit(
            site.newCommand(CATALOG_ID)
                .setActor(request.getActor())
                .setHandOver(request.getHandOver())
                .build());
    if (requireAccepted(result).getSequence() > 0) {
      logger.info(
          "Site {} is handing the primary role to {}",
          site.name(),
          request.getHandOver().getTerm().getSite());
    }
    cluster.syncCatalog();
    links.followTopology();
    return Empty.getDefaultInstance();
  }

  private HandoverResponse handOverProjects(HandoverRequest request) {
    site.requireWritable();
    cluster.syncCatalog();
    Topology topology = site.loadTopology();
    Term term = request.getTerm();
    if (!topology.term().equals(term) || !term.getFormerSite().equals(site.name())) {
      throw new RefusedException(
          Code.CONFLICT, "%s follows the primary %s".formatted(site.name(), topology.getPrimary()));
    }
    HandoverResponse.Builder response = HandoverResponse.newBuilder();
    List<Long> dueIds = new ArrayList<>();
    for (ProjectCopy copy : copies.readCopies(request.getProjectIdsList())) {
      long projectId = copy.getProjectId();
      if (site.isPurged(projectId) || (copy.getMembersCount() == 0 && site.isDeleted(projectId))) {
        response.addSkippedProjectIds(projectId);
      } else if (!copy.getTerm().equals(term)) {
        dueIds.add(projectId);
      }
    }
    Map<Long, Refusal> refusals = submitHandovers(term, dueIds);
    if (!refusals.isEmpty()) {
      // A project can lack its first record, a site or a seal, which only its primary can write.
      ProjectSpec sharedSpec =
          ProjectSpec.newBuilder().setSites(topology.toFormerJoinSites()).build();
      site.submitSweep(refusals.keySet().stream().map(id -> planSpec(sharedSpec, id)).toList());
      submitHandovers(term, List.copyOf(refusals.keySet())).entrySet().stream()
          .findFirst()
          .ifPresent(refusal ->
              response.setWaitReason(
                  "project %d: %s".formatted(refusal.getKey(), refusal.getValue().getMessage())));
    }
    return response.build();
  }

  /** Returns the refusals, by project ID. */
  private Map<Long, Refusal> submitHandovers(Term term, List<Long> projectIds) {
    HandOver handOver = HandOver.newBuilder().setTerm(term).build();
    List<CommandResult> results =
        site.submitSweep(
            projectIds.stream()
                .map(id -> site.newCommand(id).setHandOver(handOver).build())
                .toList());
    Map<Long, Refusal> refusals = new LinkedHashMap<>();
    for (int index = 0; index < projectIds.size(); index++) {
      if (results.get(index).hasRefusal()) {
        refusals.put(projectIds.get(index), results.get(index).getRefusal());
      }
    }
    return refusals;
  }

  private Command planSpec(ProjectSpec sharedSpec, long projectId) {
    return site.newCommand(projectId)
        .setApplySpec(
            ProjectSpecs.createSpec(
                sharedSpec, site.catalog().requireProject(projectId), site.catalog()))
        .build();
  }
}
