package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Fence;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.Promotions;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.PeerState;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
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
import dev.legate.federation.site.Topology;
import dev.legate.federation.stream.StreamScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the promotion of this site, and answers that of another site as a survivor. */
public final class PromotionService {
  private static final SiteMethod<Empty, SiteReport> DESCRIBE =
      new SiteMethod<>("DescribeSite", Empty.parser(), SiteReport.parser());

  /** Takes the candidate's copies, and answers with the survivor's, which are then fenced. */
  static final SiteMethod<CopyList, CopyList> FENCE =
      new SiteMethod<>("FenceProjects", CopyList.parser(), CopyList.parser());

  private static final Logger logger = LoggerFactory.getLogger(PromotionService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Links links;
  private final SiteTransport transport;
  private final StreamScheduler streams;
  private final Copies copies;
  private final Deadline firstCallDeadline;

  public PromotionService(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Links links,
      SiteTransport transport,
      StreamScheduler streams,
      Copies copies) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.links = links;
    this.transport = transport;
    this.streams = streams;
    this.copies = copies;
    firstCallDeadline = Deadline.after(config.linkTimeout());
    transport.register(DESCRIBE, Callers.ANY_SITE, (caller, _, _) -> site.syncReport(caller));
    transport.register(
        FENCE, Callers.ANY_SITE, (candidate, _, request) -> fenceProjects(candidate, request));
  }

