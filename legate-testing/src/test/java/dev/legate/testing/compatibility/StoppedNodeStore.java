package dev.legate.testing.compatibility;

import dev.legate.cli.local.LocalCluster;
import dev.legate.cluster.concurrent.Parallel.IoConsumer;
import dev.legate.server.config.NodeConfig;
import dev.legate.storage.NodeStore;
import dev.legate.storage.ShardStore;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.scheduler.Scheduler;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.function.Consumer;

/** Writes state that only an earlier format could produce into the store of a stopped node. */
final class StoppedNodeStore {
  private StoppedNodeStore() {}

  static void editShard(
      TestCluster cluster, TestNode node, int shardId, Consumer<ShardStore> editor)
      throws IOException {
    useStore(
        cluster.local(),
        node,
        store -> {
          ShardStore shard = store.openShard(shardId);
          editor.accept(shard);
          shard.flush();
        });
  }

  static void useStore(LocalCluster local, TestNode node, IoConsumer<NodeStore> user)
      throws IOException {
    NodeConfig config = NodeConfig.load(local.getDirectory().configFile(node.name()));
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    try (Scheduler scheduler = Scheduler.withSystemClock();
        NodeStore store =
            NodeStore.open(
                config.toNodeSettings().storeDirectory(),
                StorageConfig.defaults(),
                new Admission(AdmissionConfig.defaults(), meters),
                scheduler,
                meters)) {
      user.accept(store);
    }
  }
}
