package dev.legate.cluster.shard;

import com.google.common.collect.Multimaps;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ProjectCopies;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.topology.ProjectDirectory;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.ProjectPlacement;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.ShardSnapshot;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each project one active copy after the restore of a salvaged backup, which can leave the
 * directory, the source and the target of a move at different steps of it.
 */
public final class PlacementRepair {
  private static final Logger logger = LoggerFactory.getLogger(PlacementRepair.class);
  private static final RpcMethod<Int32Value, ProjectCopies> LIST_COPIES =
      RpcMethod.unary(
          "legate.Cluster/ListProjectCopies",
          Int32Value.getDefaultInstance(),
          ProjectCopies.getDefaultInstance());
  private static final Comparator<ProjectCopies.Copy> OLDEST_FIRST =
      Comparator.comparingLong(ProjectCopies.Copy::getLogPosition)
          .thenComparing(PlacementRepair::isActive)
          .thenComparingLong(copy -> copy.getPlacement().getEpoch());

  private final SiteCluster cluster;
  private final ShardRegistry shards;
  private final ProjectDirectory directory;

  public PlacementRepair(SiteCluster cluster, ShardRegistry shards, ProjectDirectory directory) {
    this.cluster = cluster;
    this.shards = shards;
    this.directory = directory;
  }

  public void register(RpcServer server) {
    server.register(LIST_COPIES, (_, shardId) -> listLocalCopies(shardId.getValue()));
  }

  /** Returns whether the directory may be wrong, so that no copy may be activated or dropped. */
  public boolean isPending() {
    return SiteTopology.read(cluster.staleCatalog()).getPlacementsUnverified();
  }

  /** Runs one pass. The repair ends with the first pass that changes nothing. */
  public void repairIfPending() {
    if (!cluster.isLeader(SiteCluster.METADATA_SHARD_ID) || !isPending()) {
      return;
    }
    Topology topology = SiteTopology.read(cluster.syncCatalog());
    List<ProjectCopies.Copy> copies =
        Placements.listProjectShards(topology).stream()
            .flatMap(shardId -> fetchCopies(shardId).getCopiesList().stream())
            .toList();
    long epoch = endMove(topology, copies);
    boolean changed = false;
    for (Map.Entry<Long, Collection<ProjectCopies.Copy>> project :
        Multimaps.index(copies, copy -> copy.getPlacement().getProjectId()).asMap().entrySet()) {
      changed |= repairProject(project.getKey(), project.getValue(), epoch);
    }
    if (!changed) {
      SiteTopology.update(
          cluster,
          Command.getDefaultInstance(),
          current ->
              current.toBuilder().clearMovesHeldAtMillis().clearPlacementsUnverified().build());
    }
  }

  /** Returns an epoch above those of all moves, including the ones that the directory has lost. */
  private long endMove(Topology listed, List<ProjectCopies.Copy> copies) {
    long epoch =
        copies.stream()
                .mapToLong(copy -> copy.getPlacement().getEpoch())
                .reduce(listed.getPlacementEpoch(), Math::max)
            + 1;
    SiteTopology.update(
        cluster,
        Command.getDefaultInstance(),
        current -> {
          if (current.getPlacementEpoch() != listed.getPlacementEpoch()) {
            throw new RefusedException(
                Refusal.Code.UNAVAILABLE, "a project moved while the copies were listed");
          }
          return current.toBuilder()
              .clearMove()
              .setPlacementEpoch(epoch)
              .setMovesHeldAtMillis(System.currentTimeMillis())
              .build();
        });
    return epoch;
  }

  /** Returns whether it changed anything. */
  private boolean repairProject(long projectId, Collection<ProjectCopies.Copy> copies, long epoch) {
    Optional<ProjectDirectory.Assignment> assigned = directory.findStoredAssignment(projectId);
    Optional<ProjectCopies.Copy> newest =
        copies.stream().filter(PlacementRepair::isComplete).max(OLDEST_FIRST);
    if (newest.isEmpty()) {
      logger.error("Project {} has no complete copy at this site, and starts empty", projectId);
      resetCopy(copies.iterator().next(), epoch);
      return true;
    }
    List<ProjectCopies.Copy> outdated =
        copies.stream().filter(copy -> isActive(copy) && !copy.equals(newest.get())).toList();
    outdated.forEach(copy -> submitStep(copy, epoch, PlacementStep.Kind.FREEZE));

    var assignment =
        new ProjectDirectory.Assignment(
            newest.get().getShardId(), newest.get().getPlacement().getEpoch());
    if (assigned.equals(Optional.of(assignment))) {
      return !outdated.isEmpty();
    }
    logger.warn("Project {} continues from its copy in shard {}", projectId, assignment.shardId());
    RefusedException.requireAccepted(
        cluster.submit(ProjectDirectory.createReassignment(List.of(projectId), assignment)));
    return true;
  }

  private void resetCopy(ProjectCopies.Copy copy, long epoch) {
    if (copy.getPlacement().getState() == ProjectPlacement.State.INCOMING) {
      ProjectMover.dropCopy(shards.get(copy.getShardId()), copy.getPlacement());
    }
    submitStep(copy, epoch, PlacementStep.Kind.BEGIN_IMPORT);
    submitStep(copy, epoch, PlacementStep.Kind.ACTIVATE);
  }

  private void submitStep(ProjectCopies.Copy copy, long epoch, PlacementStep.Kind kind) {
    ProjectMover.submitStep(
        shards.get(copy.getShardId()),
        copy.getPlacement().toBuilder().setEpoch(epoch).build(),
        kind);
  }

  private static boolean isActive(ProjectCopies.Copy copy) {
    return copy.getPlacement().getState() == ProjectPlacement.State.ACTIVE;
  }

  private static boolean isComplete(ProjectCopies.Copy copy) {
    return isActive(copy) || copy.getPlacement().getState() == ProjectPlacement.State.OUTGOING;
  }

  private ProjectCopies fetchCopies(int shardId) {
    return cluster
        .getChannel(shards.get(shardId).locate().nodes().getFirst(), NodeContext.CONTROL_CHANNEL)
        .call(LIST_COPIES, Int32Value.of(shardId), TransferService.DISK_WORK_TIMEOUT);
  }

  private ProjectCopies listLocalCopies(int shardId) {
    Shard shard = shards.get(shardId);
    shard.sync();
    try (ShardSnapshot snapshot = shard.getCopy().store().openSnapshot()) {
      KeyValueReader reader = snapshot.reader();
      Set<Long> projectIds = snapshot.listProjectIds();
      ProjectPlacements.listPlacements(reader).forEach(row -> projectIds.add(row.getProjectId()));
      ProjectCopies.Builder copies = ProjectCopies.newBuilder();
      for (long id : projectIds) {
        copies
            .addCopiesBuilder()
            .setShardId(shardId)
            .setPlacement(ProjectPlacements.getPlacement(reader, id).toBuilder().setProjectId(id))
            .setLogPosition(
                new ProjectView(reader, cluster.site(), id).log().state().getPosition());
      }
      return copies.build();
    }
  }
}
