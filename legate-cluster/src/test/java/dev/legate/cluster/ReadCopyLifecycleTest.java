package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.proto.Command;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadCopyLifecycleTest {
  private static final long PROJECT_ID = 7;
  private static final int SHARD_ID = 1;
  private static final List<String> NODES = List.of("a", "b", "c", "d");

  @TempDir Path directory;

  @Test
  void copyFollowsANewLeaderAndIsDeletedAfterARemovalThatItMissed() throws IOException {
    try (TestSite site = TestSite.create(directory, NODES.toArray(String[]::new))) {
      String reader = startReadCopy(site);
      assertThat(site.getNode(reader).isLocal(PROJECT_ID)).isFalse();
      String leader = site.awaitLeader(SHARD_ID);
      String survivor =
          site.listOtherNodes(leader).stream()
              .filter(node -> !node.equals(reader))
              .findFirst()
              .orElseThrow();

      site.stop(leader);
      site.write(survivor, PROJECT_ID, "key", "after the election");
      assertThat(site.read(reader, PROJECT_ID, "key")).isEqualTo("after the election");

      site.start(leader);
      site.awaitReady(leader);
      site.stop(reader);
      updateShard(site.getNode(survivor), ShardPlacement.Builder::clearReaders);
      site.start(reader);
      Path marker = site.getDataDirectory(reader).resolve("read-copies/" + SHARD_ID);
      TestSite.waitUntil(() -> {
        // The last measurement can place the copy again.
        updateShard(site.getNode(survivor), ShardPlacement.Builder::clearReaders);
        return !Files.exists(marker);
      });
      site.stop(reader);
      try (NodeStore store = site.openStore(reader)) {
        assertThat(store.openShard(SHARD_ID).getAppliedPosition()).isEqualTo(LogPosition.NONE);
      }
    }
  }

  @Test
  void nodeWithAReadCopyCanBecomeAMember() throws IOException {
    try (TestSite site = TestSite.create(directory, NODES.toArray(String[]::new))) {
      String reader = startReadCopy(site);
      List<String> members = site.listOtherNodes(reader);

      updateShard(
          site.getNode(reader),
          shard -> shard.addAllTargetMembers(members.subList(0, 2)).addTargetMembers(reader));

      TestSite.waitUntil(() -> site.getNode(reader).isLocal(PROJECT_ID));
      site.write(reader, PROJECT_ID, "other", "value");
      assertThat(site.read(reader, PROJECT_ID, "key")).isEqualTo("value");
      assertThat(site.getDataDirectory(reader).resolve("read-copies")).isEmptyDirectory();
    }
  }

  private static String startReadCopy(TestSite site) {
    site.write("a", PROJECT_ID, "key", "value");
    List<String> members = site.getNode("a").locate(PROJECT_ID).nodes();
    String reader =
        NODES.stream().filter(node -> !members.contains(node)).findFirst().orElseThrow();
    TestSite.waitUntil(() -> {
      IntStream.range(0, 100).forEach(_ -> site.getNode(members.getFirst()).countFetch(PROJECT_ID));
      return site.getNode(reader).confirmLocalForFetch(PROJECT_ID);
    });
    assertThat(site.read(reader, PROJECT_ID, "key")).isEqualTo("value");
    return reader;
  }

  private static void updateShard(ClusterNode node, Consumer<ShardPlacement.Builder> change) {
    SiteTopology.update(
        node,
        Command.getDefaultInstance(),
        current -> {
          Topology.Builder updated = current.toBuilder();
          change.accept(updated.getShardsBuilder(SHARD_ID));
          return updated.build();
        });
  }
}
