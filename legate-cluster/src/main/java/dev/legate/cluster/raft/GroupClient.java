package dev.legate.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.SharedCall;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ProposalReply;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reaches a group's leader from any node of the site, through elections. */
public final class GroupClient {
  private static final Logger logger = LoggerFactory.getLogger(GroupClient.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(5);

  /** How long a read waits for one peer before it asks all members. */
  private static final Duration FIRST_PEER_TIMEOUT = Duration.ofMillis(15);

  private final ConsensusNode consensus;
  private final int groupId;

  private final SharedCall<Optional<MemberStatus>> confirmation;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile Optional<String> confirmedLeader = Optional.empty();
  private volatile Optional<List<String>> confirmedMembers = Optional.empty();
  private volatile Optional<String> fastestPeer = Optional.empty();
  private volatile boolean ledByOtherLineage;

  /** Set while polls find no leader. Once it expires, callers wait for only one more poll. */
  private volatile Optional<Deadline> outageDeadline = Optional.empty();

  public GroupClient(ConsensusNode consensus, int groupId) {
    this.consensus = consensus;
    this.groupId = groupId;
    this.confirmation =
        new SharedCall<>(
            () -> supplyAsync(this::pollForLeader, consensus.executor()), consensus.executor());
  }

  /** Returns the last known leader, without blocking. */
  public Optional<String> findLeader() {
    return findLeaderOfLocalMember().or(() -> confirmedLeader);
  }

  /** Returns whether the group has had no leader for longer than the request timeout. */
  public boolean isInOutage() {
    return outageDeadline.filter(Deadline::isExpired).isPresent();
  }

  /** Returns whether the last leader that a quorum confirmed is not of the local copy's lineage. */
  public boolean isLedByOtherLineage() {
    return ledByOtherLineage;
  }

  /**
   * Returns the status of a leader that a quorum confirmed after this call began, or empty at the
   * deadline. Its term and commit index are the read index of a linearizable read.
   *
   * <p>A member needs one round trip, because it counts towards the quorum itself.
   */
  public Optional<MemberStatus> confirmLeader(Deadline deadline) {
    try {
      CompletableFuture<Optional<MemberStatus>> direct = confirmWithOnePeer();
      Optional<MemberStatus> leader = limitFirstPeerWait(direct).get();
      while (leader.isEmpty() && !deadline.isExpired()) {
        CompletableFuture<Optional<MemberStatus>> poll = confirmation.startOrJoin();
        var _ = direct.thenAccept(late -> late.ifPresent(_ -> poll.complete(late)));
        leader = poll.get(deadline.getRemaining().toNanos(), NANOSECONDS);
        if (isInOutage()) {
          break;
        }
      }
      return leader;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (TimeoutException e) {
      logger.debug("No leader was confirmed: groupId={}", groupId);
    } catch (ExecutionException e) {
      throw new IllegalStateException("Cannot confirm the leader: groupId=" + groupId, e);
    }
    return Optional.empty();
  }

  /**
   * Returns the leader, or else a recovered member that has applied {@code minimumIndex}. A group
   * whose followers all need a snapshot has no leader until one of them has got it, and a node that
   * has yet to copy the topology may not know the addresses of a quorum.
   */
  public Optional<MemberStatus> findCatchUpSource(long minimumIndex) {
    Predicate<MemberStatus> isAhead =
        status ->
            status.getRecovered()
                && status.getAppliedIndex() >= minimumIndex
                && consensus.acceptsLineage(groupId, status.getLineage());
    // Downloads are not relayed.
    Predicate<String> isDirect =
        node ->
            consensus.health().findRelay(node).isEmpty()
                && !consensus.health().isRpcUnreachable(node);
    return pollForLeader()
        .filter(leader -> isDirect.test(leader.getNode()))
        .or(() ->
            consensus.peers().listExpectedMembers(groupId).stream()
                .filter(isDirect)
                .flatMap(node -> consensus.tryFetchStatus(node, groupId).stream())
                .filter(isAhead)
                .max(
                    Comparator.comparingLong(MemberStatus::getLastTerm)
                        .thenComparingLong(MemberStatus::getAppliedIndex)));
  }

  /** Updates {@link #findLeader} in the background, unless heartbeats already keep it current. */
  public void refreshLeader() {
    if ((findLeaderOfLocalMember().isEmpty() || outageDeadline.isPresent())
        && refreshing.compareAndSet(false, true)) {
      consensus
          .executor()
          .execute(() -> {
            try {
              if (!isStillLeading()) {
                pollForLeader();
              }
            } finally {
              refreshing.set(false);
            }
          });
    }
  }

  /**
   * Proposes {@code content} until it commits or the deadline passes. It may commit more than once.
   * The outcome is {@code NOT_ACCEPTED} only if that of every attempt was. What depends on the
   * result must not block.
   */
  public CompletableFuture<ProposalReply> propose(byte[] content, Deadline deadline) {
    return findLeader()
        .filter(_ -> !deadline.isExpired())
        .map(leader -> proposeTo(leader, content, deadline))
        .orElseGet(() -> completedFuture(Proposals.NOT_ACCEPTED))
        .thenCompose(reply ->
            reply.getOutcome() == ProposalReply.Outcome.COMMITTED
                ? completedFuture(reply)
                : supplyAsync(() -> retryProposal(content, reply, deadline), consensus.executor()));
  }

  private ProposalReply retryProposal(byte[] content, ProposalReply firstReply, Deadline deadline) {
    ProposalReply result = firstReply;
    while (result.getOutcome() != ProposalReply.Outcome.COMMITTED) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      Optional<MemberStatus> leader = confirmLeader(deadline);
      if (leader.isEmpty() || deadline.isExpired()) {
        break;
      }
      ProposalReply reply = proposeTo(leader.get().getNode(), content, deadline).join();
      if (reply.getOutcome() != ProposalReply.Outcome.NOT_ACCEPTED) {
        result = reply;
      }
    }
    return result;
  }

  private CompletableFuture<ProposalReply> proposeTo(
      String leader, byte[] content, Deadline deadline) {
    if (leader.equals(consensus.nodeName())) {
      return consensus
          .timeouts()
          .completeAtDeadline(proposeLocally(content), deadline, Proposals.UNKNOWN);
    }
    PeerRequest request = new PeerRequest(PeerRequest.Operation.PROPOSE, groupId, content);
    Duration timeout = Comparators.min(deadline.getRemaining(), ConsensusNode.CALL_TIMEOUT);
    return consensus
        .router()
        .startCall(leader, request, timeout, () -> isReplaced(leader))
        .thenApply(encoded -> {
          ProposalReply reply = PeerReply.parseContent(ProposalReply.parser(), encoded);
          if (reply.getOutcome() == ProposalReply.Outcome.COMMITTED) {
            consensus.recordCommit(groupId, reply.getLineage(), reply.getTerm(), reply.getIndex());
          }
          return reply;
        })
        .exceptionally(failure -> {
          logger.debug("Proposal to {} was interrupted: groupId={}", leader, groupId, failure);
          return failure.getCause() instanceof PeerClient.NotSentException
              ? Proposals.NOT_ACCEPTED
              : Proposals.UNKNOWN;
        });
  }

  private CompletableFuture<ProposalReply> proposeLocally(byte[] content) {
    return consensus
        .findGroup(groupId)
        .map(group -> group.propose(UnsafeByteOperations.unsafeWrap(content)))
        .orElseGet(() -> completedFuture(Proposals.NOT_ACCEPTED));
  }

  private boolean isReplaced(String leader) {
    refreshLeader();
    return !findLeader().orElse(leader).equals(leader);
  }

  /** Asks only the last known leader, which on a healthy site is a third of a full poll's calls. */
  private boolean isStillLeading() {
    return confirmedLeader
        .map(leader -> consensus.requestStatus(leader, groupId))
        .flatMap(status -> limitFirstPeerWait(status).join())
        .filter(MemberStatus::getLeading)
        .isPresent();
  }

  private CompletableFuture<Optional<MemberStatus>> limitFirstPeerWait(
      CompletableFuture<Optional<MemberStatus>> status) {
    return consensus
        .timeouts()
        .completeAtDeadline(status.copy(), Deadline.after(FIRST_PEER_TIMEOUT), Optional.empty());
  }

  private Optional<String> findLeaderOfLocalMember() {
    return consensus.findGroup(groupId).flatMap(RaftGroup::findLeader);
  }

  /** Asks the one peer whose status probably confirms a leader together with the local member's. */
  private CompletableFuture<Optional<MemberStatus>> confirmWithOnePeer() {
    MemberStatus own =
        consensus
            .findGroup(groupId)
            .map(group -> group.getRoleStatus().build())
            .orElse(MemberStatus.getDefaultInstance());
    if (own.getLeader().isEmpty()) {
      return completedFuture(Optional.empty());
    }
    Optional<MemberStatus> soleMember = evaluateStatuses(Map.of(own.getNode(), own));
    Optional<String> peer =
        own.getLeader().equals(own.getNode())
            ? fastestPeer.filter(consensus.health()::isResponsive)
            : Optional.of(own.getLeader());
    CompletableFuture<Optional<MemberStatus>> leader =
        soleMember.isPresent() || peer.isEmpty()
            ? completedFuture(soleMember)
            : consensus
                .requestStatus(peer.get(), groupId)
                .thenApply(answer ->
                    answer.flatMap(status ->
                        evaluateStatuses(Map.of(own.getNode(), own, status.getNode(), status))));
    return leader.thenApply(found -> found.isPresent() ? recordLeader(found) : found);
  }

  @CanIgnoreReturnValue
  private Optional<MemberStatus> pollForLeader() {
    // The expected members of the metadata shard include every node in the settings.
    List<String> nodes =
        confirmedMembers.orElseGet(() -> consensus.peers().listExpectedMembers(groupId));
    return recordLeader(
        new StatusPoll(consensus, groupId, nodes)
            .pollUntil(this::evaluateStatuses, Deadline.after(Duration.ofSeconds(1))));
  }

  private Optional<MemberStatus> recordLeader(Optional<MemberStatus> leader) {
    confirmedLeader = leader.map(MemberStatus::getNode);
    confirmedMembers = leader.map(MemberStatus::getMembersList);
    outageDeadline =
        leader.isPresent()
            ? Optional.empty()
            : outageDeadline.or(
                () -> Optional.of(Deadline.after(consensus.config().requestTimeout())));
    return leader;
  }

  private Optional<MemberStatus> evaluateStatuses(Map<String, MemberStatus> statuses) {
    Optional<MemberStatus> confirmed = Quorums.findConfirmedLeader(statuses);
    Optional<MemberStatus> leader =
        confirmed.filter(found -> consensus.acceptsLineage(groupId, found.getLineage()));
    if (confirmed.isPresent()) {
      ledByOtherLineage = leader.isEmpty();
    }
    if (leader.isPresent()) {
      fastestPeer =
          statuses.values().stream()
              .filter(MemberStatus::getTermKnown)
              .map(MemberStatus::getNode)
              .filter(node -> !node.equals(consensus.nodeName()))
              .findFirst();
    }
    return leader;
  }
}
