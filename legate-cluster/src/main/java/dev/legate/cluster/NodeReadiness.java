package dev.legate.cluster;

import dev.legate.cluster.shard.PackCollector;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.admin.DataLossMarker;
import dev.legate.cluster.admin.NodeAdministration;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.SiteBackupSource;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.ConsensusNode;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.shard.CatalogCopy;
import dev.legate.cluster.shard.Listeners;
import dev.legate.cluster.shard.LoadReporter;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.PeerRepairSource;
import dev.legate.cluster.shard.PlacementReconciler;
import dev.legate.cluster.shard.ProjectMover;
import dev.legate.cluster.shard.ProjectRouter;
import dev.legate.cluster.shard.RetentionEnforcer;
import dev.legate.cluster.shard.RunningRequests;
import dev.legate.cluster.shard.Shard;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.shard.TransferService;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.topology.LoadCollector;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.topology.ProjectDirectory;
import dev.legate.cluster.topology.ProjectMoves;
import dev.legate.cluster.topology.ShardPreassigner;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.cluster.topology.TopologyController;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.storage.NodeStore;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a node should get requests. */
final class NodeReadiness {
/** After this, a shard without a leader no longer keeps the node from serving the others. */
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(30);

private final NodeContext context; private final ShardRegistry shards; private final CatalogCopy catalog;
private final Deadline startupDeadline = Deadline.after(STARTUP_TIMEOUT);
private volatile boolean startedUp; private volatile boolean draining;

NodeReadiness(NodeContext context, ShardRegistry shards, CatalogCopy catalog) { this.context = context; this.shards = shards; this.catalog = catalog; }

void startDraining() { draining = true; }

boolean isDraining() { return draining; }

boolean isReady() { return canServe() && !context.consensus().health().getOwnHealth().getWithdrawn(); }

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
        && Placements.findNode(topology, context.nodeName()).filter(node -> !node.getLeaving()).isPresent();
  }

private boolean hasStartedUp(ShardPlacement placement) {
    Shard shard = shards.get(placement.getId());
    if (startupDeadline.isExpired() && shard.client().isInOutage()) {
      return true;
    }
    return !placement.getCreating()
        && (placement.getTargetMembersCount() > 0
            || !placement.getMembersList().contains(context.nodeName())
            || shard.isServing());
  }}
