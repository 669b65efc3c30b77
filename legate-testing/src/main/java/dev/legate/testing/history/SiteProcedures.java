package dev.legate.testing.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.history.Fault.Fork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.random.RandomGenerator;

/**
 * Moves the primary role, or loses a site and lets it rejoin, while clients work. Each procedure
 * ends with the founding primary, which the checks of the final state assume.
 */
record SiteProcedures(
    TestCluster cluster, Workspace workspace, Recorder recorder, RandomGenerator random) {
  /** Kills each primary while its peers have all of its writes, so that no loss is excused. */
  void failOverAndBack() {
    failOverTo(cluster.replica());
    sleepBetween(4_000, 12_000);
    failOverTo(cluster.primary());
  }

  void switchOverAndBack() {
    cluster.switchOver(getMembers(drawSuccessor()));
    sleepBetween(2_000, 12_000);
    cluster.switchOver(getMembers(cluster.primary()));
  }

  List<Fork> loseBothPrimaries() {
    boolean killsFirst = random.nextBoolean();
    Fork first = losePrimary(drawSuccessor(), killsFirst);
    sleepBetween(2_000, 6_000);
    return List.of(first, losePrimary(cluster.primary(), !killsFirst));
  }

  Fork loseReplica() {
    TestSite lost = getMembers(drawReplica());
    long startNanos = startFork();
    lost.nodes().forEach(cluster::cutLink);
    sleepBetween(500, 4_000);
    cluster
        .primary()
        .runCli(cluster.admin(), "site", "retire", lost.name(), "--confirm=" + lost.name())
        .requireSuccess();
    return endFork(lost, startNanos);
  }

  private void failOverTo(TestSite successor) {
    TestSite lost = getMembers(cluster.findPrimary());
    runWhileConverged(() -> cluster.killSite(lost));
    cluster.promoteSite(getMembers(successor), lost);
    // If the link is down, the site would accept orphans until it learns of its seal.
    runWithoutClients(() -> {
      lost.nodes().forEach(cluster::startNode);
      cluster.awaitState(lost, "detached");
    });
    rejoinSite(lost);
  }

  private Fork losePrimary(TestSite successor, boolean kills) {
    TestSite lost = getMembers(cluster.findPrimary());
    long startNanos = startFork();
    lost.nodes().forEach(cluster::cutLink);
    sleepBetween(0, 4_000);
    if (kills) {
      cluster.killSite(lost);
    }
    cluster.promoteSite(getMembers(successor), lost);
    return endFork(lost, startNanos);
  }

  /** Returns a time before which no write can become an orphan, once the clients work again. */
  private long startFork() {
    long startNanos = runWhileConverged(() -> {});
    sleepBetween(1_000, 3_000);
    return startNanos;
  }

  private Fork endFork(TestSite lost, long startNanos) {
    sleepBetween(3_000, 10_000);
    lost.nodes().forEach(cluster::healLink);
    rejoinSite(lost);
    return new Fork(lost.name(), startNanos, recorder.getElapsedNanos());
  }

  private void rejoinSite(TestSite lost) {
    new SiteOperator(cluster, cluster.site(lost.name()), workspace, recorder).rejoinSite();
  }

  /**
   * Runs {@code action} while the clients are paused and no backlog remains, and returns the time
   * of its end.
   */
  @CanIgnoreReturnValue
  private long runWhileConverged(Runnable action) {
    return runWithoutClients(() -> {
      cluster.awaitConvergence();
      // A seal would end the site's remaining requests.
      checkState(workspace.awaitAutoMerges(), "A ready review was not merged");
      cluster.awaitConvergence();
      action.run();
    });
  }

  /** Returns the time at which the clients resume. */
  @CanIgnoreReturnValue
  private long runWithoutClients(Runnable action) {
    Lock clientPauseLock = workspace.requestLock().writeLock();
    clientPauseLock.lock();
    try {
      action.run();
      return recorder.getElapsedNanos();
    } finally {
      clientPauseLock.unlock();
    }
  }

  /** Only the first replica keeps every project while subscriptions change. */
  private TestSite drawSuccessor() {
    return workspace.changesSubscriptions() ? cluster.replica() : drawReplica();
  }

  private TestSite drawReplica() {
    return cluster.sites().get(random.nextInt(1, cluster.sites().size()));
  }

  private TestSite getMembers(TestSite site) {
    return workspace.membership().getMembers(cluster.site(site.name()));
  }

  private void sleepBetween(int minMillis, int maxMillis) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(minMillis, maxMillis)));
  }
}
