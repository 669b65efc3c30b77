package dev.legate.cluster.raft;

import static java.util.Objects.requireNonNull;

import dev.legate.storage.LogPosition;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;

/**
 * Advances a follower's commit index from the leader's replies to its reads and proposals, so that
 * a commit needs no message of its own.
 *
 * <p>The follower commits only what it has acknowledged to the leader of the reply's term, which is
 * what that leader's next heartbeat would make it do.
 */
final class CommitLearner {
  private final LongConsumer committer;
  private final AtomicReference<LogPosition> committed = new AtomicReference<>(LogPosition.NONE);
  private volatile LogPosition acknowledged = LogPosition.NONE;

  /** Passes commit indexes to {@code committer}, repeatedly and in any order. */
  CommitLearner(LongConsumer committer) {
    this.committer = committer;
  }

  /** Records that the durable log equals that of the leader of {@code term} up to {@code index}. */
  void recordAcknowledgement(long term, long index) {
    acknowledged = new LogPosition(term, index);
    advanceCommitIndex();
  }

  /** Records that {@code index} was committed in {@code term} or earlier. */
  void recordCommit(long term, long index) {
    committed.updateAndGet(known ->
        term > known.term() || (term == known.term() && index > known.index())
            ? new LogPosition(term, index)
            : known);
    advanceCommitIndex();
  }

  private void advanceCommitIndex() {
    LogPosition commit = requireNonNull(committed.get());
    LogPosition acknowledgement = acknowledged;
    if (acknowledgement.term() == commit.term()) {
      committer.accept(Math.min(commit.index(), acknowledgement.index()));
    }
  }
}
