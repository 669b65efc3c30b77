package dev.legate.cluster.shard;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.proto.ProjectMove;
import dev.legate.cluster.topology.ProjectMoves;
import dev.legate.core.RefusedException;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.PlacementStep.Kind;
import dev.legate.core.proto.ProjectPlacement;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.ProjectExport;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves projects out of the shards that this node leads, and settles the copies that moves leave in
 * them. Source and target have the same nodes, so a request in progress only changes its shard.
 */
public final class ProjectMover {
  private static final Logger logger = LoggerFactory.getLogger(ProjectMover.class);
  private static final int MAX_BATCH_PROJECT_COUNT = 64;
  private static final long MAX_BATCH_BYTES = 1L << 30;
  private static final int MAX_ROUND_COUNT = 10;

  /** After a round this short, the next one is short enough to hold the projects' requests. */
  private static final Duration SHORT_ROUND = Duration.ofMillis(100);

  private static final long MAX_HANDOVER_FILE_BYTES = 32 << 20;

  private final NodeContext context;
  private final ShardRegistry shards;
  private final ProjectMoves moves;

  public ProjectMover(NodeContext context, ShardRegistry shards, ProjectMoves moves) {
    this.context = context;
    this.shards = shards;
    this.moves = moves;
  }

  /** Moves the next batch of projects, if this node leads the source of a move. */
  public void advanceMove() throws IOException {
    ProjectMove move = context.topology().get().getMove();
    Shard source = shards.get(move.getSource());
    if (move.getProjectIdsCount() == 0
        || !source.isLeader()
        || context.topology().getPlacement(move.getTarget()).getCreating()) {
      return;
    }
    if (move.getEpoch() != 0) {
      // An earlier attempt or leader left the batch unfinished.
      finishBatch(move);
      return;
    }
    if (ProjectMoves.isHeld(context.topology().get())) {
      return;
    }
    Optional<ProjectMove> batch = moves.beginBatch(move, countNextProjects(source, move));
    if (batch.isPresent()) {
      try {
        copyAndCommit(batch.get());
      } finally {
        finishBatch(batch.get());
      }
    }
  }

  /** Drops old copies, and activates those that a delayed step or a restore has left inactive. */
  public void settleCopies() {
    long cutoffMillis = System.currentTimeMillis() - ShardRegistry.DELETION_DELAY.toMillis();
    for (Shard shard : shards.list()) {
      if (shard.isLeader()
          && !ProjectPlacements.listUnsettled(shard.getCopy().store().reader()).isEmpty()) {
        settleShard(shard, copy -> copy.getChangedAtMillis() < cutoffMillis);
      }
    }
  }

  private static int countNextProjects(Shard source, ProjectMove move) {
    int count = 0;
    long byteCount = 0;
    while (count < Math.min(MAX_BATCH_PROJECT_COUNT, move.getProjectIdsCount())
        && byteCount < MAX_BATCH_BYTES) {
      byteCount += source.getCopy().store().objects(move.getProjectIds(count++)).measureDiskBytes();
    }
    return count;
  }

  private void copyAndCommit(ProjectMove batch) throws IOException {
    Shard source = shards.get(batch.getSource());
    Shard target = shards.get(batch.getTarget());
    settleShard(target, copy -> batch.getBatchList().contains(copy.getProjectId()));
    submitSteps(target, batch, Kind.BEGIN_IMPORT).forEach(RefusedException::requireAccepted);
    try (Closer closer = Closer.create()) {
      Map<Long, ProjectExport> exports = new LinkedHashMap<>();
      for (long projectId : batch.getBatchList()) {
        // This copy replaces those of the other nodes, which may have objects that it has lost.
        if (source.locate().nodes().size() > 1) {
          source.getCopy().store().objects(projectId).copyMissingObjects();
        }
        ShardCopy copy = source.getCopy();
        exports.put(
            projectId,
            closer.register(copy.store().openExport(projectId, copy.downloads()::isLost)));
      }
      Stopwatch timer;
      int roundCount = 0;
      do {
        timer = Stopwatch.createStarted();
        new ProjectImporter(target, batch.getEpoch(), Long.MAX_VALUE)
            .importRound(exports, /* last= */ false);
      } while (timer.elapsed().compareTo(SHORT_ROUND) > 0 && ++roundCount < MAX_ROUND_COUNT);

      moves.beginHandover(batch);
      timer = Stopwatch.createStarted();
      submitSteps(source, batch, Kind.FREEZE).forEach(RefusedException::requireAccepted);
      source.sync();
      new ProjectImporter(target, batch.getEpoch(), MAX_HANDOVER_FILE_BYTES)
          .importRound(exports, /* last= */ true);
      moves.commitBatch(batch);
      logger.info(
          "Moved {} projects from shard {} to shard {}; the handover took {}",
          batch.getBatchCount(),
          source.id(),
          target.id(),
          timer);
    }
  }

  /** Aborts the batch unless it has committed, and activates the copies that then count. */
  private void finishBatch(ProjectMove batch) {
    Shard holder = shards.get(moves.decideBatch(batch));
    // A conflict means that the copy is active already.
    submitSteps(holder, batch, Kind.ACTIVATE).stream()
        .filter(result -> result.getRefusal().getCode() != Code.CONFLICT)
        .forEach(RefusedException::requireAccepted);
    moves.endBatch(batch);
  }

  private void settleShard(Shard shard, Predicate<ProjectPlacement> isDroppable) {
    List<ProjectPlacement> copies = listUnsettled(shard);
    // Read after the copies, so that each of their moves is either in progress or decided.
    Map<Long, Integer> holders = moves.getDecidedShards(copies);
    for (ProjectPlacement copy : copies) {
      Integer holder = holders.get(copy.getProjectId());
      if (holder != null && holder == shard.id()) {
        submitStep(shard, copy, Kind.ACTIVATE);
      } else if (holder != null && isDroppable.test(copy)) {
        dropCopy(shard, copy);
      }
    }
  }

  static void dropCopy(Shard shard, ProjectPlacement copy) {
    while (true) {
      submitStep(shard, copy, Kind.DROP);
      try (ShardHandle handle = shard.read()) {
        if (ProjectPlacements.getPlacement(handle.reader(), copy.getProjectId()).getState()
            == ProjectPlacement.State.ABSENT) {
          return;
        }
      }
    }
  }

  private static List<ProjectPlacement> listUnsettled(Shard shard) {
    try (ShardHandle handle = shard.read()) {
      return ProjectPlacements.listUnsettled(handle.reader());
    }
  }

  static void submitStep(Shard shard, ProjectPlacement copy, Kind kind) {
    shard
        .submit(
            List.of(ProjectImporter.createStep(copy.getProjectId(), copy.getEpoch(), kind).build()))
        .forEach(RefusedException::requireAccepted);
  }

  private static List<CommandResult> submitSteps(Shard shard, ProjectMove batch, Kind kind) {
    return shard.submit(
        batch.getBatchList().stream()
            .map(id -> ProjectImporter.createStep(id, batch.getEpoch(), kind).build())
            .toList());
  }
}
