package dev.legate.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.topology.PlacementPlanner;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Creates a site. An empty data directory alone never does. */
public final class SiteBootstrap {
  static final String TOPOLOGY_FILE = "founding-topology";

  private SiteBootstrap() {}

  /** Returns a count with which the leaders of a failed node spread evenly over two others. */
  public static int getDefaultShardCount(int nodeCount) {
    return 2 * Math.max(PlacementPlanner.COPY_COUNT, nodeCount);
  }

  /**
   * Marks {@code dataDirectory} as that of a founding node. Every node of {@code nodes} needs the
   * same arguments before its first start.
   *
   * @return false, having changed nothing, if the directory already belongs to a site
   */
  @CanIgnoreReturnValue
  public static boolean prepare(
      Path dataDirectory, String site, List<NodeAddress> nodes, int shardCount) throws IOException {
    Topology topology = PlacementPlanner.planSite(site, nodes, shardCount);
    Path file = dataDirectory.resolve(TOPOLOGY_FILE);
    if (Files.exists(file) || !GroupDirectory.listGroupIds(dataDirectory).isEmpty()) {
      return false;
    }
    DurableFiles.createDirectories(dataDirectory);
    DurableFiles.write(file, topology.toByteArray());
    return true;
  }

  /** Returns the topology of a founding node, whose metadata log it creates on the first start. */
  static Optional<Topology> resume(NodeContext context) throws IOException {
    Path file = context.settings().dataDirectory().resolve(TOPOLOGY_FILE);
    if (Files.notExists(file) || context.topology().get().getShardsCount() > 0) {
      return Optional.empty();
    }
    Topology topology = Topology.parseFrom(Files.readAllBytes(file));
    List<String> voters = topology.getShards(SiteCluster.METADATA_SHARD_ID).getMembersList();
    GroupDirectory directory = context.consensus().getDirectory(SiteCluster.METADATA_SHARD_ID);
    LogPosition applied =
        context.store().openShard(SiteCluster.METADATA_SHARD_ID).getAppliedPosition();
    if (voters.contains(context.nodeName())
        && !directory.exists()
        && applied.equals(LogPosition.NONE)) {
      directory.createFounder(GroupDirectory.FIRST_LINEAGE, voters);
    }
    return Optional.of(topology);
  }
}
