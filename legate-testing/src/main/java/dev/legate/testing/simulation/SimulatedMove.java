package dev.legate.testing.simulation;

import static dev.legate.core.RefusedException.requireAccepted;
import static dev.legate.testing.simulation.SimulatedSite.PROJECT_ID;

import com.google.protobuf.ByteString;
import dev.legate.core.FormatVersion;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.PlacementStep.Kind;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ScopeList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * One move of the project between two shards of a site. The mover can crash after any step, and its
 * steps can arrive again after the move has ended. Requests wait meanwhile, as in a real handover.
 */
record SimulatedMove(Shard source, Shard target, long epoch) {
  record Shard(ShardStateMachine stateMachine, MemoryStore store) {
    CommandResult applyCommand(Command.Builder command) {
      WriteBuffer buffer = new WriteBuffer(store);
      command.setProjectId(PROJECT_ID).setFormatVersion(FormatVersion.CURRENT);
      CommandResult result = stateMachine.apply(buffer, command.build()).result();
      buffer.writeTo(store);
      return result;
    }
  }

  private record Step(Shard shard, PlacementStep.Builder content) {
    CommandResult applyStep() {
      return shard.applyCommand(Command.newBuilder().setPlacementStep(content));
    }
  }

  /** Returns whether the move committed, so that the target now has the project. */
  boolean runMove(Random random) {
    List<Step> steps =
        new ArrayList<>(
            List.of(createStep(target, Kind.BEGIN_IMPORT), createStep(source, Kind.FREEZE)));
    int completedCount = random.nextInt(8);
    // A refusal aborts the move. The source refuses while it has undelivered notices.
    boolean accepted =
        steps.stream()
            .limit(completedCount)
            .map(Step::applyStep)
            .noneMatch(CommandResult::hasRefusal);
    // Freezing writes rows of the project too.
    steps.add(createImport());
    if (accepted && completedCount >= steps.size()) {
      requireAccepted(steps.getLast().applyStep());
      checkRefusesWrites(source);
      checkRefusesWrites(target);
    }
    boolean committed = accepted && completedCount > steps.size();
    Shard holder = committed ? target : source;
    Shard other = committed ? source : target;
    settleShards(holder, other);
    var _ = steps.get(random.nextInt(steps.size())).applyStep();
    settleShards(holder, other);
    Violation.check(
        ProjectPlacements.isActive(holder.store(), PROJECT_ID), "P1: no shard has the project");
    if (ProjectPlacements.getPlacement(other.store(), PROJECT_ID).getEpoch() > 0) {
      checkRefusesWrites(other);
    }
    return committed;
  }

  private void settleShards(Shard holder, Shard other) {
    for (Shard shard : List.of(holder, other)) {
      while (!ProjectPlacements.listUnsettled(shard.store()).isEmpty()) {
        requireAccepted(
            createStep(shard, shard.equals(holder) ? Kind.ACTIVATE : Kind.DROP).applyStep());
      }
    }
  }

  private Step createStep(Shard shard, Kind kind) {
    return new Step(shard, PlacementStep.newBuilder().setKind(kind).setEpoch(epoch));
  }

  private Step createImport() {
    Step step = createStep(target, Kind.IMPORT_ROWS);
    source
        .store()
        .scan(
            Table.encodeBound(PROJECT_ID, 0),
            Table.encodeBound(PROJECT_ID + 1, 0),
            ScanOrder.ASCENDING,
            (key, value) -> {
              step.content()
                  .addStateRowsBuilder()
                  .setKey(ByteString.copyFrom(key))
                  .setValue(ByteString.copyFrom(value));
              return true;
            });
    return step;
  }

  private static void checkRefusesWrites(Shard shard) {
    CommandResult result =
        shard.applyCommand(Command.newBuilder().setPlaceScopes(ScopeList.getDefaultInstance()));
    Violation.check(
        result.getRefusal().getCode() == Code.PROJECT_MOVED, "P2: two shards take writes");
  }
}
