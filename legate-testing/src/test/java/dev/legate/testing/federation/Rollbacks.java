package dev.legate.testing.federation;

import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;

/** The steps that give a site of one node a second history. */
final class Rollbacks {
  private Rollbacks() {}

  static void saveDisk(TestCluster cluster, TestSite site) {
    cluster.awaitConvergence();
    cluster.killSite(site);
    cluster.saveDisk(site.node(0));
    cluster.startSite(site);
  }

  /** Neither a peer nor the witness shows the rollback, so the site continues its stream. */
  static void rollBackUnnoticed(TestCluster cluster, TestSite site) {
    cluster.cutLinkAndAwaitDetection();
    cluster.rollBackDisk(site.node(0));
    cluster.hideRollback(site);
    cluster.startSite(site);
  }

  /** Waits until a peer has proved the rollback, and continues with the other sites' history. */
  static void healAndRejoin(TestCluster cluster, TestSite site) {
    cluster.healLink();
    cluster.awaitState(site, "detached");
    if (site.name().equals(cluster.findPrimary().name())) {
      cluster.promoteSite(cluster.replica(), site);
    }
    cluster.rejoinSite(site);
    cluster.awaitConvergence();
  }
}
