package dev.legate.cluster.raft;

import com.google.common.base.Throwables;
import com.google.protobuf.MessageLite;
import dev.legate.cluster.proto.AppendReply;
import dev.legate.cluster.proto.AppendRequest;
import dev.legate.cluster.proto.LeaderNotice;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.cluster.proto.VoteReply;
import dev.legate.cluster.proto.VoteRequest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one member's messages without blocking, and passes the replies back to it. */
final class MessageSender {
  private static final Logger logger = LoggerFactory.getLogger(MessageSender.class);

  private final int groupId;
  private final MemberRunner runner;
  private final PeerRouter router;
  private final Executor executor;
  private final Set<String> unreachableFollowers = ConcurrentHashMap.newKeySet();

  MessageSender(int groupId, MemberRunner runner, PeerRouter router, Executor executor) {
    this.groupId = groupId;
    this.runner = runner;
    this.router = router;
    this.executor = executor;
  }

  void sendMessage(RaftMessage message) {
    var _ =
        switch (message) {
          case RaftMessage.Append(
                  String node,
                  AppendRequest request,
                  OptionalLong lastStoredIndex) ->
              lastStoredIndex.isEmpty()
                  ? sendEntries(node, request)
                  : CompletableFuture.runAsync(
                      () -> sendStoredEntries(node, request, lastStoredIndex.getAsLong()),
                      executor);
          case RaftMessage.RequestVote(String node, VoteRequest request) ->
              startCall(node, PeerRequest.Operation.REQUEST_VOTE, request)
                  .thenApply(encoded -> PeerReply.parseContent(VoteReply.parser(), encoded))
                  .thenAccept(reply ->
                      runner.runStep(member -> member.receiveVoteReply(node, request, reply)));
          case RaftMessage.StartElection(String node, LeaderNotice notice) ->
              startCall(node, PeerRequest.Operation.START_ELECTION, notice);
          case RaftMessage.RequireSnapshot(String node, LeaderNotice notice) ->
              startCall(node, PeerRequest.Operation.REQUIRE_SNAPSHOT, notice);
        };
  }

  private void sendStoredEntries(String node, AppendRequest request, long maxIndex) {
    try {
      List<RaftEntry> entries = runner.readStored(request.getPreviousIndex() + 1, maxIndex);
      // A log is truncated only in a later term.
      if (runner.getState().term() == request.getTerm()) {
        var _ = sendEntries(node, request.toBuilder().addAllEntries(entries).build());
      }
    } catch (IOException e) {
      recordFailure(node, request, e);
    }
  }

  private CompletableFuture<?> sendEntries(String node, AppendRequest request) {
    return startCall(node, PeerRequest.Operation.APPEND_ENTRIES, request)
        .thenApply(encoded -> PeerReply.parseContent(AppendReply.parser(), encoded))
        .whenComplete((reply, failure) -> {
          if (failure != null) {
            recordFailure(node, request, failure);
            return;
          }
          runner.runStep(member -> member.receiveAppendReply(node, request, Optional.of(reply)));
          if (unreachableFollowers.remove(node)) {
            logger.info("Shard {}: replicating to {} again", groupId, node);
          }
        });
  }

  private void recordFailure(String node, AppendRequest request, Throwable failure) {
    runner.runStep(member -> member.receiveAppendReply(node, request, Optional.empty()));
    if (runner.findFailure().isEmpty() && unreachableFollowers.add(node)) {
      logger.info(
          "Shard {}: cannot replicate to {}: {}",
          groupId,
          node,
          Throwables.getRootCause(failure).toString());
    }
  }

  private CompletableFuture<byte[]> startCall(
      String node, PeerRequest.Operation operation, MessageLite content) {
    return router.startCall(
        node,
        new PeerRequest(operation, groupId, content.toByteArray()),
        ConsensusNode.CALL_TIMEOUT,
        () -> false);
  }
}
