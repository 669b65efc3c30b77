package dev.legate.testing.history;

import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which of the configured nodes are members of their site at present. Thread-safe. */
final class Membership {
  private final Set<TestNode> members = ConcurrentHashMap.newKeySet();

  /** The nodes that have never been members. The name of a removed node cannot be used again. */
  private final Set<TestNode> spareNodes = ConcurrentHashMap.newKeySet();

  private final ClusterClient cluster;

  Membership(ClusterClient cluster) {
    this.cluster = cluster;
    for (TestSite site : cluster.sites()) {
      int founderCount =
          cluster instanceof TestCluster localCluster
              ? localCluster.local().getSpec().nodeCount()
              : site.nodes().size();
      site.nodes().stream().limit(founderCount).forEach(members::add);
      site.nodes().stream().skip(founderCount).forEach(spareNodes::add);
    }
  }

  /** Returns {@code site} with only its present members. */
  TestSite getMembers(TestSite site) {
    return new TestSite(
        site.name(), site.url(), site.nodes().stream().filter(members::contains).toList());
  }

  List<TestNode> listAllMembers() {
    return cluster.nodes().stream().filter(members::contains).toList();
  }

  Optional<TestNode> findSpareNode(TestSite site) {
    return site.nodes().stream().filter(spareNodes::contains).findFirst();
  }

  void addMember(TestNode node) {
    spareNodes.remove(node);
    members.add(node);
  }

  void removeMember(TestNode node) {
    members.remove(node);
  }
}
