package dev.legate.core.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.PruneWatch;
import dev.legate.core.proto.StoredFile;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lets a prune commit in a project whose log never stands still. A plan holds every stored object
 * that reaches one of its objects, so a later record can need one only by naming one directly.
 */
public final class PruneWatches {
  /** Each record rewrites the watch, and a planner that fails never ends it. */
  private static final int MAX_WATCHED_ID_COUNT = 1024;

  private PruneWatches() {}

  /** Streams the raw IDs of the objects that a record keeps, apart from those in pack files. */
  public static Stream<ByteString> streamRootIds(ProjectRecord record, ObjectPayload payload) {
    return Stream.of(
            Records.flatten(record)
                .flatMap(part -> part.getChangesList().stream())
                .map(change -> change.getRef().getOldId())
                .filter(id -> !id.isEmpty())
                .map(ByteString::fromHex),
            Records.listTipIds(record).stream().map(ByteString::fromHex),
            payload.getRequiredIdsList().stream(),
            payload.getObjectsList().stream().map(InlineObject::getId))
        .flatMap(Function.identity());
  }

  /**
   * Adds a record to the watch of {@code state}, or ends the watch if it cannot list the objects.
   */
  static void addRecord(LogState.Builder state, ProjectRecord record, ObjectPayload payload) {
    if (!state.hasPruneWatch()) {
      return;
    }
    PruneWatch.Builder watch = state.getPruneWatchBuilder();
    streamRootIds(record, payload).distinct().forEach(watch::addObjectIds);
    if (watch.getObjectIdsCount() > MAX_WATCHED_ID_COUNT
        || payload.getFilesList().stream()
            .anyMatch(file -> file.getKind() != StoredFile.Kind.LFS)) {
      state.clearPruneWatch();
    }
  }

  /** Returns whether no record after the plan's position can need one of its objects. */
  static boolean isPlanCurrent(LogState state, PruneObjects plan) {
    PruneWatch watch = state.getPruneWatch();
    return state.getPosition() == plan.getExpectedLogPosition()
        || (state.hasPruneWatch()
            && watch.getStartPosition() <= plan.getExpectedLogPosition()
            && plan.getObjectIdsList().stream()
                .noneMatch(Set.copyOf(watch.getObjectIdsList())::contains));
  }
}
