package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ProposalReply;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** This node's member of one Raft group. */
public interface ConsensusGroup extends AutoCloseable {
  MemberStatus getStatus();

  /**
   * Replicates and applies one entry, if this member is the leader. The result has no timeout, and
   * completes on the applying thread.
   */
  CompletableFuture<ProposalReply> propose(ByteString content);

  /**
   * Returns applied entries that follow {@code position}, or empty if the log does not hold that
   * position.
   */
  Optional<List<CommittedEntry>> readEntriesAfter(LogPosition position) throws IOException;

  /** Returns once {@code members} are the committed membership. Leader only. */
  void changeMembers(List<String> members, Duration timeout) throws IOException;

  void transferLeadership(String successor) throws IOException;

  /** Stops this member from standing for election. */
  void startDraining();

  /** Drops entries up to {@code index}, whose effects must be durable elsewhere on this node. */
  void purgeLog(long index) throws IOException;

  /** Like {@link #purgeLog}, without waiting for the last segment to fill. */
  void eraseLog(long index) throws IOException;

  /** Returns what this member is waiting for before it votes, or empty once it has recovered. */
  Optional<String> describeRecovery();

  /** Returns the end of the newest log that this member found among the members before it voted. */
  Optional<LogPosition> findRecoveryFloor();

  /** Returns whether the log cannot bring this member up to date. */
  boolean needsSnapshot();

  /** Returns why this member has stopped working. It must then be closed and opened again. */
  Optional<Throwable> findFailure();

  /**
   * Waits until this member fails, needs a snapshot, or has another role than {@code leading} says,
   * but no longer than {@code timeout}. It may return early.
   */
  void awaitChange(boolean leading, Duration timeout) throws InterruptedException;

  @Override
  void close();
}
