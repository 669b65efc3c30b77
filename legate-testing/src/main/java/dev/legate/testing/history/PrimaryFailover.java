package dev.legate.testing.history;

import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.util.concurrent.locks.Lock;

/** Moves the primary role as the runbook does after the loss of the primary, while clients work. */
final class PrimaryFailover {
  private final TestCluster cluster;
  private final Workspace workspace;

  PrimaryFailover(TestCluster cluster, Workspace workspace) {
    this.cluster = cluster;
    this.workspace = workspace;
  }

  /**
   * Kills the primary at a moment when its peers have each acknowledged write, so that no loss is
   * excused. Then promotes {@code successor}, and lets the former primary rejoin.
   */
  void failOverTo(TestSite successor) {
    TestSite lost = workspace.membership().getMembers(cluster.site(cluster.findPrimary().name()));
    Lock clientPauseLock = workspace.requestLock().writeLock();
    clientPauseLock.lock();
    try {
      cluster.awaitConvergence();
      cluster.killSite(lost);
    } finally {
      clientPauseLock.unlock();
    }
    cluster.promoteSite(workspace.membership().getMembers(successor), lost);
    cluster.rejoinSite(lost);
  }
}
