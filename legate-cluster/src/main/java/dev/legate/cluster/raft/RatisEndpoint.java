package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.raft.PeerRequest.Operation;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one member's Raft messages in both directions, subject to its {@link RecoveryGuard}. */
final class RatisEndpoint implements ServerFactory, RaftServerRpc {
  private static final Logger logger = LoggerFactory.getLogger(RatisEndpoint.class);

  private final ConsensusNode consensus;
  private final int groupId;
  private final RecoveryGuard guard;
  private final RatisStateMachine stateMachine;
  private final ExclusionLog exclusionLog;
  private final LeaderContact leaderContact;
  private final CommitLearner commitLearner = new CommitLearner(this::advanceCommitIndex);
  private final RetainedSignal applierSignal = new RetainedSignal();
  private final Set<FollowerAppender> appenders = ConcurrentHashMap.newKeySet();
  private final Semaphore appendPermit = new Semaphore(1);
  private volatile boolean draining;
  private volatile boolean snapshotRequired;

  RatisEndpoint(
      ConsensusNode consensus,
      int groupId,
      RecoveryGuard guard,
      RatisStateMachine stateMachine,
      ExclusionLog exclusionLog) {
    this.consensus = consensus;
    this.groupId = groupId;
    this.guard = guard;
    this.stateMachine = stateMachine;
    this.exclusionLog = exclusionLog;
    leaderContact = new LeaderContact(consensus, groupId);
  }

  CompletableFuture<byte[]> receiveEntries(ByteString content) throws IOException {
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.parseFrom(content.asReadOnlyByteBuffer());
    long termFloor = guard.findTermFloor().orElseThrow(this::createRecoveringException);
    if (request.getLeaderTerm() < termFloor) {
      return CompletableFuture.completedFuture(
          AppendEntriesReplyProto.newBuilder()
              .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
              .setTerm(termFloor)
              .build()
              .toByteArray());
    }
    leaderContact.recordRequest(request.getLeaderTerm());
    // Ratis acknowledges at once any entry that is already in its cache. So a repeated request
    // must wait for the flush of the first, and must fail if that flush did.
    if (!Uninterruptibles.tryAcquireUninterruptibly(appendPermit, ConsensusNode.CALL_TIMEOUT)) {
      throw new IOException("earlier entries are still being flushed");
    }
    try {
      stateMachine.requireNoFailure();
      return ((RaftServerAsynchronousProtocol) stateMachine.getDivision())
          .appendEntriesAsync(request)
          .thenApply(reply -> finishAppend(request, reply))
          .whenComplete((_, _) -> appendPermit.release());
    } catch (IOException | RuntimeException e) {
      appendPermit.release();
      throw e;
    }
  }

  byte[] receiveVoteRequest(ByteString content) throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.parseFrom(content.asReadOnlyByteBuffer());
    requireVotePermitted(request);
    return ((RaftServerProtocol) stateMachine.getDivision()).requestVote(request).toByteArray();
  }

  byte[] receiveElectionRequest(ByteString content) throws IOException {
    requireNotDraining();
    return ((RaftServerProtocol) stateMachine.getDivision())
        .startLeaderElection(
            StartLeaderElectionRequestProto.parseFrom(content.asReadOnlyByteBuffer()))
        .toByteArray();
  }

  byte[] receiveSnapshotNotice(ByteString content) throws IOException {
    // A notice that was overtaken by the snapshot it asks for must not cause another.
    if (stateMachine.getLastAppliedTermIndex().getIndex()
        < Int64Value.parseFrom(content).getValue()) {
      snapshotRequired = true;
    }
    return new byte[0];
  }

  boolean isSnapshotRequired() {
    return snapshotRequired;
  }

  void startDraining() {
    draining = true;
  }

  boolean isDraining() {
    return draining;
  }

  CommitLearner commitLearner() {
    return commitLearner;
  }

  /** Returns the signal on which the thread that applies entries must wait. */
  RetainedSignal applierSignal() {
    return applierSignal;
  }

  void sendDueHeartbeats(Deadline horizon) {
    appenders.forEach(appender -> appender.sendHeartbeatIfDue(horizon));
  }

  void probeSlowFollowers() {
    appenders.forEach(FollowerAppender::probeIfSlow);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    requireNotDraining();
    requireVotePermitted(request);
    exclusionLog.requireVoteRequestPermitted(
        request.getServerRequest().getReplyId().toStringUtf8());
    return RequestVoteReplyProto.parseFrom(
        callPeer(request.getServerRequest(), Operation.REQUEST_VOTE, request.toByteArray()));
  }

  /** Must not block, because Ratis may hold its monitor. It only logs the reply. */
  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    consensus
        .executor()
        .execute(() -> {
          try {
            callPeer(request.getServerRequest(), Operation.START_ELECTION, request.toByteArray());
          } catch (IOException e) {
            logger.info("Shard {}: the successor starts no election: {}", groupId, e.toString());
          }
        });
    return StartLeaderElectionReplyProto.getDefaultInstance();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("FollowerAppender sends entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("A member downloads snapshots while it is closed");
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return new FollowerAppender(
        division, leader, follower, consensus, groupId, exclusionLog, appenders);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new RatisRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(consensus.nodeName(), 0);
  }

  // The node owns the port and the connections, which all of its groups share.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception exception, boolean reconnect) {}

  @Override
  public void close() {}

  private byte[] finishAppend(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    if (reply.getServerReply().getSuccess()) {
      long lastIndex =
          (request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1)
              + request.getEntriesCount();
      checkState(
          stateMachine.getDivision().getRaftLog().getFlushIndex() >= lastIndex,
          "entry %s is not durable",
          lastIndex);
      try {
        stateMachine.syncAfterTruncation(lastIndex);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      commitLearner.recordAcknowledgement(request.getLeaderTerm(), lastIndex);
    }
    leaderContact.recordReply(
        request.getServerRequest().getRequestorId().toStringUtf8(), request.getLeaderTerm());
    return reply.toByteArray();
  }

  private void advanceCommitIndex(long index) {
    RaftServer.Division division = stateMachine.getDivision();
    RaftLog log = division.getRaftLog();
    if (index > log.getLastCommittedIndex()
        && log.updateCommitIndex(
            index, division.getInfo().getCurrentTerm(), /* isLeader= */ false)) {
      applierSignal.signal();
    }
  }

  @CanIgnoreReturnValue
  private byte[] callPeer(RaftRpcRequestProto header, Operation operation, byte[] content)
      throws IOException {
    return PeerClient.awaitReply(
        consensus
            .router()
            .startCall(
                header.getReplyId().toStringUtf8(),
                new PeerRequest(operation, groupId, content),
                ConsensusNode.CALL_TIMEOUT,
                () -> false));
  }

  private void requireVotePermitted(RequestVoteRequestProto request) throws IOException {
    stateMachine.requireNoFailure();
    LogPosition lastEntry =
        new LogPosition(
            request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
    boolean permitted =
        request.getPreVote()
            ? guard.permitsPreVote(lastEntry)
            : guard.permitsVote(request.getCandidateTerm(), lastEntry);
    if (!permitted) {
      throw createRecoveringException();
    }
    if (request.getPreVote() && leaderContact.isLeaderPresumedAlive()) {
      throw new IOException("the leader is within the election timeout");
    }
  }

  private IOException createRecoveringException() {
    return new IOException("recovering: " + guard.getWaitReason());
  }

  private void requireNotDraining() throws IOException {
    if (draining) {
      throw new IOException(consensus.nodeName() + " is stopping");
    }
  }
}
