package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.util.Objects.requireNonNull;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.scheduler.Scheduler;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Takes the steps of a rejoining site, which the primary's {@link RejoinService} selects. */
public final class RejoinDriver implements ProjectSweep.Operation {
  private final LocalSite site;
  private final SiteCluster cluster;
  private final SiteCalls calls;
  private final Copies copies;
  private final CopyReconciler reconciler;
  private final ProjectSweep sweep;
  private final AtomicReference<String> waitReason = new AtomicReference<>("");

  public RejoinDriver(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteCalls calls,
      Copies copies,
      CopyReconciler reconciler) {
    this.site = site;
    this.cluster = cluster;
    this.calls = calls;
    this.copies = copies;
    this.reconciler = reconciler;
    this.sweep = new ProjectSweep("rejoin", site, cluster, scheduler, this);
  }

  public void start() {
    sweep.start();
  }

  /** See {@link dev.legate.federation.Federation#servesProject}. */
  public boolean servesProject(long projectId) {
    SiteIdentity identity = site.identity();
    Function<ProjectView, Boolean> isServable =
        view -> copies.isServable(view, identity.getIncarnation());
    if (!identity.hasRejoin()
        || cluster.readStale(projectId, isServable)
        || cluster.read(projectId, isServable)) {
      return true;
    }
    if (projectId != CATALOG_ID && cluster.catalog().isAdmitted(identity.getIncarnation())) {
      var _ = sweep.expedite(projectId);
    }
    return false;
  }

  @Override
  public boolean isInProgress(SiteIdentity identity) {
    return identity.hasRejoin();
  }

  @Override
  public void prepareProjects(SiteIdentity identity) {
    cluster.witness().sealEarlierIncarnations();
    // A project that the primary creates after this names the new incarnation from its start.
    calls.receiveRecords(identity.getRejoin().getSite(), CATALOG_ID);
  }

  @Override
  public Set<Long> advanceProjects(SiteIdentity identity, List<Long> projectIds, boolean urgent) {
    return reconciler.advanceProjects(
        identity, identity.getRejoin().getSite(), projectIds, urgent, waitReason::set);
  }

  @Override
  public String takeWaitReason() {
    return requireNonNull(waitReason.getAndSet(""));
  }
}
