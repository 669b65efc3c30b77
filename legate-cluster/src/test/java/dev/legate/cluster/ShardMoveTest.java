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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
      // The site rejects a removed node, which may therefore never learn of its removal.
      TestSite.waitUntil(() -> site.getNode("d").listRemovedNodes().contains("b"));
      assertThat(site.read("d", PROJECT_ID, "key")).isEqualTo("value");
    }
  }

  @Test
  void replacingANodeThatHasHalfJoinedKeepsTheMajority() throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      site.write("a", PROJECT_ID, "key", "value");
      List<NodeAddress> added =
          List.of(site.configureSpareNode("b"), site.configureSpareNode("dead"));
      site.start("b");
      updateTopology(
          site,
          topology -> added.forEach(node -> topology.addNodes(SiteTopology.toTopologyNode(node))));
      updateTopology(
          site,
          topology ->
              topology
                  .getShardsBuilder(SHARD_ID)
                  .clearTargetMembers()
                  .addAllTargetMembers(List.of("a", "b", "dead")));
      await("the first new member")
          .during(Duration.ofSeconds(3))
          .atMost(TestSite.TIMEOUT)
          .until(new GroupDirectory(site.getDataDirectory("b"), SHARD_ID)::hasHistory);
      ClusterNode founder = site.getNode("a");

      for (String replaced : List.of("b", "dead")) {
        NodeAddress successor = site.configureSpareNode("new-" + replaced);
        site.start(successor.name());
        founder.administration().replaceNode(replaced, successor);
        await("a majority")
            .during(Duration.ofSeconds(2))
            .atMost(TestSite.TIMEOUT)
            .ignoreExceptions()
            .until(() -> site.read("a", PROJECT_ID, "key").equals("value"));
      }

      TestSite.waitUntil(() -> founder.listRemovedNodes().containsAll(List.of("b", "dead")));
      assertThat(site.read("new-b", PROJECT_ID, "key")).isEqualTo("value");
    }
  }

  @Test
  void keepsItsCopyUntilTheLeaderConfirmsWhatTheTopologySays() throws IOException {
    try (TestSite site = TestSite.create(directory, "a")) {
      site.write("a", PROJECT_ID, "key", "value");
      List<String> absent = List.of("b", "c", "d");
      List<NodeAddress> added = new ArrayList<>();
      for (String name : absent) {
        added.add(site.configureSpareNode(name));
      }

      // As after a forced recovery of the metadata shard from an old copy.
      updateTopology(
          site,
          topology -> {
            added.forEach(node -> topology.addNodes(SiteTopology.toTopologyNode(node)));
            topology.getShardsBuilder(SHARD_ID).clearMembers().addAllMembers(absent);
          });

      await("the only copy")
          .during(Duration.ofSeconds(5))
          .atMost(Duration.ofSeconds(15))
          .until(new GroupDirectory(site.getDataDirectory("a"), SHARD_ID)::exists);
    }
  }

  private static void updateTopology(TestSite site, Consumer<Topology.Builder> change) {
    SiteTopology.update(
        site.getNode("a"),
        Command.getDefaultInstance(),
        current -> {
          Topology.Builder updated = current.toBuilder();
          change.accept(updated);
          return updated.build();
        });
  }
}
