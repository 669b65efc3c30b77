package dev.legate.cluster;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.shard.CatalogCopy;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.Shard;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.topology.Placements;
import java.time.Duration;

/** Decides whether a node should get requests. */
final class NodeReadiness {
  /** After this, a shard without a leader no longer keeps the node from serving the others. */
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(30);

  /** A shorter stall of the site's network must not make all nodes fail their checks at once. */
  private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final ShardRegistry shards;
  private final CatalogCopy catalog;
  private final Deadline startupDeadline = Deadline.after(STARTUP_TIMEOUT);
  private volatile boolean startedUp;
  private volatile boolean draining;

  NodeReadiness(NodeContext context, ShardRegistry shards, CatalogCopy catalog) {
    this.context = context;
    this.shards = shards;
    this.catalog = catalog;
  }

  void startDraining() {
    draining = true;
  }

  boolean isDraining() {
    return draining;
  }

  boolean isReady() {
    return canServe()
        && !context.consensus().health().getOwnHealth().getWithdrawn()
        && !isIsolated();
  }

  /** The only member of the metadata shard may reach no peer either, but refreshes its catalog. */
  private boolean isIsolated() {
    return context.topology().get().getNodesCount() > 1
        && context.consensus().health().getOwnHealth().getLinkLatencyMicrosCount() == 0
        && (catalog.isRefreshOverdue(ISOLATION_TIMEOUT) || hasMetadataMajorityStopped());
  }

  /** Unlike silence, a refused connection cannot be a short stall. */
  private boolean hasMetadataMajorityStopped() {
    return !Quorums.isMajority(
        context.topology().getPlacement(SiteCluster.METADATA_SHARD_ID).getMembersList(),
        node -> !context.consensus().isRefusing(node));
  }

  /** Like {@link #isReady}, whether or not the node is slower than its peers. */
  boolean canServe() {
    if (draining || !catalog.isCurrent()) {
      return false;
    }
    Topology topology = context.topology().get();
    if (!startedUp && !Placements.listProjectShards(topology).isEmpty()) {
      startedUp = topology.getShardsList().stream().allMatch(this::hasStartedUp);
    }
    // Load balancers must drop a leaving node before its peers start to refuse its calls.
    return startedUp
        && Placements.findNode(topology, context.nodeName())
            .filter(node -> !node.getLeaving())
            .isPresent();
  }

  /** Returns whether this node would refuse an upload that another holder of the shard takes. */
  boolean shouldProxyForDiskSpace(int shardId) {
    if (context.store().hasSpaceForUpload()) {
      return false;
    }
    HealthMonitor health = context.consensus().health();
    ShardPlacement placement = context.topology().getPlacement(shardId);
    return placement.getMembersList().stream()
        .filter(Placements.listDesiredMembers(placement)::contains)
        .anyMatch(node ->
            !node.equals(context.nodeName())
                && health.isReady(node)
                && health.canServeShard(node, shardId));
  }

  private boolean hasStartedUp(ShardPlacement placement) {
    Shard shard = shards.get(placement.getId());
    // A shard of another lineage works on the other nodes, so they should get the requests.
    if (startupDeadline.isExpired()
        && shard.client().isInOutage()
        && !shard.client().isLedByOtherLineage()) {
      return true;
    }
    return !placement.getCreating()
        && (placement.getTargetMembersCount() > 0
            || !placement.getMembersList().contains(context.nodeName())
            || (shard.isServing() && shard.hasJoinedGroup()));
  }
}
