package dev.legate.federation.failover;

import com.google.common.collect.Lists;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The projects that need further steps of one operation. Only {@link #expedite} is thread-safe. */
final class ProjectQueue {
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Logger logger = LoggerFactory.getLogger(ProjectQueue.class);

  /** How long a request keeps its project ahead of the others. */
  private static final Duration URGENT_TIME = Duration.ofMinutes(1);

  private static final int PROJECTS_PER_PAGE = 256;
  private static final int PAGES_IN_FLIGHT = 8;

  private final Scheduler scheduler;
  private final Set<Long> remainingIds = new LinkedHashSet<>();
  private final ConcurrentMap<Long, CompletableFuture<Void>> urgentJobs = new ConcurrentHashMap<>();

  ProjectQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(long projectId) {
    remainingIds.add(projectId);
  }

  void clear() {
    remainingIds.clear();
  }

  int size() {
    return remainingIds.size();
  }

  /** {@code step} takes a page of IDs, and returns those that need no further step. */
  void advancePages(Function<List<Long>, Set<Long>> step) {
    List<Long> projectIds =
        remainingIds.stream().limit(PROJECTS_PER_PAGE * PAGES_IN_FLIGHT).toList();
    Set<Long> doneIds = ConcurrentHashMap.newKeySet();
    try {
      Parallel.runAll(
          Lists.partition(projectIds, PROJECTS_PER_PAGE), page -> doneIds.addAll(step.apply(page)));
    } finally {
      // The unfinished projects go to the end, so that none of them delays the others.
      projectIds.forEach(remainingIds::remove);
      projectIds.stream().filter(id -> !doneIds.contains(id)).forEach(remainingIds::add);
    }
  }

  /** Repeats {@code step} on this node until it returns true, when the result completes. */
  CompletableFuture<Void> expedite(long projectId, LongPredicate step) {
    CompletableFuture<Void> job =
        urgentJobs.computeIfAbsent(
            projectId, _ -> scheduler.runAsync(() -> finishProject(projectId, step)));
    var _ = job.whenComplete((_, _) -> urgentJobs.remove(projectId, job));
    return job;
  }

  private void finishProject(long projectId, LongPredicate step) {
    Deadline deadline = Deadline.after(URGENT_TIME);
    while (scheduler.isRunning() && !deadline.isExpired()) {
      try {
        if (step.test(projectId)) {
          return;
        }
      } catch (RuntimeException e) {
        logger.debug("A step of project {} failed, and is repeated", projectId, e);
      }
      Blocking.sleep(POLL_INTERVAL);
    }
  }
}
