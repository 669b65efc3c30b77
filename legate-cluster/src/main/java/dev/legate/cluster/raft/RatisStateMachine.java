package dev.legate.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.DurableFiles;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries synchronously, and records the first failure of the log or the state.
 */
final class RatisStateMachine extends BaseStateMachine {
  private final LogApplier applier;
  private final LogSegments segments;
  private final LongSupplier inheritedIndex;
  private final @Nullable SnapshotInfo initialState;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile RaftServer.@Nullable Division division;
  private volatile Optional<Path> syncedSegment = Optional.empty();
  private volatile OptionalLong unsyncedTruncationIndex = OptionalLong.empty();

  RatisStateMachine(LogApplier applier, LogSegments segments, LongSupplier inheritedIndex) {
    this.applier = applier;
    this.segments = segments;
    this.inheritedIndex = inheritedIndex;
    LogPosition applied = applier.getAppliedPosition();
    if (applied.equals(LogPosition.NONE)) {
      initialState = null;
    } else {
      initialState = new FileListSnapshotInfo(List.of(), applied.term(), applied.index());
      setLastAppliedTermIndex(initialState.getTermIndex());
    }
  }

  RaftServer.Division getDivision() {
    return requireNonNull(division, "division");
  }

  Optional<Throwable> findFailure() {
    return Optional.ofNullable(failure.get());
  }

  void requireNoFailure() throws IOException {
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IOException("the replica has failed: " + cause, cause);
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    division = server.getDivision(groupId);
  }

  /** Ratis resumes applying after this position. It never takes or installs a snapshot itself. */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return initialState;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    return applyEntry(RatisTypes.getPosition(entry), RatisTypes.getContent(entry))
        .map(result -> Message.valueOf(UnsafeByteOperations.unsafeWrap(result.toByteArray())))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> CompletableFuture.completedFuture(Message.EMPTY));
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    applyEntry(new LogPosition(term, index), ByteString.EMPTY);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    failure.compareAndSet(null, cause);
  }

  /** Runs before each flush of the log. Ratis does not sync the directory of a new segment. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      if (syncedSegment.filter(Files::exists).isEmpty()) {
        DurableFiles.syncDirectory(segments.directory());
        syncedSegment = segments.findOpenSegment();
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> truncate(long logIndex) {
    // The next segment may reuse the name of a deleted one.
    syncedSegment = Optional.empty();
    unsyncedTruncationIndex = OptionalLong.of(logIndex);
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Must run between appends, before {@code flushedIndex} is acknowledged. Ratis calls {@link
   * #truncate} when it queues a truncation, so an earlier write can still mark the old segment as
   * synced, and {@link #flush} then skips a new segment of the same name.
   */
  void syncAfterTruncation(long flushedIndex) throws IOException {
    OptionalLong truncationIndex = unsyncedTruncationIndex;
    if (truncationIndex.isEmpty()) {
      return;
    }
    try {
      DurableFiles.syncDirectory(segments.directory());
    } catch (IOException e) {
      notifyLogFailed(e, null);
      throw e;
    }
    if (flushedIndex >= truncationIndex.getAsLong()) {
      unsyncedTruncationIndex = OptionalLong.empty();
    }
  }

  /**
   * Returns empty after a failure, and skips all later entries. An exception would make Ratis close
   * the member from the applying thread, concurrently with its owner.
   */
  @CanIgnoreReturnValue
  private Optional<ByteString> applyEntry(LogPosition position, ByteString content) {
    if (failure.get() != null) {
      return Optional.empty();
    }
    try {
      // This release lacks the rules by which another member may have evaluated the entry.
      if (position.index() <= inheritedIndex.getAsLong() && applier.hasEarlierFormat(content)) {
        throw new SnapshotRequiredException("An earlier release has applied " + position, null);
      }
      ByteString result = applier.apply(position, content);
      setLastAppliedTermIndex(TermIndex.valueOf(position.term(), position.index()));
      return Optional.of(result);
    } catch (IOException | RuntimeException e) {
      failure.compareAndSet(null, e);
      return Optional.empty();
    }
  }
}
