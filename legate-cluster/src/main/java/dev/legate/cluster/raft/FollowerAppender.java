package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.raft.PeerRequest.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's log to one follower, one request at a time, so entries batch up under load.
 *
 * <p>Whichever thread makes a request due also sends it. The appender's own thread sends only what
 * may have to be read from the disk.
 *
 * <p>Unlike Ratis's appenders it accepts that a follower can lose entries which it acknowledged.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger logger = LoggerFactory.getLogger(FollowerAppender.class);
  private static final int TARGET_REQUEST_BYTES = 1 << 20;

  /** Entries further behind the end of the log may have left its cache. */
  private static final int MAX_CACHED_LAG_ENTRIES = 64;

  private final ConsensusNode consensus;
  private final int groupId;
  private final ExclusionLog exclusionLog;
  private final String followerName;
  private final Duration heartbeatInterval;
  private final Set<FollowerAppender> runningAppenders;
  private final AtomicBoolean probing = new AtomicBoolean();
  private final RetainedSignal signal = new RetainedSignal();

  /**
   * Held from the start of a request until its reply is processed, and before the appender runs.
   */
  private final AtomicBoolean busy = new AtomicBoolean(true);

  private volatile Deadline nextRetry = Deadline.after(Duration.ZERO);
  private volatile Deadline nextHeartbeat = Deadline.after(Duration.ZERO);
  private volatile long sentCommitIndex = RaftLog.INVALID_LOG_INDEX;
  private boolean reachable = true;

  /** False while the follower's position is a guess, when requests carry no entries. */
  private volatile boolean positionKnown = true;

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      ConsensusNode consensus,
      int groupId,
      ExclusionLog exclusionLog,
      Set<FollowerAppender> runningAppenders) {
    super(division, leader, follower);
    this.consensus = consensus;
    this.groupId = groupId;
    this.exclusionLog = exclusionLog;
    this.runningAppenders = runningAppenders;
    followerName = follower.getId().toString();
    heartbeatInterval = consensus.electionTimeout().getHeartbeatInterval();
  }

  @Override
  public void run() throws InterruptedException {
    markFollowerAlive();
    runningAppenders.add(this);
    try {
      // Ratis admits a new member only after this; the member fetched a snapshot before it opened.
      getFollower().setAttemptedToInstallSnapshot();
      if (getLeaderState().isFollowerBootstrapping(getFollower())) {
        forgetPosition();
      }
      busy.set(false);
      while (isRunning() && !Thread.currentThread().isInterrupted()) {
        sendIfDue(/* mayReadDisk= */ true);
        signal.await(1, SECONDS);
      }
    } finally {
      runningAppenders.remove(this);
    }
  }

  @Override
  public void notifyLogAppender() {
    sendIfDue(/* mayReadDisk= */ false);
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  String getFollowerName() {
    return followerName;
  }

  /** Sends a heartbeat now if one is due by {@code horizon}. */
  void sendHeartbeatIfDue(Deadline horizon) {
    if (nextHeartbeat.compareTo(horizon) <= 0) {
      nextHeartbeat = Deadline.after(Duration.ZERO);
    }
    if (isHeartbeatDue()) {
      notifyLogAppender();
    }
  }

  /** Keeps a follower that is merely slow, or waiting for its disk, from counting as lost. */
  void probeIfSlow() {
    if (busy.get() && nextHeartbeat.isExpired() && probing.compareAndSet(false, true)) {
      consensus.executor().execute(this::probeFollower);
    }
  }

  private void markFollowerAlive() {
    getFollower().updateLastRpcResponseTime();
  }

  private void probeFollower() {
    try {
      consensus
          .tryFetchStatus(followerName, groupId)
          .filter(status -> status.getLeader().equals(consensus.nodeName()))
          .ifPresent(_ -> markFollowerAlive());
    } finally {
      probing.set(false);
    }
  }

  private boolean isRequestDue() {
    return !positionKnown || hasAppendEntries() || isHeartbeatDue();
  }

  private boolean isHeartbeatDue() {
    // Nodes read their copy of the catalog without asking the leader for the commit index.
    return nextHeartbeat.isExpired()
        || (groupId == SiteCluster.METADATA_SHARD_ID
            && sentCommitIndex < getRaftLog().getLastCommittedIndex());
  }

  private void sendIfDue(boolean mayReadDisk) {
    try {
      if (busy.get() || !nextRetry.isExpired() || !isRunning() || !isRequestDue()) {
        return;
      }
      if (!mayReadDisk
          && getRaftLog().getNextIndex() - getFollower().getNextIndex() > MAX_CACHED_LAG_ENTRIES) {
        signal.signal();
        return;
      }
    } catch (IllegalArgumentException | IllegalStateException e) {
      logger.debug("Shard {}: the log was closed during replication", groupId, e);
      return;
    }
    if (busy.compareAndSet(false, true)) {
      var _ = startRequest().whenComplete((_, failure) -> finishRequest(failure));
    }
  }

  private CompletableFuture<?> startRequest() {
    try {
      long nextIndex = getFollower().getNextIndex();
      TermIndex previous = getPrevious(nextIndex);
      if (nextIndex >= getRaftLog().getStartIndex() && (previous != null || nextIndex == 0)) {
        return sendEntries(nextIndex, previous);
      }
      forgetPosition();
      nextRetry = Deadline.after(heartbeatInterval);
      return callFollower(Operation.REQUIRE_SNAPSHOT, Int64Value.of(nextIndex).toByteArray());
    } catch (RaftLogIOException e) {
      getServer().getStateMachine().event().notifyLogFailed(e, null);
      return CompletableFuture.failedFuture(e);
    } catch (IOException | RuntimeException e) {
      // Ratis asserts that the term is unchanged, which a concurrent step-down can falsify.
      return CompletableFuture.failedFuture(e);
    }
  }

  private void finishRequest(@Nullable Throwable failure) {
    if (failure != null) {
      if (reachable && isRunning()) {
        logger.info(
            "Shard {}: cannot replicate to {}: {}",
            groupId,
            followerName,
            Throwables.getRootCause(failure).toString());
      }
      positionKnown = false;
      nextRetry = Deadline.after(heartbeatInterval);
    } else if (!reachable) {
      logger.info("Shard {}: replicating to {} again", groupId, followerName);
    }
    reachable = failure == null;
    busy.set(false);
    notifyLogAppender();
  }

  private CompletableFuture<?> sendEntries(long nextIndex, @Nullable TermIndex previous)
      throws IOException {
    List<LogEntryProto> entries = positionKnown ? readEntries(nextIndex) : List.of();
    long lastIndex = nextIndex - 1 + entries.size();
    long commitIndex = Math.min(lastIndex, getRaftLog().getLastCommittedIndex());
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(
                getFollower(), entries, previous, CallId.getAndIncrement())
            .toBuilder()
            .setLeaderCommit(commitIndex)
            .clearCommitInfos()
            .build();
    exclusionLog.requireEntriesPermitted(followerName);
    // The log is truncated only after a step-down, so the entries were read in the request's term.
    // Taking Ratis's monitor instead would deadlock with a step-down, which waits for this thread.
    checkState(isRunning(), "the leader has stepped down");
    return callFollower(Operation.APPEND_ENTRIES, request.toByteArray())
        .thenAccept(reply -> {
          try {
            processReply(AppendEntriesReplyProto.parseFrom(reply), lastIndex, commitIndex);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void processReply(AppendEntriesReplyProto reply, long lastIndex, long commitIndex)
      throws IOException {
    markFollowerAlive();
    switch (reply.getResult()) {
      case SUCCESS -> {
        positionKnown = true;
        sentCommitIndex = commitIndex;
        getFollower().updateNextIndex(lastIndex + 1);
        if (getFollower().updateMatchIndex(lastIndex)) {
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
      }
      case INCONSISTENCY -> {
        positionKnown = false;
        if (reply.getNextIndex() <= getFollower().getMatchIndex()) {
          // The follower lost entries. This is the only call that lowers the match index.
          getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        getFollower().setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
      }
      case NOT_LEADER, UNRECOGNIZED -> {
        getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
        throw new IOException("it has reached term " + reply.getTerm());
      }
    }
  }

  private List<LogEntryProto> readEntries(long firstIndex) throws RaftLogIOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long endIndex = getRaftLog().getNextIndex();
    int size = 0;
    for (long index = firstIndex; index < endIndex && size < TARGET_REQUEST_BYTES; index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      size += entry.getSerializedSize();
    }
    return entries;
  }

  private void forgetPosition() {
    positionKnown = false;
    getFollower().setNextIndex(getRaftLog().getNextIndex());
  }

  private CompletableFuture<byte[]> callFollower(Operation operation, byte[] content) {
    nextHeartbeat = Deadline.after(heartbeatInterval);
    return consensus
        .router()
        .startCall(
            followerName,
            new PeerRequest(operation, groupId, content),
            ConsensusNode.CALL_TIMEOUT,
            () -> !isRunning());
  }
}
