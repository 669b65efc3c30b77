package dev.legate.federation.stream;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.proto.DeliveryResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * I/O that a {@link Receiver} asks of its driver. Completing {@code result}, normally or not, is an
 * event of the receiver, and must not overlap with another.
 */
public sealed interface ReceiverEffect {
  CompletableFuture<?> result();

  /**
   * Waits for {@code filesInFlight}, and makes the files that this node has of {@code payloads}
   * durable in the shard. The result has equivalent payloads, in which the blobs of backlog may
   * have moved to a pack.
   */
  record StoreContent(
      long projectId,
      List<ObjectPayload> payloads,
      List<StoredFile> filesInFlight,
      boolean backlog,
      CompletableFuture<List<ObjectPayload>> result)
      implements ReceiverEffect {}

  /** Commits the commands in order, and in one log entry if they fit. */
  record Commit(List<Command> commands, CompletableFuture<List<CommandResult>> result)
      implements ReceiverEffect {}

  /** Reads linearizably, because a sender takes a position that is too low for a rollback. */
  record ReadPosition(long projectId, CompletableFuture<DeliveryResult> result)
      implements ReceiverEffect {
    public static DeliveryResult describePosition(ProjectView view) {
      LogState log = view.log().state();
      DeliveryResult.Builder result =
          DeliveryResult.newBuilder()
              .setApplied(log.getApplied())
              .setSnapshotIncomplete(log.getNextSnapshotChunk() > 0);
      if (log.hasSnapshotVector()) {
        result.setSnapshotHistory(log.getSnapshotHistory());
      }
      return result.build();
    }
  }
}
