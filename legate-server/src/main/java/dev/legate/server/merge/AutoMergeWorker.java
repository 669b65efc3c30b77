package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.CancelAutoMerge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.MergeRequest;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.core.review.merge.MergeBlocker.Kind;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Carries out this site's requests to merge when ready, in the shards that this node leads.
 *
 * <p>Readiness depends on records, permissions and the link, so the worker polls the projects that
 * have a request, and skips a project while none of the three has changed.
 */
public final class AutoMergeWorker implements AutoCloseable {

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Everything that can make a blocked review ready. */
  private record Inputs(
      long logPosition, long catalogVersion, List<String> connectedSites, long intervalIndex) {}

  private enum Step {
    WAIT,
    ENQUEUE,
    MERGE
  }

  private final SiteCluster cluster;
  private final Federation federation;
  private final Catalog catalog;
  private final LocalSuspensions suspensions;
  private final ReviewStore store;
  private final MergeChecker checker;
  private final MergeService merges;
  private final MergeQueue queue;
  private final Admission.Job job;
  private final FailureIsolator isolator;
  private final Map<Long, Inputs> evaluatedInputs = new ConcurrentHashMap<>();
  private final EvaluationSlots slots = new EvaluationSlots(System::nanoTime);
  private final Scheduler scheduler;
  private final PeriodicTask worker;

  public AutoMergeWorker(
      SiteCluster cluster,
      Federation federation,
      Catalog catalog,
      LocalSuspensions suspensions,
      ReviewStore store,
      MergeChecker checker,
      MergeService merges,
      MergeQueue queue,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.suspensions = suspensions;
    this.store = store;
    this.checker = checker;
    this.merges = merges;
    this.queue = queue;
    this.scheduler = scheduler.openScope();
    this.worker = this.scheduler.createWorker("auto-merge", POLL_INTERVAL, this::pollShards);
    this.job = admission.newJob("merge when ready", Double.MAX_VALUE);
    this.isolator = new FailureIsolator("auto_merge", meters);
  }

  public void start() {
    cluster.addLeadershipListener((_, _) -> worker.signal());
    cluster.addRecordListener((_, _, records) -> {
      if (records.stream().anyMatch(AutoMergeWorker::hasRequest)) {
        worker.signal();
      }
    });
    worker.start();
  }

  @Override
  public void close() {
    scheduler.close();
  }

  private static boolean hasRequest(LoggedRecord logged) {
    return logged.record().getChangesList().stream()
        .anyMatch(change -> change.getReview().hasAutoMerge());
  }

  /** Returns whether any project has a request. */
  private boolean pollShards() {
    Map<Long, Long> logPositions = new LinkedHashMap<>();
    for (ShardLocation location : cluster.listShards()) {
      if (cluster.isLeader(location.shardId())) {
        try (ShardHandle shard = cluster.readShardStale(location.shardId())) {
          for (long projectId : ReviewView.listAutoMergeProjects(shard.reader())) {
            logPositions.put(projectId, shard.project(projectId).log().state().getPosition());
          }
        }
      }
    }
    evaluatedInputs.keySet().retainAll(logPositions.keySet());
    // In a fixed order, projects that are always retried would take every slot.
    List<Long> projectIds = new ArrayList<>(logPositions.keySet());
    Collections.shuffle(projectIds);
    projectIds.forEach(id -> scheduleProject(id, logPositions.getOrDefault(id, 0L)));
    return !projectIds.isEmpty();
  }

  private void scheduleProject(long projectId, long logPosition) {
    Inputs inputs =
        new Inputs(
            logPosition,
            catalog.view().getVersion(),
            federation.sites().stream().filter(federation::isConnected).toList(),
            System.nanoTime() / queue.getCheckInterval().toNanos());
    if (!inputs.equals(evaluatedInputs.get(projectId)) && slots.tryAcquireSlot(projectId)) {
      scheduler.start(
          "merge when ready",
          () -> {
            isolator.runTask("project " + projectId, () -> evaluateProject(projectId, inputs));
            slots.releaseSlot(projectId);
          });
    }
  }

  private void evaluateProject(long projectId, Inputs inputs) {
    Optional<Project> project =
        catalog
            .findInSite(view -> view.findProject(projectId))
            .filter(found -> found.getLifecycle() == Project.Lifecycle.ACTIVE);
    boolean postponed = false;
    if (project.isPresent()) {
      postponed =
          store.read(projectId, snapshot -> snapshot.project().isPrimary())
              && isolator.runTask(
                      "the merge queues of project " + projectId,
                      () -> reconcileQueues(project.get()))
                  == FailureIsolator.Result.POSTPONED;
      for (int number :
          store.read(projectId, snapshot -> snapshot.reviews().listLocalAutoMergeNumbers())) {
        String item = "review %d in project %d".formatted(number, projectId);
        postponed |=
            isolator.runTask(item, () -> evaluateReview(project.get(), number))
                == FailureIsolator.Result.POSTPONED;
      }
    }
    if (!postponed) {
      evaluatedInputs.put(projectId, inputs);
    }
  }

  private void reconcileQueues(Project project) {
    try (var _ = job.startTask()) {
      queue.reconcileEntries(project);
    }
  }

