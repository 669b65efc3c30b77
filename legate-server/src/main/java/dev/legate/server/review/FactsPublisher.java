package dev.legate.server.review;

import com.google.common.collect.Lists;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.review.ReviewView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.Federation;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores the facts of this site's revisions that lack them, in the shards that this node leads.
 * These are from before format version 6, or their command had no valid prediction.
 */
public final class FactsPublisher implements AutoCloseable {
  private static final int MAX_REVISIONS_PER_COMMAND = 20;
  private static final int ALL_REVIEWS = 0;

  private record Subject(int shardId, long projectId, int number) {}

  private final SiteCluster cluster;
  private final Federation federation;
  private final ReviewStore store;
  private final Admission.Job job;
  private final LeaderWorker worker;
  private final Set<Subject> subjects = ConcurrentHashMap.newKeySet();

  public FactsPublisher(
      SiteCluster cluster,
      Federation federation,
      ReviewStore store,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.store = store;
    this.job = admission.newJob("review facts", Double.MAX_VALUE);
    this.worker =
        new LeaderWorker(
            "review-facts", cluster, scheduler, meters, this::scanShard, this::publishPending);
  }

  public void start() {
    cluster.addRecordListener(this::addChangedReviews);
    worker.start();
  }

  @Override
  public void close() {
    worker.close();
  }

  private void addChangedReviews(int shardId, long projectId, List<LoggedRecord> records) {
    if (records.isEmpty()) {
      addSubject(new Subject(shardId, projectId, ALL_REVIEWS));
    }
    records.stream()
        .flatMap(logged -> logged.record().getChangesList().stream())
        .map(Change::getReview)
        .filter(change ->
            change.hasUpdate() && !change.getUpdate().getReview().getCurrentRevision().hasFacts())
        .forEach(change -> addSubject(new Subject(shardId, projectId, change.getNumber())));
  }

  private void addSubject(Subject subject) {
    subjects.add(subject);
    worker.signal();
  }

  /** Returns whether work remains. */
  private boolean publishPending() {
    for (Subject subject : List.copyOf(subjects)) {
      subjects.remove(subject);
      worker.runAsLeader(
          subject.shardId(), subject, () -> publishSubject(subject), () -> subjects.add(subject));
    }
    return !subjects.isEmpty();
  }

  private void scanShard(int shardId) {
    try (ShardHandle shard = cluster.readShardStale(shardId)) {
      shard.listProjectIds().forEach(id -> subjects.add(new Subject(shardId, id, ALL_REVIEWS)));
    }
  }

  private void publishSubject(Subject subject) {
    List<Integer> numbers = listDueNumbers(subject);
    if (subject.number() == ALL_REVIEWS) {
      numbers.forEach(
          number -> subjects.add(new Subject(subject.shardId(), subject.projectId(), number)));
    } else if (!numbers.isEmpty()) {
      try (var _ = job.startTask()) {
        store.read(subject.projectId(), snapshot -> publishFacts(snapshot, subject.number()));
      }
    }
  }

  private List<Integer> listDueNumbers(Subject subject) {
    try (ShardHandle shard = cluster.readShardStale(subject.shardId())) {
      ReviewView reviews = new ReviewView(shard.project(subject.projectId()));
      List<Integer> numbers =
          subject.number() == ALL_REVIEWS ? reviews.listNumbers() : List.of(subject.number());
      return numbers.stream()
          .filter(number ->
              reviews.findReview(number).filter(review -> isDue(reviews, review)).isPresent())
          .toList();
    }
  }

  private boolean isDue(ReviewView reviews, Review review) {
    return !review.getCurrentRevision().hasFacts()
        && !reviews.project().isClosed()
        && reviews.getOwner(review).equals(federation.site());
  }

  /** Returns the number of published revisions. */
  private int publishFacts(ReviewSnapshot snapshot, int number) {
    Review review = snapshot.reviews().findReview(number).orElse(null);
    if (review == null || !isDue(snapshot.reviews(), review)) {
      return 0;
    }
    List<Revision> analyzed =
        snapshot.reviews().listRevisions(number).stream()
            .filter(revision -> !revision.hasFacts())
            .map(revision ->
                revision.toBuilder()
                    .setFacts(
                        snapshot.<RevisionFacts>runTransientStep(
                            _ -> snapshot.getFacts(review, revision)))
                    .build())
            // Another site may still have the missing commits.
            .filter(revision -> !revision.getFacts().getBaseUnavailable())
            .toList();
    for (List<Revision> batch : Lists.partition(analyzed, MAX_REVISIONS_PER_COMMAND)) {
      Command.Builder command = Command.newBuilder().setProjectId(snapshot.project().projectId());
      command.getReviewBuilder().setNumber(number).getPublishFactsBuilder().addAllRevisions(batch);
      RefusedException.requireAccepted(federation.execute(command.build()));
    }
    return analyzed.size();
  }
}
