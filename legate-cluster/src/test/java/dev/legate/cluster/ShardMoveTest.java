package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults while a shard changes its members. */
class ShardMoveTest {
  private static final long PROJECT_ID = 7;
  private static final int SHARD_ID = 1;

  @TempDir Path directory;

  @Test
  void leavingNodeKeepsItsCopyUntilMostNewMembersHaveApplied() throws IOException {
    CountDownLatch resumption = new CountDownLatch(1);
    AtomicBoolean isBlocked = new AtomicBoolean();
    try (TestSite site = TestSite.create(directory, "a", "b")) {
      site.write("a", PROJECT_ID, "key", "value");
      NodeAddress address = site.configureSpareNode("c");
      // As if the new member were downloading a large pack.
      RecordListener blocker =
          (_, _, _) -> {
            isBlocked.set(true);
            Uninterruptibles.awaitUninterruptibly(resumption);
          };
      site.start(node -> node.addRecordListener(blocker), "c");
      try {
        try (var _ = site.startRequest()) {
          assertThat(site.read("b", PROJECT_ID, "key")).isEqualTo("value");
          site.getNode("a").administration().replaceNode("b", address);
          TestSite.waitUntil(new GroupDirectory(site.getDataDirectory("c"), SHARD_ID)::exists);
          Command.Builder join = Command.newBuilder().setProjectId(PROJECT_ID);
          join.getJoinSitesBuilder().addSites(TestSite.SITE);
          RefusedException.requireAccepted(site.getNode("a").submit(join.build()));
        }
        TestSite.waitUntil(isBlocked::get);

        await("the leaving copy")
            .during(Duration.ofSeconds(3))
            .atMost(Duration.ofSeconds(15))
            .until(() -> site.getNode("a").locate(PROJECT_ID).nodes().contains("b"));
      } finally {
        resumption.countDown();
      }
      TestSite.waitUntil(() -> site.getNode("a").listRemovedNodes().contains("b"));
    }
  }

  @Test
  void shardServesAndMovesWithoutItsOnlyStayingMember() throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.write("b", PROJECT_ID, "key", "value");
      List<NodeAddress> added = List.of(site.configureSpareNode("d"), site.configureSpareNode("e"));
      List<String> target = List.of("a", "d", "e");
      site.stop("a");
      ClusterNode leaving = site.getNode("b");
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
          .until(() -> leaving.isLocal(PROJECT_ID));
      site.start("d", "e");
      TestSite.waitUntil(() -> !leaving.locate(PROJECT_ID).nodes().contains("b"));
    }
  }
}
