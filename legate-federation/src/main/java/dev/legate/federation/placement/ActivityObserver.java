package dev.legate.federation.placement;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.cache.CacheBuilder;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.policy.ActivityAnalysis;
import dev.legate.core.policy.NumberReserve;
import dev.legate.core.policy.StoredActivity;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Refills review numbers and counts branch creations at the primary. It analyzes only projects with
 * new reviews or branches, and commits the refills of a shard in one Raft entry.
 */
public final class ActivityObserver implements RecordListener {
  private static final Duration ANALYSIS_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PROJECTS_PER_INTERVAL = 2000;

  private static final int RECENT_PROJECT_COUNT = 1000;

  private record ChangedProject(int shardId, long position) {}

  private final LocalSite site;
  private final SiteCluster cluster;

  private final PeriodicTask worker;

  private final Counter refillCounter;
  private final Counter overflowCounter;

  /** Followers keep this too, so that a new leader continues without a scan. */
  private final ConcurrentMap<Long, ChangedProject> changedProjects = new ConcurrentHashMap<>();

  private final Set<Long> projectsWithRecentReviews =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(RECENT_PROJECT_COUNT)
              .<Long, Boolean>build()
              .asMap());

  /** Continues in the next interval, so that a bulk import does not make each one read it all. */
  private Iterator<Map.Entry<Long, ChangedProject>> cursor = Collections.emptyIterator();

  public ActivityObserver(
      LocalSite site, SiteCluster cluster, Scheduler scheduler, MeterRegistry meters) {

    this.site = site;
    this.cluster = cluster;

    this.worker =
        scheduler.createWorker(
            "analyze-project-activity", ANALYSIS_INTERVAL, this::analyzeChangedProjects);

    this.refillCounter = meters.counter("legate.numbers.refills");
    this.overflowCounter = meters.counter("legate.numbers.overflow");
  }

  public void start() {
    worker.start();
  }

  boolean hasUnanalyzedRecords(long projectId) {
    ChangedProject changed = changedProjects.get(projectId);
    return changed != null && !isAnalyzed(projectId, changed);
  }

  /** See {@link dev.legate.federation.Federation#listLowestReserves}. */
  public List<NumberReserve> listLowestReserves(int limit) {
    return projectsWithRecentReviews.stream()
        .filter(cluster::isLocal)
        .flatMap(projectId -> cluster.readStale(projectId, NumberReserve::listAll).stream())
        .sorted(
            Comparator.comparingDouble(
                    (NumberReserve reserve) -> reserve.estimateHours().orElse(Double.MAX_VALUE))
                .thenComparingInt(NumberReserve::reservedCount))
        .limit(limit)
        .toList();
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    for (LoggedRecord logged : records) {
      if (!ActivityAnalysis.isRelevant(logged.record()) || projectId == CATALOG_ID) {
        continue;
      }
      if (site.topology().isPrimary()) {
        changedProjects.put(projectId, new ChangedProject(shardId, logged.position()));
        worker.signal();
      }
      for (Change change : logged.record().getChangesList()) {
        if (change.getNumbers().hasConsumed()) {
          projectsWithRecentReviews.add(projectId);
        }
        if (ReviewNumbers.isOverflow(change.getNumbers().getConsumed())
            && logged.record().getOrigin().equals(site.name())
            && cluster.isLeader(shardId)) {
          overflowCounter.increment();
        }
      }
    }
  }

  /** Returns whether any project remains to be analyzed. */
  private boolean analyzeChangedProjects() {
    if (!site.hasCurrentDisks()) {
      return true;
    }
    if (!cursor.hasNext()) {
      cursor = changedProjects.entrySet().iterator();
    }
    List<Command> commands = new ArrayList<>();
    for (int count = 0; count < MAX_PROJECTS_PER_INTERVAL && cursor.hasNext(); count++) {
      Map.Entry<Long, ChangedProject> entry = cursor.next();
      if (isAnalyzed(entry.getKey(), entry.getValue())) {
        changedProjects.remove(entry.getKey(), entry.getValue());
      } else if (cluster.isLeader(entry.getValue().shardId())) {
        commands.addAll(cluster.readStale(entry.getKey(), this::analyzeProject));
      }
    }
    if (!commands.isEmpty()) {
      cluster.submitAll(commands);
    }
    return !changedProjects.isEmpty();
  }

  private boolean isAnalyzed(long projectId, ChangedProject changed) {
    return !cluster.locate(projectId).nodes().contains(cluster.nodeName())
        || (cluster.isLocal(projectId)
            && cluster.readStale(
                projectId,
                view ->
                    !view.exists()
                        || StoredActivity.readActivity(view).getPosition() >= changed.position()));
  }

  private List<Command> analyzeProject(ProjectView view) {
    long projectId = view.projectId();
    ActivityAnalysis analysis = new ActivityAnalysis(view);
    List<Command> commands = new ArrayList<>();
    for (ReserveNumbers refill : analysis.planRefills()) {
      commands.add(site.newCommand(projectId).setReserveNumbers(refill).build());
      refillCounter.increment();
    }
    commands.add(
        Command.newBuilder()
            .setProjectId(projectId)
            .setLocalWrite(analysis.toLocalWrite())
            .build());

    return commands;
  }
}
