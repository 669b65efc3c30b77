package dev.legate.cluster.topology;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ProjectMove;
import dev.legate.cluster.proto.ProjectMove.Phase;
import dev.legate.cluster.proto.Topology;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ProjectPlacement;
import dev.legate.core.proto.Refusal.Code;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The site's one move of projects between shards, in the metadata shard. A batch commits in the
 * same write that changes the {@link ProjectDirectory}, and both shards follow that decision.
 */
public final class ProjectMoves {
  private static final int MAX_ABORTED_BATCH_COUNT = 5;
  private static final Duration HOLD_TIME = Duration.ofSeconds(20);

  private final SiteCluster cluster;
  private final ProjectDirectory directory;

  public ProjectMoves(SiteCluster cluster, ProjectDirectory directory) {
    this.cluster = cluster;
    this.directory = directory;
  }

  /** Starts to move a project to {@code shardId}, and returns whether it is there already. */
  public boolean requestMove(long projectId, int shardId) {
    return !SiteTopology.update(
            cluster,
            Command.getDefaultInstance(),
            topology -> {
              int source = directory.readShardId(projectId);
              ProjectMove current = topology.getMove();
              if (source == shardId
                  || (current.getTarget() == shardId
                      && current.getProjectIdsList().contains(projectId))) {
                return topology;
              }
              List<Integer> candidates = Placements.listShardsWithSameNodes(topology, source);
              if (!candidates.contains(shardId)) {
                throw new RefusedException(
                    Code.INVALID,
                    "the project is in shard %d, and can move only to a shard with the same nodes: %s"
                        .formatted(source, candidates));
              }
              if (topology.hasMove()) {
                throw new RefusedException(
                    Code.CONFLICT, "other projects are moving; try again later");
              }
              return topology.toBuilder()
                  .setMove(
                      ProjectMove.newBuilder()
                          .setSource(source)
                          .setTarget(shardId)
                          .addProjectIds(projectId))
                  .build();
            })
        .getMove()
        .getProjectIdsList()
        .contains(projectId);
  }

  /**
   * Gives the first projects of {@code move} an epoch, or ends a move that is no longer possible.
   */
  public Optional<ProjectMove> beginBatch(ProjectMove move, int projectCount) {
    Topology updated =
        updateMove(
            Command.getDefaultInstance(),
            topology -> {
              requireCurrent(topology.getMove().equals(move));
              List<Long> batch = move.getProjectIdsList().subList(0, projectCount);
              if (Placements.listShardsWithSameNodes(topology.build(), move.getSource())
                      .contains(move.getTarget())
                  && batch.stream().allMatch(id -> directory.readShardId(id) == move.getSource())) {
                topology.getMoveBuilder().addAllBatch(batch).setEpoch(topology.getPlacementEpoch());
              } else {
                topology.clearMove();
              }
            });
    return updated.hasMove() ? Optional.of(updated.getMove()) : Optional.empty();
  }

  /** Keeps new batches from beginning for a short time. */
  public void holdMoves() {
    SiteTopology.update(
        cluster,
        Command.getDefaultInstance(),
        topology -> topology.toBuilder().setMovesHeldAtMillis(System.currentTimeMillis()).build());
  }

  /** A wrong clock can only shorten a hold. */
  public static boolean isHeld(Topology topology) {
    return Math.abs(System.currentTimeMillis() - topology.getMovesHeldAtMillis())
        < HOLD_TIME.toMillis();
  }

  public void beginHandover(ProjectMove batch) {
    changePhase(batch, Phase.COPYING, Phase.HANDING_OVER, Command.getDefaultInstance());
  }

  public void commitBatch(ProjectMove batch) {
    changePhase(
        batch,
        Phase.HANDING_OVER,
        Phase.COMMITTED,
        ProjectDirectory.createReassignment(
            batch.getBatchList(),
            new ProjectDirectory.Assignment(batch.getTarget(), batch.getEpoch())));
  }

  /** Aborts the batch unless it has committed, and returns the shard that has its projects. */
  public int decideBatch(ProjectMove batch) {
    ProjectMove current = SiteTopology.read(cluster.syncCatalog()).getMove();
    requireCurrent(current.getEpoch() == batch.getEpoch());
    if (current.getPhase() == Phase.COMMITTED) {
      return batch.getTarget();
    }
    changePhase(batch, current.getPhase(), Phase.ABORTED, Command.getDefaultInstance());
    return batch.getSource();
  }

  public void endBatch(ProjectMove batch) {
    updateMove(
        Command.getDefaultInstance(),
        topology -> {
          ProjectMove.Builder move = topology.getMoveBuilder();
          requireCurrent(move.getEpoch() == batch.getEpoch());
          if (move.getPhase() == Phase.COMMITTED) {
            move.clearAbortedBatchCount()
                .clearProjectIds()
                .addAllProjectIds(
                    batch
                        .getProjectIdsList()
                        .subList(batch.getBatchCount(), batch.getProjectIdsCount()));
          } else {
            move.setAbortedBatchCount(move.getAbortedBatchCount() + 1);
          }
          move.clearBatch().clearEpoch().clearPhase();
          if (move.getProjectIdsCount() == 0
              || move.getAbortedBatchCount() == MAX_ABORTED_BATCH_COUNT) {
            topology.clearMove();
          }
        });
    // The next batch starts from this node's copy of the topology.
    cluster.syncCatalog();
  }

  /** Returns the shard of each project in {@code copies} whose batch has ended, by project ID. */
  public Map<Long, Integer> getDecidedShards(List<ProjectPlacement> copies) {
    long runningEpoch = SiteTopology.read(cluster.syncCatalog()).getMove().getEpoch();
    return copies.stream()
        .filter(copy -> copy.getEpoch() != runningEpoch)
        .collect(
            Collectors.toMap(
                ProjectPlacement::getProjectId,
                copy -> directory.readShardId(copy.getProjectId())));
  }

  private void changePhase(ProjectMove batch, Phase expected, Phase next, Command otherWrites) {
    updateMove(
        otherWrites,
        topology -> {
          requireCurrent(
              topology.getMove().getEpoch() == batch.getEpoch()
                  && topology.getMove().getPhase() == expected);
          topology.getMoveBuilder().setPhase(next);
        });
  }

  @CanIgnoreReturnValue
  private Topology updateMove(Command otherWrites, Consumer<Topology.Builder> change) {
    return SiteTopology.update(
        cluster,
        otherWrites,
        topology -> {
          Topology.Builder updated =
              topology.toBuilder().setPlacementEpoch(topology.getPlacementEpoch() + 1);
          change.accept(updated);
          return updated.build();
        });
  }

  private static void requireCurrent(boolean isCurrent) {
    if (!isCurrent) {
      throw new RefusedException(Code.CONFLICT, "another leader has advanced the move");
    }
  }
}
