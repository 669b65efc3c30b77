package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Comparators;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.Term;
import dev.legate.federation.project.ProjectBatch;
import dev.legate.federation.proto.ProjectCursor;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SubscriptionProgress;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At a replica with subscription rules, joins and leaves projects until its copies match those. The
 * projects store each step, so the next coordinator only has to compare them all again.
 */
public final class SubscriptionDriver {
  private static final Logger logger = LoggerFactory.getLogger(SubscriptionDriver.class);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  // A rescan repairs what a delayed command has changed after its project was compared. That is
  // likely only soon after a change, so the interval doubles.
  private static final Duration MIN_RESCAN_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MAX_RESCAN_INTERVAL = Duration.ofHours(1);

  private static final int BATCH_SIZE = 2048;

  /** A change of any of these makes the driver compare all projects again. */
  private record Generation(
      long rulesVersion, int incarnation, Term term, boolean switchoverUnfinished) {}

  private final LocalSite site;
  private final SiteLog cluster;
  private final CopyReconciler reconciler;
  private final ProjectQueue pending;
  private final PeriodicTask worker;

  private @Nullable Generation generation;
  private ProjectCursor cursor = ProjectCursor.getDefaultInstance();
  private Duration rescanInterval = MIN_RESCAN_INTERVAL;
  private Deadline nextRescan = Deadline.after(Duration.ZERO);
  private Deadline nextProgress = Deadline.after(Duration.ZERO);

  public SubscriptionDriver(
      LocalSite site, SiteLog cluster, Scheduler scheduler, CopyReconciler reconciler) {
    this.site = site;
    this.cluster = cluster;
    this.reconciler = reconciler;
    this.pending = new ProjectQueue(scheduler);
    this.worker =
        scheduler.createWorker("subscriptions", ProjectQueue.POLL_INTERVAL, this::advanceProjects);
  }

  public void start() {
    cluster.addCatalogListener(worker::signal);
    worker.start();
  }

  /** See {@link dev.legate.federation.Federation#servesProject}. */
  public boolean servesProject(long projectId) {
    if (projectId == CATALOG_ID
        || findPrimary().isEmpty()
        || cluster.readStale(projectId, this::isServed)
        || cluster.read(projectId, this::isServed)) {
      return true;
    }
    if (site.getSubscriptionMode(site.name(), projectId) != SubscriptionMode.UNSUBSCRIBED) {
      var _ = pending.expedite(projectId, this::advanceUrgentProject);
    }
    return false;
  }

  /** Returns whether the primary must take the writes to a project that this site serves. */
  public boolean isReadOnly(long projectId) {
    return projectId != CATALOG_ID
        && findPrimary().isPresent()
        && !cluster.readStale(projectId, view -> view.isAdmitted())
        && !cluster.read(projectId, view -> view.isAdmitted());
  }

  private boolean isServed(ProjectView view) {
    // The primary creates a new project when a request needs it.
    return view.isServed()
        || (site.topology().isPrimary() && view.log().state().getPosition() == 0);
  }

  /** Returns the site that selects the steps, unless this site has no rules to follow. */
  private Optional<String> findPrimary() {
    if (!site.catalog().subscriptions().hasRules(site.name())) {
      return Optional.empty();
    }
    Topology topology = site.topology();
    if (!topology.isPrimary()) {
      return Optional.of(topology.getPrimary());
    }
    // The target of a switchover must be a writer in each project before its handover.
    return Optional.of(topology.term().getFormerSite())
        .filter(_ -> topology.switchoverUnfinished());
  }

  private boolean isActive() {
    return findPrimary().isPresent()
        && site.hasCurrentDisks()
        && !Identities.hasOperation(site.identity());
  }

  /** Returns whether the project needs no further step. */
  private boolean advanceUrgentProject(long projectId) {
    return !isActive() || !takeSteps(List.of(projectId), /* urgent= */ true, _ -> {}).isEmpty();
  }

  private Set<Long> takeSteps(
      List<Long> projectIds, boolean urgent, Consumer<String> waitListener) {
    SiteIdentity identity = site.identity();
    return findPrimary()
        .filter(_ -> !Identities.hasOperation(identity))
        .map(primary ->
            reconciler.advanceProjects(identity, primary, projectIds, urgent, waitListener))
        .orElse(Set.of());
  }

  /** Returns whether work remains. */
  private boolean advanceProjects() {
    if (!site.isCoordinator() || !isActive()) {
      generation = null;
      return false;
    }
    long rulesVersion = enqueueProjects(new CatalogView(cluster.syncCatalog()));
    AtomicReference<String> waitReason = new AtomicReference<>("");
    try {
      pending.advancePages(page -> takeSteps(page, /* urgent= */ false, waitReason::set));
    } catch (RuntimeException e) {
      logger.debug("A step of a subscription failed, and is repeated", e);
      waitReason.set(Objects.requireNonNullElseGet(e.getMessage(), e::toString));
    }
    storeProgress(
        SubscriptionProgress.newBuilder()
            .setRulesVersion(rulesVersion)
            .setWaitReason(Objects.requireNonNull(waitReason.get()))
            .setPendingProjects(pending.size())
            .build());
    return pending.size() > 0;
  }

  /** Adds the projects that may not match the rules, and returns the version of those. */
  private long enqueueProjects(CatalogView catalog) {
    Topology topology = site.loadTopology();
    Generation current =
        new Generation(
            catalog.subscriptions().getVersion(site.name()),
            site.identity().getIncarnation(),
            topology.term(),
            topology.switchoverUnfinished());
    if (!current.equals(generation) || (pending.size() == 0 && nextRescan.isExpired())) {
      cursor = ProjectBatch.createCursor(catalog);
      rescanInterval =
          current.equals(generation)
              ? Comparators.min(rescanInterval.multipliedBy(2), MAX_RESCAN_INTERVAL)
              : MIN_RESCAN_INTERVAL;
      nextRescan = Deadline.after(rescanInterval);
      generation = current;
    }
    for (Optional<ProjectBatch> batch = ProjectBatch.findNext(catalog, cursor, BATCH_SIZE);
        batch.isPresent();
        batch = ProjectBatch.findNext(catalog, cursor, BATCH_SIZE)) {
      batch.get().projects().stream()
          .filter(project -> !project.getPurged())
          .forEach(project -> pending.add(project.getId()));
      cursor = batch.get().next();
    }
    return current.rulesVersion();
  }

  private void storeProgress(SubscriptionProgress progress) {
    if ((nextProgress.isExpired() || progress.getPendingProjects() == 0)
        && !progress.equals(Identities.readSubscriptionProgress(cluster.catalog()))) {
      nextProgress = Deadline.after(PROGRESS_INTERVAL);
      site.writeLocal(CATALOG_ID, Identities.putSubscriptionProgress(progress));
    }
  }
}
