package dev.legate.core.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardView;
import dev.legate.core.alias.PendingClaims;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.Delegations;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.MovedRow;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.ProjectPlacement;
import dev.legate.core.proto.ProjectPlacement.State;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.request.RequestTable;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.review.ReviewShardIndexes;
import dev.legate.core.stream.LogRetention;
import java.util.List;

/**
 * A shard's side of moving a project between shards. The source is frozen before the target becomes
 * active, and each step names its move's epoch, so a delayed step of an old move has no effect.
 */
public final class ProjectPlacements {
  /** Shard-wide, keyed by project ID. A project that never moved has no row. */
  private static final Table<ProjectPlacement> PLACEMENTS =
      Table.ofMessages(0x9d, ProjectPlacement.parser());

  /** The rows of {@link #PLACEMENTS} that are incoming or outgoing. */
  private static final Table<ProjectPlacement> UNSETTLED =
      Table.ofMessages(0x9e, ProjectPlacement.parser());

  private ProjectPlacements() {}

  public static ProjectPlacement getPlacement(KeyValueReader shard, long projectId) {
    return new Tables(shard, ShardView.SHARD_TABLES_ID)
        .find(PLACEMENTS, Key.of(projectId))
        .orElse(ProjectPlacement.getDefaultInstance());
  }

  public static boolean isActive(KeyValueReader shard, long projectId) {
    return getPlacement(shard, projectId).getState() == State.ACTIVE;
  }

  public static void requireActive(KeyValueReader shard, long projectId) {
    if (!isActive(shard, projectId)) {
      throw new RefusedException(
          Code.PROJECT_MOVED,
          "project %d is moving to another shard; try again".formatted(projectId));
    }
  }

  public static List<ProjectPlacement> listPlacements(KeyValueReader shard) {
    return new Tables(shard, ShardView.SHARD_TABLES_ID).list(PLACEMENTS, Key.EMPTY);
  }

  /** Returns the copies that have yet to be activated or dropped. */
  public static List<ProjectPlacement> listUnsettled(KeyValueReader shard) {
    return new Tables(shard, ShardView.SHARD_TABLES_ID).list(UNSETTLED, Key.EMPTY);
  }

  public static void applyStep(WriteBuffer buffer, Command command) {
    PlacementStep step = command.getPlacementStep();
    MutableTables project = new MutableTables(buffer, command.getProjectId());
    ProjectPlacement current = getPlacement(buffer, project.projectId());
    if (!isPermitted(step, current)) {
      throw new RefusedException(
          Code.CONFLICT,
          "step %s of epoch %d does not apply to project %d, which is %s in epoch %d"
              .formatted(
                  step.getKind(),
                  step.getEpoch(),
                  project.projectId(),
                  current.getState(),
                  current.getEpoch()));
    }
    State state =
        switch (step.getKind()) {
          case BEGIN_IMPORT, IMPORT_ROWS -> {
            writeRows(
                buffer,
                step.getStateRowsList().stream()
                    .filter(row -> !ReviewFeed.isPositionKey(row.getKey().toByteArray()))
                    .toList());
            yield State.INCOMING;
          }
          case FREEZE -> {
            requireNoRescueNotice(project);
            Delegations.copyFencesToProject(project);
            setIndexed(project, false);
            yield State.OUTGOING;
          }
          case ACTIVATE -> {
            setIndexed(project, true);
            yield State.ACTIVE;
          }
          // A partly deleted copy is as incomplete as a partly imported one.
          case DROP, UNRECOGNIZED ->
              LogRetention.deleteSomeRows(buffer, project) ? State.ABSENT : State.INCOMING;
        };
    putPlacement(
        project.withProject(ShardView.SHARD_TABLES_ID),
        ProjectPlacement.newBuilder()
            .setProjectId(project.projectId())
            .setEpoch(step.getEpoch())
            .setState(state)
            .setChangedAtMillis(command.getTimeMillis())
            .build());
  }

  public static void writeRows(WriteBuffer buffer, List<MovedRow> rows) {
    for (MovedRow row : rows) {
      byte[] key = row.getKey().toByteArray();
      if (row.getContinuation()) {
        buffer.put(
            key, Bytes.concat(requireNonNull(buffer.get(key)), row.getValue().toByteArray()));
      } else if (row.hasValue()) {
        buffer.put(key, row.getValue().toByteArray());
      } else {
        buffer.delete(key);
      }
    }
  }

  private static boolean isPermitted(PlacementStep step, ProjectPlacement current) {
    State state = current.getState();
    return switch (step.getKind()) {
      case BEGIN_IMPORT ->
          step.getEpoch() > current.getEpoch()
              && (current.getEpoch() == 0 || state == State.ABSENT);
      case FREEZE -> step.getEpoch() > current.getEpoch() && state == State.ACTIVE;
      case IMPORT_ROWS -> step.getEpoch() == current.getEpoch() && state == State.INCOMING;
      case ACTIVATE, DROP -> step.getEpoch() == current.getEpoch() && isUnsettled(state);
      case UNRECOGNIZED -> false;
    };
  }

  private static boolean isUnsettled(State state) {
    return state == State.INCOMING || state == State.OUTGOING;
  }

  /** The notices are rows of the shard, and leave it within seconds. */
  private static void requireNoRescueNotice(MutableTables project) {
    if (project
        .withProject(ShardView.SHARD_TABLES_ID)
        .findFirst(
            ShardView.QUEUED_RESCUE_NOTICES, Key.of(project.projectId()), ScanOrder.ASCENDING)
        .isPresent()) {
      throw new RefusedException(
          Code.CONFLICT, "project %d has undelivered notices".formatted(project.projectId()));
    }
  }

  /** Enters a project in all of the shard's indexes, or removes it from them. */
  public static void setIndexed(MutableTables project, boolean indexed) {
    LogRetention.setIndexed(project, indexed);
    RequestTable.setIndexed(project, indexed);
    ReviewShardIndexes.setIndexed(project, indexed);
    PendingClaims.setIndexed(project, indexed);
  }

  private static void putPlacement(MutableTables shard, ProjectPlacement placement) {
    Key key = Key.of(placement.getProjectId());
    shard.put(PLACEMENTS, key, placement);
    shard.putOrDelete(UNSETTLED, key, placement, isUnsettled(placement.getState()));
  }
}
