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
import dev.legate.core.site.Terms;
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
  static final SiteMethod<Empty, SiteReport> DESCRIBE =
      new SiteMethod<>("DescribeSite", Empty.parser(), SiteReport.parser());

  /** Takes the candidate's copies, and answers with the survivor's, which are then fenced. */
  static final SiteMethod<CopyList, CopyList> FENCE =
      new SiteMethod<>("FenceProjects", CopyList.parser(), CopyList.parser());

  private static final Logger logger = LoggerFactory.getLogger(PromotionService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A site that has only just started must not be reported as one to name with --lost. */
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The operator's choices.
   *
   * @param keepsCredentials leaves all credentials valid even if no site has a current catalog
   * @param renewsNumbers promotes a primary again, for a new span of long review numbers
   * @param allowsMissingProjects promotes a site that lacks projects, which no survivor may have
   */
  public record Options(
      Set<String> lostSites,
      boolean keepsCredentials,
      boolean renewsNumbers,
      boolean allowsMissingProjects) {}

  /** {@code expiresCredentials} is true if all credentials but the operator's are to expire. */
  public record StartedPromotion(int incarnation, boolean expiresCredentials) {}

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Links links;
  private final SiteTransport transport;
  private final StreamScheduler streams;
  private final Copies copies;
  private final OperatorCheck operatorCheck;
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
    operatorCheck = new OperatorCheck(site, cluster, links, transport);
    transport.register(DESCRIBE, Callers.ANY_SITE, (caller, _, _) -> site.syncReport(caller));
    transport.register(
        FENCE, Callers.ANY_SITE, (candidate, _, request) -> fenceProjects(candidate, request));
  }

  /**
   * Makes this site the primary. It waits briefly for the catalog, and the projects follow in the
   * background. A repeat can name further lost sites.
   */
  public StartedPromotion promote(Actor actor, Options options) {
    Set<String> lostSites = options.lostSites();
    // An unfinished rejoin may have set the catalog aside.
    copies.settleSavedCopies(List.of(CATALOG_ID), Incarnations.NONE);
    SiteReport self = site.syncReport(site.name());
    ProjectView catalog = cluster.catalog();
    if (!catalog.exists()) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s has no catalog; restore it from a backup first".formatted(site.name()));
    }
    if (Identities.lacksWholeCatalog(catalog)) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s began its rejoin with empty disks, and has only a part of the catalog; promote another site, or restore one from a backup"
              .formatted(site.name()));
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
    if (!self.getAdmitted()) {
      operatorCheck.requireUnrevoked(actor);
    }
    // A site rejoins no founding primary that it has sealed, so that one needs a promotion's term.
    boolean contestsPromotion =
        !Incarnations.isAfter(Terms.getPromotion(self.getTerm()).getIncarnation(), 0)
            && site.getRole().conflictingSites().stream().anyMatch(lostSites::contains);
    boolean renews =
        (options.renewsNumbers() || contestsPromotion) && !site.identity().hasPromotion();
    // Only a promotion takes the remaining projects from the lost site of a switchover.
    boolean lacksProjects =
        catalog.state().getSwitchoverUnfinished()
            && lostSites.contains(catalog.getTerm().getFormerSite());
    if (self.getAdmitted()
        && catalog.isPrimary()
        && !catalog.isFenced()
        && !lacksProjects
        && !renews) {
      return new StartedPromotion(
          continueWithout(actor, lostSites), /* expiresCredentials= */ false);
    }
    if (!options.allowsMissingProjects() && !site.identity().hasPromotion()) {
      requireAllProjects(catalog);
    }
    Map<String, SiteReport> reports =
        Parallel.computeAll(Sets.difference(others, lostSites), this::describeSite);
    reports.forEach((name, report) -> requireCompatible(self, name, report));
    Promotion.Builder promotion = Promotion.newBuilder().addAllLostSites(lostSites);
    if (!options.keepsCredentials() && !self.getAdmitted()) {
      promotion
          .getCredentialExpiryBuilder()
          .setExemptId(actor.getAuthorization().getCredentialId());
    }
    int incarnation = beginPromotion(self, reports.values(), promotion.build());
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
    return new StartedPromotion(
        incarnation,
        promotion.hasCredentialExpiry()
            && !PromotionSteps.includesCurrentCatalog(reports.values().stream()));
  }

  private void requireAllProjects(ProjectView catalog) {
    List<String> names =
        MissingProjects.listNames(
            catalog,
            copies,
            (project, copy) -> MissingProjects.blocksPromotion(catalog, project, copy));
    if (!names.isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s lacks %s; promote a site that has every project, or restore one from a backup and promote that; if there is neither, pass --allow-missing-projects"
              .formatted(site.name(), MissingProjects.formatNames(names)));
    }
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
    Deadline deadline = Deadline.after(CONNECTION_TIMEOUT);
    while (links.findDirect(name).filter(PeerLink::isConnected).isEmpty()
        && !deadline.isExpired()) {
      Blocking.sleep(POLL_INTERVAL);
    }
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
      String command =
          self.getAdmitted() && !other.getReceiver().getRetired() ? "switchover" : "rejoin";
      obstacle =
          "is the primary, and is serving; run `legate site %s %s` there, or else seal it by naming it"
              .formatted(command, candidate);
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

  private int beginPromotion(SiteReport self, Collection<SiteReport> others, Promotion promotion) {
    int above =
        Stream.concat(Stream.of(self), others.stream())
            .mapToInt(report ->
                Ints.max(
                    Incarnations.FIRST - 1,
                    self.getIncarnation(),
                    Terms.getPromotion(report.getTerm()).getIncarnation(),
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
            taken -> {
              if (continuesStreams && !site.hasCurrentDisks()) {
                throw new RefusedException(
                    Code.CONFLICT,
                    "%s was detached while its promotion began; check `legate site status`"
                        .formatted(site.name()));
              }
              return List.of(
                  Identities.put(
                          SiteIdentity.newBuilder()
                              .setIncarnation(Incarnations.requireUsable(site.name(), taken))
                              .setFirstIncarnation(
                                  continuesStreams ? self.getFirstIncarnation() : taken)
                              .setPromotion(promotion)
                              .build())
                      .build());
            });
  }

  /** A site that is rejoining answers without copies, because its history has ended. */
  private CopyList fenceProjects(String candidate, CopyList request) {
    SiteReport self = site.syncReport(candidate);
    CopyList.Builder response = CopyList.newBuilder().setReport(self);
    if (self.getState() == SiteReport.State.STARTING) {
      site.requireWritable();
    }
    if (!PromotionSteps.suppliesRecords(self, site.identity(), cluster.catalog())) {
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
    site.submitSweep(commands).forEach(RefusedException::requireAccepted);
    cluster.syncCatalog();
    links.followTopology();
    streams.startScans();
    return response.addAllCopies(copies.readCopies(projectIds)).build();
  }
}
