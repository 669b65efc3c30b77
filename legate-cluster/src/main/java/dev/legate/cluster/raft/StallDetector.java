package dev.legate.cluster.raft;

import com.google.common.collect.Comparators;
import dev.legate.cluster.proto.MemberStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the leadership of a member whose disk hangs. A leader commits nothing that it has not synced
 * and acknowledges nothing that it has not applied, yet its heartbeats prevent elections.
 */
final class StallDetector {
  private static final Logger logger = LoggerFactory.getLogger(StallDetector.class);
  private static final Duration POLL_AFTER = Duration.ofMillis(400);

  /**
   * Like {@link #FAIL_AFTER}, it counts only the time for which a quorum is ahead of the leader.
   */
  private static final Duration TRANSFER_AFTER = Duration.ofMillis(400);

  /** A leader refuses a transfer during a change of members. */
  private static final Duration FAIL_AFTER = Duration.ofSeconds(5);

  private final ConsensusNode consensus;
  private final int groupId;
  private final ConsensusGroup group;
  private final Duration checkInterval;
  private final Map<String, MemberStatus> followers = new ConcurrentHashMap<>();
  private final Set<String> stalledFollowers = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean transferring = new AtomicBoolean();
  private long observedAppliedIndex;
  private Duration stall = Duration.ZERO;
  private Duration lag = Duration.ZERO;

  StallDetector(
      ConsensusNode consensus, int groupId, ConsensusGroup group, Duration checkInterval) {
    this.consensus = consensus;
    this.groupId = groupId;
    this.group = group;
    this.checkInterval = checkInterval;
  }

  /** Returns a failure that must stop the member, once transfers of leadership have not helped. */
  Optional<IOException> checkProgress(MemberState own, long appliedIndex) {
    boolean stalled =
        own.leader().equals(consensus.nodeName())
            && appliedIndex == observedAppliedIndex
            && appliedIndex < own.lastEntry().index();
    observedAppliedIndex = appliedIndex;
    // Counting intervals, unlike reading a clock, does not mistake a paused process for a stall.
    stall = stalled ? stall.plus(checkInterval) : Duration.ZERO;
    if (stall.compareTo(POLL_AFTER) < 0) {
      lag = Duration.ZERO;
      followers.clear();
      return Optional.empty();
    }
    for (String node : own.membership().listVoters()) {
      consensus.requestStatus(node, groupId, this::recordStatus);
    }
    List<String> successors =
        followers.values().stream()
            .filter(status -> isAhead(status, own.durableIndex(), appliedIndex))
            .map(MemberStatus::getNode)
            .filter(node -> !stalledFollowers.contains(node))
            .toList();
    // Without a working quorum elsewhere, as when all disks are slow, no leader would do better.
    lag = own.membership().isQuorum(successors::contains) ? lag.plus(checkInterval) : Duration.ZERO;
    if (lag.compareTo(FAIL_AFTER) > 0) {
      return Optional.of(new IOException("The disk has stored no entry for " + stall));
    }
    if (lag.compareTo(Comparators.max(TRANSFER_AFTER, consensus.getElectionTimeout())) >= 0
        && transferring.compareAndSet(false, true)) {
      consensus.executor().execute(() -> transferLeadership(successors.getFirst()));
    }
    return Optional.empty();
  }

  /**
   * A follower whose disk hung later than the leader's is ahead, but could not even serve reads.
   */
  private void recordStatus(MemberStatus status) {
    MemberStatus previous = followers.put(status.getNode(), status);
    if (previous != null && status.getFlushIndex() < previous.getLastIndex()) {
      stalledFollowers.add(status.getNode());
    } else {
      stalledFollowers.remove(status.getNode());
    }
  }

  private boolean isAhead(MemberStatus follower, long durableIndex, long appliedIndex) {
    return !follower.getNode().equals(consensus.nodeName())
        && follower.getRecovered()
        && (follower.getFlushIndex() > durableIndex || follower.getAppliedIndex() > appliedIndex);
  }

  private void transferLeadership(String successor) {
    try {
      logger.warn("Shard {}: the disk has stalled, so {} is asked to lead", groupId, successor);
      group.transferLeadership(successor);
    } catch (IOException e) {
      // This includes success, if the disk keeps this member from recording the new term.
      logger.debug("Shard {}: the transfer to {} has no result", groupId, successor, e);
    } finally {
      transferring.set(false);
    }
  }
}