  private void evaluateReview(Project project, int number) {
    try (var _ = job.startTask()) {
      store
          .read(project.getId(), snapshot -> findRequest(snapshot.reviews(), number))
          .ifPresent(request -> mergeOrCancel(project, number, request));
    }
  }

  private Optional<AutoMerge> findRequest(ReviewView reviews, int number) {
    return reviews.findAutoMerge(reviews.getReview(number), federation.site());
  }

  /** Throws the refusal that cancels a request which has failed in a merge queue. */
  private Step selectStep(ReviewSnapshot snapshot, Project project, int number) throws IOException {
    Review review = snapshot.reviews().getReview(number);
    MergeCheck check = checker.checkMerge(snapshot, project, review);
    if (!check.waitsOnlyForQueue()) {
      // A review that only a conflict blocks is submitted too, so that its author is told.
      return check.blockers().stream()
              .map(MergeBlocker::kind)
              .allMatch(Set.of(Kind.CONFLICT, Kind.QUEUE)::contains)
          ? Step.MERGE
          : Step.WAIT;
    }
    Optional<MergeQueueEntry> entry = new MergeQueueView(snapshot.reviews()).findEntry(review);
    if (entry.isEmpty()) {
      return Step.ENQUEUE;
    }
    if (!entry.get().getRequest().getSite().equals(federation.site())) {
      return Step.WAIT;
    }
    if (!entry.get().getFailure().isEmpty()) {
      throw new RefusedException(Code.INVALID, entry.get().getFailure());
    }
    return check.isMergeable() ? Step.MERGE : Step.WAIT;
  }

  private void mergeOrCancel(Project project, int number, AutoMerge request) {
    Actor actor = createActor(request);
    WriteStamp stamp = request.getStamp();
    try {
      Step step = store.read(project.getId(), snapshot -> selectStep(snapshot, project, number));
      if (step == Step.WAIT) {
        return;
      }
      // The target's owner checks the permission, but cannot see this site's suspensions.
      if (suspensions.isSuspended(actor.getUserId())) {
        throw new RefusedException(Code.FORBIDDEN, actor.getLogin() + " is suspended");
      }
      if (step == Step.ENQUEUE) {
        merges.enqueueReview(project, number, request, actor);
        return;
      }
      probeTargetOwner(project.getId(), number);
      executeCommand(
          project, actor, ReviewCommand.newBuilder().setNumber(number).setSubmitAutoMerge(stamp));
      merges.submitMerge(
          project,
          MergeRequest.newBuilder()
              .setNumber(number)
              .setOptions(request.getOptions())
              .setActor(actor)
              .setRequestId(
                  "auto-merge/%s/%d/%d".formatted(stamp.getSite(), stamp.getSequence(), number))
              .setAutoMerge(true)
              .setAutoMergeSequence(stamp.getSequence())
              .build());
    } catch (RefusedException e) {
      if (MergeRules.isConflict(e.getRefusal())
          || e.getCode() == Code.FORBIDDEN
          || e.getCode() == Code.INVALID) {
        cancelRequest(
            project,
            actor.toBuilder().clearAuthorization().build(),
            number,
            CancelAutoMerge.newBuilder().setStamp(stamp).setReason(e.getRefusal().getMessage()));
      } else if (e.getCode() != Code.CONFLICT) {
        throw e;
      }
      // Otherwise the target's owner had later records, whose arrival starts another evaluation.
    }
  }

  /**
   * Acts with the access that made {@code request}, so each site refuses it once that is revoked.
   */
  private Actor createActor(AutoMerge request) {
    Authorization used = request.getAuthorization();
    // Under the request's own version, the audit log would flag every revocation since.
    long catalogVersion = Math.max(used.getCatalogVersion(), catalog.view().getVersion());
    return toActor(request)
        .setAuthorization(used.toBuilder().setCatalogVersion(catalogVersion))
        .build();
  }

  static Actor.Builder toActor(AutoMerge request) {
    return Actor.newBuilder()
        .setUserId(request.getUser().getId())
        .setLogin(request.getUser().getLogin())
        .setAdmin(request.getAuthorization().getRole() == Grant.Role.ADMIN)
        .setAuthorization(request.getAuthorization());
  }

  /** Nobody waits for this round trip, and it keeps the review out of an undetected cut. */
  private void probeTargetOwner(long projectId, int number) {
    String owner =
        store.read(
            projectId,
            snapshot ->
                snapshot
                    .project()
                    .leases()
                    .getOwner(Reviews.getTargetRef(snapshot.reviews().getReview(number))));
    federation.synchronize(owner, projectId, Scopes.ofReview(number));
  }

  private void cancelRequest(
      Project project, Actor actor, int number, CancelAutoMerge.Builder cancel) {
    try {
      executeCommand(
          project, actor, ReviewCommand.newBuilder().setNumber(number).setCancelAutoMerge(cancel));
    } catch (RefusedException e) {
      // INVALID means that the review was closed meanwhile, which voids the request too.
      if (e.getCode() != Code.INVALID) {
        throw e;
      }
    }
  }

  private void executeCommand(Project project, Actor actor, ReviewCommand.Builder command) {
    requireAccepted(
        federation.execute(
            Command.newBuilder()
                .setProjectId(project.getId())
                .setActor(actor)
                .setReview(command)
                .build()));
  }
}
