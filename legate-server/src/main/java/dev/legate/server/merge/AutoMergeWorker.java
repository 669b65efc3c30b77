package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.CancelAutoMerge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.MergeRequest;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.MergeBlocker;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.review.ReviewStore;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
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
  private static final int MAX_CONCURRENT_PROJECT_COUNT = 16;

  /** A timeout in a merge queue changes no other input. */
  private static final Duration REEVALUATION_INTERVAL = Duration.ofMinutes(5);

  /** Everything that can make a blocked review ready. */
  private record Inputs(
      long logPosition, long catalogVersion, List<String> connectedSites, long intervalIndex) {}

  private final SiteCluster cluster;
  private final Federation federation;
  private final Catalog catalog;
  private final LocalSuspensions suspensions;
  private final ReviewStore store;
  private final MergeChecker checker;
  private final MergeService merges;
  private final Admission.Job job;
  private final FailureIsolator isolator;
  private final Map<Long, Inputs> evaluatedInputs = new ConcurrentHashMap<>();
  private final Set<Long> runningProjectIds = ConcurrentHashMap.newKeySet();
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
            System.nanoTime() / REEVALUATION_INTERVAL.toNanos());
    if (!inputs.equals(evaluatedInputs.get(projectId))
        && runningProjectIds.size() < MAX_CONCURRENT_PROJECT_COUNT
        && runningProjectIds.add(projectId)) {
      scheduler.start(
          "merge when ready",
          () -> {
            isolator.runTask("project " + projectId, () -> evaluateProject(projectId, inputs));
            runningProjectIds.remove(projectId);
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

  private void evaluateReview(Project project, int number) {
    try (var _ = job.startTask()) {
      store
          .read(project.getId(), snapshot -> findRequest(snapshot.reviews(), number))
          .ifPresent(request -> mergeOrCancel(project, number, request));
    }
  }

  /** An active request covers the current revision, which the merge queue may have added. */
  private Optional<AutoMerge> findRequest(ReviewView reviews, int number) {
    Review review = reviews.getReview(number);
    return reviews
        .findAutoMerge(review, federation.site())
        .map(request ->
            request.toBuilder()
                .setOptions(
                    request.getOptions().toBuilder()
                        .clearExpectedRevision()
                        .setExpectedHeadId(Reviews.getHeadId(review)))
                .build());
  }

  private List<MergeBlocker.Kind> listBlockerKinds(Project project, int number) {
    return store
        .read(
            project.getId(),
            snapshot -> checker.checkMerge(snapshot, project, snapshot.reviews().getReview(number)))
        .blockers()
        .stream()
        .map(MergeBlocker::kind)
        .toList();
  }

  private void mergeOrCancel(Project project, int number, AutoMerge request) {
    Actor actor =
        Actor.newBuilder()
            .setUserId(request.getUser().getId())
            .setLogin(request.getUser().getLogin())
            .build();
    WriteStamp stamp = request.getStamp();
    try {
      List<MergeBlocker.Kind> blockerKinds = listBlockerKinds(project, number);
      boolean behind = blockerKinds.contains(MergeBlocker.Kind.BEHIND);
      // A review that only a conflict blocks is submitted too, so that its author is told.
      if (!behind && !blockerKinds.stream().allMatch(MergeBlocker.Kind.CONFLICT::equals)) {
        return;
      }
      // The target's owner checks the permission, but cannot see this site's suspensions.
      if (suspensions.isSuspended(actor.getUserId())) {
        throw new RefusedException(Code.FORBIDDEN, actor.getLogin() + " is suspended");
      }
      if (behind) {
        merges.advanceQueue(project, number, request, actor);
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
            actor,
            number,
            CancelAutoMerge.newBuilder().setStamp(stamp).setReason(e.getRefusal().getMessage()));
      } else if (e.getCode() != Code.CONFLICT) {
        throw e;
      }
      // Otherwise the target's owner had later records, whose arrival starts another evaluation.
    }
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
