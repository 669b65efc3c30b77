package dev.legate.cluster.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.legate.cluster.concurrent.Deadline;
import org.jspecify.annotations.Nullable;

/** Tells a follower whether its leader is lost or merely late. */
final class LeaderContact {
  private record Contact(String leader, long term, long nanoTime) {}

  private final ConsensusNode consensus;
  private final int groupId;
  private final ElectionTimeout timeout;
  private volatile @Nullable Contact latest;

  /** A leader that was replaced while it was late shows its delay only afterwards. */
  private volatile @Nullable Contact latestOfPreviousTerm;

  LeaderContact(ConsensusNode consensus, int groupId) {
    this.consensus = consensus;
    this.groupId = groupId;
    timeout = consensus.electionTimeout();
  }

  /** Records a message from the leader of {@code term}, and measures its delay. */
  void recordContact(String leader, long term) {
    Contact contact = latest;
    if (contact != null && contact.term() > term) {
      contact = latestOfPreviousTerm;
    }
    if (contact != null && contact.term() == term) {
      timeout.recordDelay(
          System.nanoTime() - contact.nanoTime() - Heartbeats.TICK_INTERVAL.toNanos());
    }
    Contact previous = latest;
    if (previous != null && previous.term() < term) {
      latestOfPreviousTerm = previous;
    }
    if (previous == null || previous.term() <= term) {
      latest = new Contact(leader, term, System.nanoTime());
    }
  }

  /** Returns whether the leader is within the election timeout, and not known to have stopped. */
  boolean isLeaderPresumedAlive() {
    Contact contact = latest;
    if (contact == null) {
      return false;
    }
    Deadline lostAt = new Deadline(contact.nanoTime() + timeout.getCurrent().toNanos());
    // A killed process refuses the connection at once, whereas a starved one leaves it waiting.
    return !lostAt.isExpired()
        && consensus
            .requestStatus(contact.leader(), groupId)
            .thenApply(status ->
                status.filter(found -> found.getLeader().equals(contact.leader())).isPresent())
            .completeOnTimeout(true, Heartbeats.TICK_INTERVAL.toNanos(), NANOSECONDS)
            .join()
        && !lostAt.isExpired();
  }
}
