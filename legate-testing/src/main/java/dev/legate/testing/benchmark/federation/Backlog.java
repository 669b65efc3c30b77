package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Zipf;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the backlog of a cut, waits for its drain, and checks that every site has all of it. */
final class Backlog {
  /** Updates of incompressible content, whose sizes are log-normal. */
  record Shape(double meanBytes, double sizeSigma, int maxBytes, int updatesPerBranch) {
    static Shape ofSmallUpdates(double meanBytes) {
      return new Shape(meanBytes, 1.5, 10_000_000, 25);
    }

    static Shape ofLargeUpdates(double meanBytes) {
      return new Shape(meanBytes, 0.7, 100_000_000, 2);
    }

    int drawByteCount() {
      double exponent =
          ThreadLocalRandom.current().nextGaussian(-sizeSigma * sizeSigma / 2, sizeSigma);
      return (int) Math.min(maxBytes, meanBytes * Math.exp(exponent));
    }
  }

  private static final String STATUS_PATH = "/api/legate/v1/status";
  private static final Duration DRAIN_TIMEOUT = Duration.ofHours(1);

  private final ClusterClient cluster;
  private final TestUser user;
  private final List<TestProject> projects;
  private final List<TrackedBranch> branches = Collections.synchronizedList(new ArrayList<>());

  Backlog(ClusterClient cluster, TestUser user, List<TestProject> projects) {
    this.cluster = cluster;
    this.user = user;
    this.projects = projects;
  }

  /** A quarter goes to the first project. */
  void pushUpdates(TestSite site, int updateCount, Shape shape) {
    Zipf otherProjects = new Zipf(projects.size() - 1);
    Parallel.map(
        updateCount / shape.updatesPerBranch(),
        index -> {
          TrackedBranch branch =
              createBranch(site, projects.get(index % 4 == 0 ? 0 : 1 + otherProjects.drawIndex()));
          for (int update = 0; update < shape.updatesPerBranch(); update++) {
            branch
                .tryPush(site.node(index % site.nodes().size()), shape.drawByteCount())
                .requireAcknowledged();
          }
          return branch;
        });
  }

  /** Returns a probe that times a push to a new branch from the replica to the primary. */
  Phase.Probe createLagProbe(TestProject project) {
    return lag ->
        createBranch(cluster.replica(), project)
            .measureLag(cluster, TrackedBranch.SMALL_PUSH_BYTES, lag);
  }

  TrackedBranch createBranch(TestSite site, TestProject project) {
    TrackedBranch branch = new TrackedBranch(user, project, site.name() + "/" + UUID.randomUUID());
    branches.add(branch);
    return branch;
  }

  /** Returns when neither site has a pending record from before the call. */
  void awaitDrain() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (TestSite site : cluster.sites()) {
      while (stopwatch.elapsed().toMillis() < readPeer(site).path("lagMillis").asLong()) {
        checkState(
            stopwatch.elapsed().compareTo(DRAIN_TIMEOUT) < 0, "%s did not drain", site.name());
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
      }
    }
  }

  /** Returns the status of the link, as {@code site} reports it. */
  JsonNode readPeer(TestSite site) {
    return site.api(cluster.admin()).get(STATUS_PATH).path("peers").path(0);
  }

  /** Returns the size of the replica's outbox. */
  long readPendingBytes() {
    return readPeer(cluster.replica()).path("pendingBytes").asLong();
  }

  boolean isConnected() {
    return readPeer(cluster.replica()).path("connected").asBoolean();
  }

  void verifyBranches() {
    TrackedBranch.verifyAll(cluster, branches);
  }

  /** Like {@link #verifyBranches}, without fetching the content. */
  void verifyHistories() {
    Parallel.map(
        branches.size(),
        index -> {
          cluster.sites().forEach(branches.get(index)::verifyHistory);
          return index;
        });
  }

  static CompletableFuture<Duration> startTimed(Runnable task) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    return CompletableFuture.runAsync(task, Thread::startVirtualThread)
        .thenApply(_ -> stopwatch.elapsed());
  }
}
