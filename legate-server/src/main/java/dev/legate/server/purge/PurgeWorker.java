package dev.legate.server.purge;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Multimaps;
import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.Prunes;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Purge;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.review.PlaceholderCommits;
import dev.legate.server.webhook.PayloadRedactor;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.Referrers;
import dev.legate.storage.WritableQuarantine;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Removes purged objects from the shards that this node leads. Each site has the revisions that
 * reach them replaced, and prunes once no ref and no undelivered record needs the objects. It
 * starts again if a late push or a restore brings them back.
 */
public final class PurgeWorker implements AutoCloseable {
  /** Asks a site whether it still has anything of the purge of this object. */
  static final SiteMethod<StringValue, BoolValue> HAS_OBJECT =
      new SiteMethod<>("purge.hasObject", StringValue.parser(), BoolValue.parser());

  /** An attempt reads the whole project, so the pause after it is a multiple of its duration. */
  private static final int PAUSE_FACTOR = 5;

  private record Inputs(
      Set<ObjectId> ids, Set<ObjectId> permanentIds, LogState log, List<String> connectedSites) {}

  /** {@code handledInputs} is empty after a failure. */
  private record Attempt(Optional<Inputs> handledInputs, Deadline pause) {}

  private record Erasure(Set<ObjectId> ids, long purgedPosition) {}

  private final SiteCluster cluster;
  private final Federation federation;
  private final PurgeList purges;
  private final Admission.Job job;
  private final FailureIsolator isolator;
  private final PeriodicTask poller;
  private final Map<Long, Attempt> lastAttemptByProject = new HashMap<>();
  private final Map<Long, Erasure> lastErasureByProject = new HashMap<>();

  public PurgeWorker(
      SiteCluster cluster,
      Federation federation,
      PurgeList purges,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.purges = purges;
    this.job = admission.newJob("purge", Double.MAX_VALUE);
    this.isolator = new FailureIsolator("purge", meters);
    this.poller = scheduler.createTask("purge", Duration.ofSeconds(1), this::purgeProjects);
  }

  static boolean hasAnyObject(ProjectObjects objects, Set<ObjectId> ids) throws IOException {
    return objects.findMissing(ids.stream().map(RawIds::encode).toList()).size() < ids.size();
  }

  public void start() {
    poller.start();
  }

  @Override
  public void close() {
    poller.close();
  }

  private void purgeProjects() {
    Multimaps.asMap(purges.getIdsByProject())
        .forEach((projectId, ids) -> {
          if (cluster.isLeader(cluster.locate(projectId).shardId())) {
            isolator.runTask(
                "project " + projectId,
                () -> {
                  List<Purge> entries = purges.listCachedPurges(projectId);
                  Set<ObjectId> permanentIds =
                      entries.stream()
                          .filter(purge -> !purge.getExpires())
                          .map(purge -> ObjectId.fromString(purge.getObjectId()))
                          .collect(toImmutableSet());
                  purgeProject(projectId, ids, permanentIds);
                  eraseObjects(projectId, permanentIds);
                  entries.stream().filter(this::hasExpired).forEach(purges::deletePurge);
                });
          }
        });
  }

  /** Only the site that has requested {@code purge} can delete it. */
  private boolean hasExpired(Purge purge) {
    if (!purge.getExpires() || !purge.getSite().equals(federation.site())) {
      return false;
    }
    long projectId = purge.getProjectId();
    return cluster
        .read(projectId, view -> federation.sites().stream().filter(view::mayHaveCopyAt).toList())
        .stream()
        .allMatch(site ->
            federation.isConnected(site)
                && !federation
                    .call(site, projectId, HAS_OBJECT, StringValue.of(purge.getObjectId()))
                    .getValue());
  }

