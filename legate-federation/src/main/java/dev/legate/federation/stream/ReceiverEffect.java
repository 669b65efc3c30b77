package dev.legate.federation.stream;

import com.google.protobuf.Empty;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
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
   * Waits for {@code filesInFlight}, and makes those of {@code files} that this node has durable in
   * the shard.
   */
  record StoreContent(
      long projectId,
      List<StoredFile> files,
      List<StoredFile> filesInFlight,
      boolean backlog,
      CompletableFuture<Empty> result)
      implements ReceiverEffect {}

  /** Commits the commands in order, and in one log entry if they fit. */
  record Commit(
      List<Command> commands, boolean yieldsToUsers, CompletableFuture<List<CommandResult>> result)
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
