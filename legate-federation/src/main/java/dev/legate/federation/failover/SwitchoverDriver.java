package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.Objects.requireNonNull;

import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Term;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.HandoverRequest;
import dev.legate.federation.proto.HandoverResponse;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At the new primary, asks the former one for each project, so that a handover always follows a
 * message over the link. At a replica, redirects the outboxes that a handover has yet to reach.
 */
public final class SwitchoverDriver implements ProjectSweep.Operation {
  private static final Logger logger = LoggerFactory.getLogger(SwitchoverDriver.class);
  private static final Duration REDIRECTION_INTERVAL = Duration.ofSeconds(5);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final Copies copies;
  private final ProjectSweep sweep;
  private final AtomicReference<String> waitReason = new AtomicReference<>("");

  public SwitchoverDriver(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteTransport transport,
      Copies copies) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.transport = transport;
    this.copies = copies;
    this.sweep = new ProjectSweep("switchover", site, cluster, scheduler, this);
  }

  public void start() {
    sweep.start();
    scheduler.repeat("redirect-outboxes", REDIRECTION_INTERVAL, this::redirectOutboxes);
  }

  /** Takes a project next that a request needs. It does not wait, because either primary serves. */
  public void expediteProject(long projectId) {
    Topology topology = site.topology();
    if (topology.switchoverUnfinished()
        && topology.isPrimary()
        && projectId != CATALOG_ID
        && !cluster.readStale(projectId, ProjectView::getTerm).equals(topology.term())) {
      var _ = sweep.expedite(projectId);
    }
  }

  @Override
  public boolean isInProgress(SiteIdentity identity) {
    return SwitchoverSteps.isInProgress(cluster.catalog(), identity);
  }

  @Override
  public void prepareProjects(SiteIdentity identity) {}

  @Override
  public Set<Long> advanceProjects(SiteIdentity identity, List<Long> projectIds, boolean urgent) {
    ProjectView catalog = cluster.catalog();
    Term term = catalog.getTerm();
    List<Long> waitingIds =
        copies.readCopies(projectIds).stream()
            .filter(copy -> !copy.getTerm().equals(term))
            .filter(copy ->
                copy.getMembersCount() > 0
                    || copy.getSnapshotIncomplete()
                    || !SwitchoverSteps.isCreatedAfterHandover(catalog, copy.getProjectId()))
            .map(ProjectCopy::getProjectId)
            .toList();
    Set<Long> doneIds = new HashSet<>(projectIds);
    if (!waitingIds.isEmpty()) {
      waitingIds.forEach(doneIds::remove);
      HandoverResponse response =
          transport
              .openRoute(term.getFormerSite(), CATALOG_ID)
              .send(
                  SwitchoverService.HAND_OVER_PROJECTS,
                  HandoverRequest.newBuilder().setTerm(term).addAllProjectIds(waitingIds).build());
      doneIds.addAll(response.getSkippedProjectIdsList());
      if (!response.getWaitReason().isEmpty()) {
        waitReason.set(response.getWaitReason());
      }
    }
    return doneIds;
  }

  @Override
  public String takeWaitReason() {
    return requireNonNull(waitReason.getAndSet(""));
  }

  @Override
  public void finish(LocalSite site, SiteIdentity identity) {
    requireAccepted(
        cluster.submit(
            site.newCommand(CATALOG_ID).setFinishSwitchover(cluster.catalog().getTerm()).build()));
    cluster.syncCatalog();
    site.loadTopology();
    logger.info("Site {} has the primary role in all projects", site.name());
  }

  private void redirectOutboxes() {
    Topology topology = site.topology();
    if (topology.term().getHandoverCount() == 0
        || !site.hasCurrentDisks()
        || Identities.hasOperation(site.identity())) {
      return;
    }
    for (ShardLocation location : cluster.listShards()) {
      if (cluster.isLeader(location.shardId())) {
        var _ = site.evaluateAll(planRedirections(topology, location.shardId()));
      }
    }
  }

  private List<Command> planRedirections(Topology topology, int shardId) {
    try (ShardHandle shard = cluster.readShardStale(shardId)) {
      return shard.view().listPendingProjects().stream()
          .flatMap(id ->
              SwitchoverSteps.planRedirection(topology, shard.project(id)).stream()
                  .map(fence -> site.newCommand(id).setFence(fence).build()))
          .toList();
    }
  }
}
