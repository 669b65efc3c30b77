package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.cluster.raft.ConsensusNode;
import dev.legate.cluster.shard.ShardApplier;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.storage.NodeStore;
import dev.legate.storage.ShardSnapshot;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotMembershipTest {
  private static final int SHARD_ID = 1;

  @Test
  void formerMemberTakesMembershipFromSnapshot(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      site.stop("c");
      NodeAddress replacement = site.configureSpareNode("d");
      site.start("d");
      site.getNode("a").administration().replaceNode("c", replacement);
      TestSite.waitUntil(() -> site.getNode("a").listRemovedNodes().contains("c"));
      site.getNode("a").readShard(SHARD_ID).close();
      site.close();

      ByteString.Output content = ByteString.newOutput();
      try (NodeStore source = site.openStore("a");
          ShardSnapshot snapshot = source.openShard(SHARD_ID).openSnapshot()) {
        snapshot.writeTo(content);
      }
      try (NodeStore store = site.openStore("c")) {
        store.openShard(SHARD_ID).importSnapshot(content.toByteString().newInput());

        assertThat(readMembers(site.getSettings("c"), store))
            .containsExactlyInAnyOrder("a", "b", "d");
      }
    }
  }

  private static List<String> readMembers(NodeSettings settings, NodeStore store)
      throws IOException {
    ShardApplier applier =
        new ShardApplier(
            TestSite.SITE,
            SHARD_ID,
            store.openShard(SHARD_ID),
            (_, _) -> {},
            (_, _, _) -> {},
            _ -> {},
            () -> {},
            () -> {});
    SiteTopology topology =
        new SiteTopology(
            settings, new ProjectView(new MemoryStore(), TestSite.SITE, ProjectView.CATALOG_ID));
    try (Scheduler scheduler = Scheduler.withSystemClock();
        ConsensusNode node =
            new ConsensusNode(settings, ClusterConfig.defaults(), topology, scheduler)) {
      node.start();
      try (ConsensusGroup group = node.openGroup(SHARD_ID, applier, false)) {
        return group.getStatus().getMembersList();
      }
    }
  }
}
