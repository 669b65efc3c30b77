package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.TargetSuccessors;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.Federation;
import dev.legate.server.review.FactsPredictor;
import dev.legate.server.review.LeaderWorker;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Updates this site's open reviews after their target was renamed, merged or received their
 * commits, in the shards that this node leads.
 *
 * <p>Records only name the targets to check. A new leader checks all targets of its shard.
 */
public final class TargetWorker implements AutoCloseable {
  /** A new leader searches the updates of this period for the heads of reviews. */
  private static final Duration RECHECKED_PERIOD = Duration.ofHours(1);

  private static final long NO_VERSION = Long.MAX_VALUE;

  private record Target(int shardId, long projectId, String branch) {}

  private final SiteCluster cluster;
  private final Federation federation;
  private final ReviewStore store;
  private final Admission.Job job;
  private final LeaderWorker worker;

  /** The targets to check, each with its first version that has not been searched. */
  private final Map<Target, Long> firstVersions = new ConcurrentHashMap<>();

  public TargetWorker(
      SiteCluster cluster,
      Federation federation,
      ReviewStore store,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.store = store;
    this.job = admission.newJob("review targets", Double.MAX_VALUE);
    this.worker =
        new LeaderWorker(
            "review-targets", cluster, scheduler, meters, this::scanShard, this::checkTargets);
  }

  public void start() {
    cluster.addRecordListener(this::addChangedTargets);
    worker.start();
  }

  @Override
  public void close() {
    worker.close();
  }

  /** Returns the commands that move the reviews of {@code branch} to its successor. */
  static Map<Review, Command.Builder> listRetargetCommands(ReviewSnapshot snapshot, String branch)
      throws IOException {
    TargetSuccessors successors = new TargetSuccessors(snapshot.reviews());
    Map<Review, Command.Builder> commands = new LinkedHashMap<>();
    for (Review review : successors.listOutdatedReviews(branch)) {
      Command.Builder command =
          Command.newBuilder().setActor(successors.findSuccessor(review).orElseThrow().actor());
      command.getReviewBuilder().setNumber(review.getNumber()).setFollowTarget(true);
      commands.put(review, FactsPredictor.addFacts(snapshot.project(), snapshot.reader(), command));
    }
    return commands;
  }

  private void addChangedTargets(int shardId, long projectId, List<LoggedRecord> records) {
    if (records.isEmpty()) {
      worker.requestScan(shardId);
    }
    for (LoggedRecord logged : records) {
      for (Change change : logged.record().getChangesList()) {
        String ref = change.getRef().getName();
        Review review = change.getReview().getUpdate().getReview();
        if (RefNames.isBranch(ref)) {
          addTarget(
              new Target(shardId, projectId, RefNames.shortenBranch(ref)),
              change.getRef().getVersion());
        } else if (change.getReview().hasUpdate()) {
          String branch =
              Reviews.isOpen(review) ? review.getTargetBranch() : review.getSourceBranch();
          addTarget(new Target(shardId, projectId, branch), NO_VERSION);
        }
      }
    }
  }

  private void addTarget(Target target, long firstVersion) {
    firstVersions.merge(target, firstVersion, Math::min);
    worker.signal();
  }

  /** Returns whether a target must be checked again. */
  private boolean checkTargets() {
    for (Target target : List.copyOf(firstVersions.keySet())) {
      long firstVersion = Objects.requireNonNull(firstVersions.remove(target));
      worker.runAsLeader(
          target.shardId(),
          target,
          () -> checkTarget(target, firstVersion),
          () -> addTarget(target, firstVersion));
    }
    return !firstVersions.isEmpty();
  }

  private void scanShard(int shardId) {
    long startMillis = System.currentTimeMillis() - RECHECKED_PERIOD.toMillis();
    try (ShardHandle shard = cluster.readShardStale(shardId)) {
      for (long projectId : shard.listProjectIds()) {
        ReviewView reviews = new ReviewView(shard.project(projectId));
        for (String branch : reviews.listActiveTargets()) {
          List<RefHistoryEntry> updates = new ArrayList<>();
          reviews
              .project()
              .refs()
              .scanHistoryBackward(
                  RefNames.BRANCH_PREFIX + branch,
                  update ->
                      hasArrivedSince(reviews.project().log(), update, startMillis)
                          && updates.add(update));
          addTarget(
              new Target(shardId, projectId, branch),
              updates.isEmpty() ? NO_VERSION : updates.getLast().getVersion());
        }
      }
    }
  }

  /**
   * The writer's clock alone would miss a backlog, and the updates of a site whose clock is slow.
   */
  private static boolean hasArrivedSince(LogView log, RefHistoryEntry update, long startMillis) {
    return update.getTimeMillis() >= startMillis
        || log.findIndexEntry(update.getSite(), update.getSequence())
            .flatMap(entry -> log.find(entry.getPosition()))
            .filter(logged -> logged.getRetentionStartMillis() >= startMillis)
            .isPresent();
  }

  private void checkTarget(Target target, long firstVersion) {
    try (ShardHandle shard = cluster.readShardStale(target.shardId())) {
      if (!new ReviewView(shard.project(target.projectId())).isActiveTarget(target.branch())) {
        return;
      }
    }
    try (var _ = job.startTask()) {
      List<String> owners =
          store.read(target.projectId(), snapshot -> updateReviews(snapshot, target, firstVersion));
      // Another site's review can become this site's before that site has updated it.
      if (!owners.isEmpty()) {
        addTarget(
            target, owners.stream().anyMatch(federation::isConnected) ? firstVersion : NO_VERSION);
      }
    }
  }

  /** Returns the owners of the reviews that were outdated. */
  private List<String> updateReviews(ReviewSnapshot snapshot, Target target, long firstVersion)
      throws IOException {
    if (snapshot.project().isClosed()) {
      return List.of();
    }
    Map<Review, Command.Builder> commands = listRetargetCommands(snapshot, target.branch());
    commands.putAll(DirectMerges.listCommands(snapshot, target.branch(), firstVersion));
    commands.forEach((review, command) -> {
      if (!review.hasLoan() && snapshot.reviews().getOwner(review).equals(federation.site())) {
        requireAccepted(federation.execute(command.setProjectId(target.projectId()).build()));
      }
    });
    return commands.keySet().stream().map(snapshot.reviews()::getOwner).toList();
  }
}
