package dev.legate.cluster;

import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.shard.PackCollector;
import dev.legate.cluster.shard.PlacementRepair;
import dev.legate.cluster.shard.ProjectMover;
import dev.legate.cluster.shard.RetentionEnforcer;
import dev.legate.cluster.shard.RunningRequests;
import dev.legate.cluster.shard.Shard;
import dev.legate.cluster.shard.ShardRegistry;
import dev.legate.cluster.topology.LoadCollector;
import dev.legate.cluster.topology.ProjectDirectory;
import dev.legate.cluster.topology.ProjectMoves;
import dev.legate.cluster.topology.ShardPreassigner;
import dev.legate.cluster.topology.TopologyController;
import dev.legate.storage.scheduler.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The background work of a {@link ClusterNode}. */
final class ClusterTasks implements AutoCloseable {
  private final SiteCluster cluster;
  private final NodeContext context;
  private final ShardRegistry shards;
  private final List<PeriodicTask> tasks = new ArrayList<>();

  ClusterTasks(SiteCluster cluster, NodeContext context, ShardRegistry shards) {
    this.cluster = cluster;
    this.context = context;
    this.shards = shards;
  }

  void addTask(String name, Duration interval, PeriodicTask.Step step) {
    tasks.add(context.scheduler().createTask(name, interval, step));
  }

  /** Adds the tasks with which the leader of the metadata shard changes the topology. */
  void addControllerTasks(
      ProjectDirectory directory, LoadCollector loads, Optional<Topology> foundingTopology) {
    TopologyController controller =
        new TopologyController(
            cluster,
            context.topology(),
            loads,
            context.consensus(),
            id -> shards.get(id).client(),
            foundingTopology);
    addCatalogWorker(
        "topology-controller",
        Duration.ofMillis(200),
        () -> {
          controller.advance();
          return cluster.isLeader(SiteCluster.METADATA_SHARD_ID);
        });
    addTask(
        "shard-preassignment",
        ShardPreassigner.INTERVAL,
        new ShardPreassigner(cluster, directory)::assignNextIds);
    addTask(
        "load-collection",
        Duration.ofSeconds(1),
        () -> {
          if (cluster.isLeader(SiteCluster.METADATA_SHARD_ID)) {
            loads.refreshLoads(context.topology().get());
          } else {
            loads.clearLoads();
          }
        });
  }

  /** Adds the tasks with which every node follows the topology. */
  void addPlacementTasks(
      RunningRequests runningRequests, ProjectMoves moves, PlacementRepair repair) {
    addTask("placement-repair", Duration.ofSeconds(1), repair::repairIfPending);
    ProjectMover mover = new ProjectMover(context, shards, moves);
    addCatalogWorker(
        "copy-placement", Duration.ofMillis(100), () -> shards.reconcile(runningRequests));
    addCatalogWorker(
        "project-moves",
        Duration.ofMillis(100),
        () -> {
          context.topology().reload();
          if (!repair.isPending()) {
            mover.advanceMove();
          }
          return context.topology().get().hasMove();
        });
    addTask(
        "moved-copies",
        Duration.ofSeconds(1),
        () -> {
          if (!repair.isPending()) {
            mover.settleCopies();
          }
        });
    addTask(
        "health-report",
        HealthMonitor.PING_INTERVAL,
        () -> {
          HealthMonitor health = context.consensus().health();
          health.setLeavingNodes(
              context.topology().get().getNodesList().stream()
                  .filter(TopologyNode::getLeaving)
                  .map(TopologyNode::getName)
                  .toList());
          health.setDiskFull(!context.store().hasSpaceForUpload());
        });
    addTask(
        "leader-discovery",
        Duration.ofSeconds(1),
        () -> shards.list().forEach(Shard::refreshLeader));
  }

  void addRetentionTasks() {
    RetentionEnforcer retention =
        new RetentionEnforcer(cluster, context.config(), context.meters());
    PackCollector packCollector = new PackCollector(context, shards);
    addTask("log-compaction", Duration.ofSeconds(1), shards::compactLogs);
    addTask("pack-collection", packCollector.getInterval(), packCollector::collectPacks);
    addTask("request-expiry", Duration.ofSeconds(30), retention::expireRequests);
    addTask("record-trimming", retention.getInterval(), retention::trimLogs);
    addTask("object-pruning", retention.getInterval(), retention::pruneObjects);
  }

  void start() {
    tasks.forEach(PeriodicTask::start);
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  private void addCatalogWorker(String name, Duration interval, PeriodicTask.WorkerStep step) {
    PeriodicTask worker = context.scheduler().createWorker(name, interval, step);
    cluster.addCatalogListener(worker::signal);
    tasks.add(worker);
  }
}
