package dev.legate.cluster.raft;

import com.google.protobuf.Empty;
import dev.legate.cluster.proto.AppendReply;
import dev.legate.cluster.proto.AppendRequest;
import dev.legate.cluster.proto.LeaderNotice;
import dev.legate.cluster.proto.NodePing;
import dev.legate.cluster.proto.NodePingReply;
import dev.legate.cluster.proto.VoteReply;
import dev.legate.cluster.proto.VoteRequest;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Passes what other nodes send to one member, on the threads that read it. */
final class MessageReceiver {
  private final MemberRunner runner;
  private final long lineage;
  private final LogApplier applier;
  private final ApplyTrigger applyTrigger;
  private final LeaderContact leaderContact;
  private final Executor executor;

  MessageReceiver(
      MemberRunner runner,
      long lineage,
      LogApplier applier,
      ApplyTrigger applyTrigger,
      LeaderContact leaderContact,
      Executor executor) {
    this.runner = runner;
    this.lineage = lineage;
    this.applier = applier;
    this.applyTrigger = applyTrigger;
    this.leaderContact = leaderContact;
    this.executor = executor;
  }

  AppendReply receiveAppend(AppendRequest request) throws IOException {
    if (request.getLineage() == lineage) {
      leaderContact.recordContact(request.getLeader(), request.getTerm());
    }
    return runner.callStepAndSync(member -> member.receiveAppend(request));
  }

  /** Returns empty if the member takes no part in the group at present. */
  Optional<NodePingReply.Group> receiveHeartbeat(String leader, NodePing.Group heartbeat) {
    try {
      NodePingReply.Group reply =
          runner.callStep(member -> member.receiveHeartbeat(leader, heartbeat));
      leaderContact.recordContact(leader, heartbeat.getTerm());
      applyTrigger.requestThrough(runner.getState().commitIndex());
      return Optional.of(reply);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  void receiveHeartbeatReply(String follower, NodePingReply.Group reply) {
    runner.runStep(member -> member.receiveHeartbeatReply(follower, reply));
  }

  VoteReply receiveVoteRequest(VoteRequest request) throws IOException {
    if (!request.getPreVote()) {
      return runner.callStepAndSync(member -> member.receiveVoteRequest(request));
    }
    VoteReply reply = runner.callStep(member -> member.receiveVoteRequest(request));
    return reply.toBuilder()
        .setGranted(reply.getGranted() && !leaderContact.isLeaderPresumedAlive())
        .build();
  }

  Empty receiveElectionRequest(LeaderNotice notice) throws IOException {
    return runner.callStep(member -> {
      member.receiveElectionRequest(notice);
      return Empty.getDefaultInstance();
    });
  }

  Empty receiveSnapshotNotice(LeaderNotice notice) {
    // A notice that was overtaken by the snapshot it asks for must not cause another.
    if (notice.getLineage() == lineage
        && applier.getAppliedPosition().index() < notice.getNextIndex()) {
      runner.stop(new SnapshotRequiredException("The leader has purged the next entry", null));
    }
    return Empty.getDefaultInstance();
  }

  /** Takes a commit index from a leader's reply to a read or a proposal. */
  void receiveCommit(long leaderLineage, long term, long index) {
    if (leaderLineage != lineage) {
      return;
    }
    applyTrigger.requestThrough(index);
    if (index <= runner.getState().commitIndex()) {
      return;
    }
    // A reply that arrives before its caller waits for it is processed by that caller.
    Executor platformThread = Thread.currentThread().isVirtual() ? executor : Runnable::run;
    platformThread.execute(() -> runner.runStep(member -> member.recordCommit(term, index)));
  }
}
