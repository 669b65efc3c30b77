package dev.legate.cluster.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.raft.PeerRequest.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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
 * <p>Unlike Ratis's appenders it accepts that a follower can lose entries which it acknowledged.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger logger = LoggerFactory.getLogger(FollowerAppender.class);
  private static final int TARGET_REQUEST_BYTES = 1 << 20;

  /** A new commit index waits this long for entries to travel with, unless a read needs it. */
  private static final Duration COMMIT_NOTICE_DELAY = Duration.ofMillis(10);

  private final ConsensusNode consensus;
  private final int groupId;
  private final String followerName;
  private final Duration heartbeatInterval;
  private final Set<FollowerAppender> runningAppenders;
  private final AtomicBoolean probing = new AtomicBoolean();
  private final RetainedSignal signal = new RetainedSignal();
  private volatile boolean waitingForReply;
  private volatile Deadline nextHeartbeat = Deadline.after(Duration.ZERO);
  private final AtomicLong awaitedCommitIndex = new AtomicLong(RaftLog.INVALID_LOG_INDEX);
  private volatile long sentCommitIndex = RaftLog.INVALID_LOG_INDEX;
  private Deadline nextCommitNotice = Deadline.after(Duration.ZERO);
  private boolean reachable = true;

  /** False while the follower's position is a guess, when requests carry no entries. */
  private boolean positionKnown = true;

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      ConsensusNode consensus,
      int groupId,
      Set<FollowerAppender> runningAppenders) {
    super(division, leader, follower);
    this.consensus = consensus;
    this.groupId = groupId;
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
      while (isRunning() && !Thread.currentThread().isInterrupted()) {
        if (isRequestDue()) {
          replicate();
        } else {
          signal.await(getNextRequestTime().getRemaining().toNanos(), NANOSECONDS);
        }
      }
    } catch (IllegalStateException e) {
      // Ratis asserts that the term is unchanged, which a concurrent step-down can falsify.
      if (isRunning()) {
        throw e;
      }
    } finally {
      runningAppenders.remove(this);
    }
  }

  @Override
  public void notifyLogAppender() {
    signal.signal();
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

  void expediteCommit(long commitIndex) {
    if (awaitedCommitIndex.accumulateAndGet(commitIndex, Math::max) > sentCommitIndex) {
      notifyLogAppender();
    }
  }

  /** Keeps a follower that is merely slow, or waiting for its disk, from counting as lost. */
  void probeIfSlow() {
    if (waitingForReply && nextHeartbeat.isExpired() && probing.compareAndSet(false, true)) {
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
    return !positionKnown
        || hasAppendEntries()
        || sentCommitIndex < awaitedCommitIndex.get()
        || getNextRequestTime().isExpired();
  }

  private Deadline getNextRequestTime() {
    return sentCommitIndex < getRaftLog().getLastCommittedIndex()
        ? nextCommitNotice
        : nextHeartbeat;
  }

  private void replicate() throws InterruptedException {
    try {
      long nextIndex = getFollower().getNextIndex();
      TermIndex previous = getPrevious(nextIndex);
      if (nextIndex < getRaftLog().getStartIndex() || (previous == null && nextIndex > 0)) {
        forgetPosition();
        callFollower(Operation.REQUIRE_SNAPSHOT, Int64Value.of(nextIndex).toByteArray());
        Thread.sleep(heartbeatInterval);
      } else {
        sendEntries(nextIndex, previous);
      }
      if (!reachable) {
        reachable = true;
        logger.info("Shard {}: replicating to {} again", groupId, followerName);
      }
    } catch (RaftLogIOException e) {
      getServer().getStateMachine().event().notifyLogFailed(e, null);
      Thread.sleep(heartbeatInterval);
    } catch (IOException e) {
      if (reachable && isRunning()) {
        logger.info("Shard {}: cannot replicate to {}: {}", groupId, followerName, e.toString());
      }
      reachable = false;
      positionKnown = false;
      Thread.sleep(heartbeatInterval);
    }
  }

  private void sendEntries(long nextIndex, @Nullable TermIndex previous) throws IOException {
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
    // The log is truncated only after a step-down, so the entries were read in the request's term.
    // Taking Ratis's monitor instead would deadlock with a step-down, which waits for this thread.
    if (!isRunning()) {
      return;
    }
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            callFollower(Operation.APPEND_ENTRIES, request.toByteArray()));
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

  @CanIgnoreReturnValue
  private byte[] callFollower(Operation operation, byte[] content) throws IOException {
    nextHeartbeat = Deadline.after(heartbeatInterval);
    // Nodes read their copy of the catalog without asking the leader.
    nextCommitNotice =
        Deadline.after(
            groupId == SiteCluster.METADATA_SHARD_ID ? Duration.ZERO : COMMIT_NOTICE_DELAY);
    waitingForReply = true;
    try {
      return consensus
          .client()
          .call(
              followerName,
              new PeerRequest(operation, groupId, content),
              ConsensusNode.CALL_TIMEOUT,
              () -> !isRunning());
    } finally {
      waitingForReply = false;
    }
  }
}
