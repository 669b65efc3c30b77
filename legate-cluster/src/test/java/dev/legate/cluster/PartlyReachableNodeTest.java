package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that answer pings on the Raft port, but cannot serve their peers. */
class PartlyReachableNodeTest {
  private static final long PROJECT_ID = 7;
  private static final int SHARD_ID = 1;

  @TempDir Path directory;

  @Test
  void nonVoterFollowsCatalogWithoutRpcPortOfLeader() throws IOException, InterruptedException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c", "d")) {
      String leader = site.awaitLeader(SiteCluster.METADATA_SHARD_ID);
      List<String> voters = site.getNode(leader).locate(ProjectView.CATALOG_ID).nodes();
      String nonVoter =
          site.listOtherNodes(leader).stream()
              .filter(node -> !voters.contains(node))
              .findFirst()
              .orElseThrow();
      site.stop(nonVoter);
      blockRpcPort(site, nonVoter, leader);
      site.start(nonVoter);
      TestSite.waitUntil(() -> site.getNode(nonVoter).isConnected(leader));
      // Lets a read of the log end that began before the node knew the leader.
      Thread.sleep(Duration.ofSeconds(2));
      site.write(leader, ProjectView.CATALOG_ID, "key", "value");

      await("the catalog write")
          .atMost(TestSite.TIMEOUT)
          .ignoreException(RefusedException.class)
          .until(() -> site.read(nonVoter, ProjectView.CATALOG_ID, "key").equals("value"));
    }
  }

  @Test
  void nodeWithdrawsIfNoPeerReachesItsRpcPort() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.stop("b", "c");
      blockRpcPort(site, "b", "a");
      blockRpcPort(site, "c", "a");
      site.start("b", "c");

      TestSite.waitUntil(() ->
          site.getMeters("a").get("legate.cluster.withdrawn").gauge().value() == 1
              && !site.getNode("b").isHealthy("a"));
    }
  }

  @Test
  void nodeThatCanOpenNoConnectionIsNotHealthy() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      NodeAddress unused = site.configureSpareNode("unused");
      ClusterNode peer = site.getNode("b");
      site.stop("a");
      TestSite.waitUntil(() -> !peer.isConnected("a"));
      for (String node : List.of("b", "c")) {
        site.addSeed(
            "a", new NodeAddress(node, unused.host(), unused.rpcPort(), unused.raftPort()));
      }
      site.start("a");
      TestSite.waitUntil(() -> peer.isConnected("a"));

      assertThat(peer.isHealthy("a")).isFalse();
    }
  }

  @Test
  void leavingMembersServeWhileStayingMemberHasNoCurrentCopy() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.write("b", PROJECT_ID, "key", "value");
      ClusterNode leaving = site.getNode("b");
      site.stop("a");
      TestSite.waitUntil(() -> !leaving.isConnected("a"));
      site.wipeDisk("a");
      blockRpcPort(site, "a", "b");
      blockRpcPort(site, "a", "c");
      site.start("a");
      TestSite.waitUntil(() -> leaving.isHealthy("a"));
      List<NodeAddress> added = List.of(site.configureSpareNode("d"), site.configureSpareNode("e"));
      List<String> target = List.of("a", "d", "e");
      SiteTopology.update(
          leaving,
          Command.getDefaultInstance(),
          current -> {
            Topology.Builder updated = current.toBuilder();
            added.forEach(address -> updated.addNodes(SiteTopology.toTopologyNode(address)));
            updated
                .getNodesBuilderList()
                .forEach(node -> node.setLeaving(!target.contains(node.getName())));
            updated.getShardsBuilder(SHARD_ID).addAllTargetMembers(target);
            return updated.build();
          });
      leaving.syncCatalog();

      await("a leaving member serves")
          .atMost(TestSite.TIMEOUT)
          .until(() -> leaving.isLocal(PROJECT_ID) && leaving.isHealthy("a"));
      assertThat(site.read("b", PROJECT_ID, "key")).isEqualTo("value");
    }
  }

  /** Takes effect at the next start of {@code source}. */
  private static void blockRpcPort(TestSite site, String source, String destination)
      throws IOException {
    NodeAddress address = site.getSettings(destination).self();
    int closedPort = site.configureSpareNode(source + "-to-" + destination).rpcPort();
    site.addSeed(
        source, new NodeAddress(destination, address.host(), closedPort, address.raftPort()));
  }
}