  /**
   * Makes this site the primary, and returns its incarnation. It waits briefly for the catalog, and
   * the projects follow in the background. A repeat can name further lost sites.
   */
  public int promote(Actor actor, Set<String> lostSites) {
    // An unfinished rejoin may have set the catalog aside.
    copies.settleSavedCopies(List.of(CATALOG_ID), Incarnations.NONE);
    SiteReport self = site.syncReport(site.name());
    ProjectView catalog = cluster.catalog();
    if (!catalog.exists()) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s has no catalog; restore it from a backup first".formatted(site.name()));
    }
    if (self.getState() == SiteReport.State.STARTING) {
      site.requireWritable();
    }
    if (self.getState() == SiteReport.State.DETACHED) {
      // Only its heartbeats reveal a replica that joined after this site's backup.
      Blocking.sleep(firstCallDeadline.getRemaining());
    }
    Topology topology = site.topology();
    Set<String> others = new TreeSet<>(topology.listActiveSites());
    others.addAll(links.listUnknownReplicas());
    others.remove(site.name());
    for (String lost : lostSites) {
      if (!others.contains(lost)
          && !(topology.listRetiredSites().contains(lost) && !lost.equals(site.name()))) {
        throw new RefusedException(
            Code.NOT_FOUND, "the lost site %s is not another site of %s".formatted(lost, others));
      }
    }
    if (self.getAdmitted() && catalog.isPrimary() && !catalog.isFenced()) {
      return continueWithout(actor, lostSites);
    }
    Map<String, SiteReport> reports =
        Parallel.computeAll(Sets.difference(others, lostSites), this::describeSite);
    reports.forEach((name, report) -> requireCompatible(self, name, report));
    int incarnation = beginPromotion(self, reports.values(), lostSites);
    logger.info(
        "Site {} is being promoted as incarnation {}, without {}",
        site.name(),
        incarnation,
        lostSites);
    Deadline deadline = Deadline.after(config.progressTimeout().dividedBy(2));
    while (cluster.syncCatalog().getTerm().getIncarnation() != incarnation
        && !deadline.isExpired()) {
      Blocking.sleep(POLL_INTERVAL);
    }
    links.followTopology();
    return incarnation;
  }

  /** Returns when this node lost its link to {@code otherSite}, if it has. */
  public Optional<Instant> findLastContact(String otherSite) {
    return links
        .findDirect(otherSite)
        .map(PeerLink::getState)
        .filter(state -> !state.connected())
        .map(PeerState::since);
  }

  /** Lets a site that is already the primary finish without {@code lostSites}. */
  private int continueWithout(Actor actor, Set<String> lostSites) {
    SiteIdentity identity = site.identity();
    if (!identity.hasPromotion()) {
      if (!site.topology().listRetiredSites().containsAll(lostSites)) {
        throw new RefusedException(
            Code.CONFLICT,
            "%s is the primary already; seal a lost replica with `legate site retire`"
                .formatted(site.name()));
      }
      return identity.getIncarnation();
    }
    for (String lost : lostSites) {
      requireAccepted(
          cluster.submit(site.newCommand(CATALOG_ID).setActor(actor).setRetireSite(lost).build()));
    }
    SiteIdentity.Builder next = identity.toBuilder();
    next.getPromotionBuilder().addAllLostSites(lostSites);
    site.writeLocal(CATALOG_ID, Identities.replace(identity, next));
    return identity.getIncarnation();
  }

  private SiteReport describeSite(String name) {
    try {
      return transport.openDirectRoute(name).send(DESCRIBE, Empty.getDefaultInstance());
    } catch (RefusedException | RpcException e) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s does not answer (%s); every site must answer, or be named with --lost"
              .formatted(name, e.getMessage()));
    }
  }

  private void requireCompatible(SiteReport self, String name, SiteReport other) {
    findObstacle(site.name(), self, name, other)
        .ifPresent(obstacle -> {
          throw new RefusedException(Code.CONFLICT, "%s %s with --lost".formatted(name, obstacle));
        });
  }

  /** Returns why {@code candidate} cannot be promoted unless the site {@code name} is lost. */
  public static Optional<String> findObstacle(
      String candidate, SiteReport self, String name, SiteReport other) {
    String obstacle = "";
    if (other.getState() == SiteReport.State.STARTING) {
      obstacle = "has not confirmed its disks; run `legate site confirm-disks` there, or name it";
    } else if (other.getAdmitted()
        && other.getTerm().getSite().equals(name)
        && other.getState() == SiteReport.State.SERVING) {
      obstacle = "is the primary, and is serving; name it";
    } else if (other.getAdmitted() && other.getReceiver().getRetired()) {
      obstacle =
          "has sealed %s; rejoin it at the primary instead, or name %s".formatted(candidate, name);
    } else if (other.getState() == SiteReport.State.SERVING
        && self.getState() == SiteReport.State.REJOINING) {
      obstacle =
          "has every project, and %s is still rejoining; promote it instead, or name it"
              .formatted(candidate);
    }
    return Optional.of(obstacle).filter(text -> !text.isEmpty());
  }

  private int beginPromotion(
      SiteReport self, Collection<SiteReport> others, Set<String> lostSites) {
    int above =
        Stream.concat(Stream.of(self), others.stream())
            .mapToInt(report ->
                Ints.max(
                    Incarnations.FIRST - 1,
                    self.getIncarnation(),
                    report.getTerm().getIncarnation(),
                    report.getReceiver().getIncarnation(),
                    report.getReceiver().getJoiningIncarnation()))
            .max()
            .orElseThrow();
    Promotions.requirePromotable(self.getReceiver(), above + 1);
    boolean continuesStreams = self.getAdmitted() && self.getState() != SiteReport.State.REJOINING;
    return cluster
        .witness()
        .beginIncarnation(
            above,
            taken ->
                List.of(
                    Identities.put(
                            SiteIdentity.newBuilder()
                                .setIncarnation(Incarnations.requireUsable(site.name(), taken))
                                .setFirstIncarnation(
                                    continuesStreams ? self.getFirstIncarnation() : taken)
                                .setPromotion(Promotion.newBuilder().addAllLostSites(lostSites))
                                .build())
                        .build()));
  }

  /** A site that is rejoining answers without copies, because its history has ended. */
  private CopyList fenceProjects(String candidate, CopyList request) {
    SiteReport self = site.syncReport(candidate);
    CopyList.Builder response = CopyList.newBuilder().setReport(self);
    if (self.getState() == SiteReport.State.STARTING) {
      site.requireWritable();
    }
    if (self.getState() == SiteReport.State.REJOINING || !cluster.catalog().exists()) {
      return response.build();
    }
    Term term = request.getRequester().toBuilder().setSite(candidate).build();
    List<Long> projectIds = Copies.listIds(request.getCopiesList());
    if (self.getAdmitted() && self.getReceiver().getRetired() && !self.getTerm().equals(term)) {
      throw new RefusedException(
          Code.FORBIDDEN, "%s has sealed %s".formatted(site.name(), candidate));
    }
    Map<Long, ProjectCopy> own =
        Maps.uniqueIndex(copies.readCopies(projectIds), ProjectCopy::getProjectId);
    List<Command> commands =
        request.getCopiesList().stream()
            .filter(copy ->
                !requireNonNull(own.get(copy.getProjectId())).getEffectiveTerm().equals(term))
            .map(copy ->
                site.newCommand(copy.getProjectId())
                    .setFence(
                        Fence.newBuilder().setTerm(term).putPositions(candidate, copy.getApplied()))
                    .build())
            .toList();
    if (commands.isEmpty()) {
      return response.addAllCopies(own.values()).build();
    }
    cluster.submitAll(commands).forEach(RefusedException::requireAccepted);
    cluster.syncCatalog();
    links.followTopology();
    streams.startScans();
    return response.addAllCopies(copies.readCopies(projectIds)).build();
  }
}