  private void purgeProject(long projectId, Set<ObjectId> ids, Set<ObjectId> permanentIds)
      throws IOException {
    ProjectObjects objects = cluster.getObjects(projectId);
    Inputs inputs =
        new Inputs(
            ids,
            permanentIds,
            cluster.readStale(projectId, view -> view.log().state()),
            federation.sites().stream().filter(federation::isConnected).toList());
    Attempt last = lastAttemptByProject.get(projectId);
    boolean due =
        last == null
            || (last.pause().isExpired() && !last.handledInputs().equals(Optional.of(inputs)));
    if (!due || !hasAnyObject(objects, ids)) {
      return;
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    Optional<Inputs> handledInputs = Optional.empty();
    try {
      if (!permanentIds.isEmpty()) {
        // The erasure of the Raft log ends at the prune, so the redactions must precede that.
        redactPayloads(projectId);
        replaceRevisions(projectId, permanentIds);
      }
      // A refusal means that the log has changed, which makes another attempt due.
      var _ = Prunes.pruneObjects(cluster, projectId, ids);
      handledInputs = Optional.of(inputs);
    } finally {
      lastAttemptByProject.put(
          projectId,
          new Attempt(
              handledInputs, Deadline.after(stopwatch.elapsed().multipliedBy(PAUSE_FACTOR))));
    }
  }

  private void eraseObjects(long projectId, Set<ObjectId> ids) throws IOException {
    if (ids.isEmpty()) {
      return;
    }
    long purgedPosition =
        cluster.readStale(projectId, view -> view.log().state().getPurgedPosition());
    Erasure erasure = new Erasure(ids, purgedPosition);
    if (erasure.equals(lastErasureByProject.get(projectId))) {
      return;
    }
    List<ObjectId> prunedIds =
        cluster.getObjects(projectId).findMissing(ids.stream().map(RawIds::encode).toList());
    if (!prunedIds.isEmpty()) {
      redactPayloads(projectId);
    }
    if (prunedIds.stream().filter(id -> cluster.eraseObject(projectId, id)).count() == ids.size()) {
      lastErasureByProject.put(projectId, erasure);
    }
  }

  private void redactPayloads(long projectId) {
    try (var _ = job.startTask()) {
      var _ = PayloadRedactor.redactStoredPayloads(cluster, projectId);
    }
  }

  /** Also covers other sites' reviews, because an owner that has lost a revision cannot read it. */
  private void replaceRevisions(long projectId, Set<ObjectId> ids) throws IOException {
    try (var _ = job.startTask();
        ProjectHandle project = cluster.read(projectId);
        TieredObjectReader reader = project.objects().newUnrestrictedReader()) {
      Referrers referrers = new Referrers(project.objects(), reader, ids);
      ReviewView reviews = new ReviewView(project.view());
      for (int number : reviews.listNumbers()) {
        if (federation.isConnected(reviews.getOwner(reviews.getReview(number)))) {
          for (Revision revision : reviews.listRevisions(number)) {
            if (referrers.reachesTarget(ObjectId.fromString(revision.getHeadId()))) {
              replaceRevision(project, number, revision);
            }
          }
        }
      }
    }
  }

  private void replaceRevision(ProjectHandle project, int number, Revision revision)
      throws IOException {
    try (WritableQuarantine quarantine = project.objects().newQuarantine()) {
      ObjectId placeholderId =
          PlaceholderCommits.insertCommit(
              quarantine.inserter(), "An administrator purged this revision\n");
      Command.Builder command =
          Command.newBuilder()
              .setProjectId(project.view().projectId())
              .setObjects(quarantine.payload(List.of(placeholderId)));
      command
          .getReviewBuilder()
          .setNumber(number)
          .getPurgeRevisionBuilder()
          .setNumber(revision.getNumber())
          .setHeadId(placeholderId.name());
      Purge latest =
          Collections.max(
              purges.listPurges(project.view().projectId()),
              Comparator.comparingLong(Purge::getTimeMillis));
      requireAccepted(federation.execute(command.setActor(latest.getActor()).build()));
    }
  }
}
