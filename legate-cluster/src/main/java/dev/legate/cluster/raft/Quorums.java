package dev.legate.cluster.raft;

import dev.legate.cluster.proto.MemberStatus;
import dev.legate.storage.LogPosition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Majorities and log order, over the statuses of a group's members. */
public final class Quorums {
  /** Raft's order of logs by their last entries. */
  static final Comparator<LogPosition> LOG_ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  private Quorums() {}

  public static boolean isMajority(List<String> members, Predicate<String> supports) {
    int count = 0;
    for (String member : members) {
      count += supports.test(member) ? 1 : 0;
    }
    return count > members.size() / 2;
  }

  /** Returns whether the supporters decide for the membership that {@code status} reports. */
  public static boolean isQuorum(MemberStatus status, Predicate<String> supports) {
    return getMembership(status).isQuorum(supports);
  }

  public static Set<String> listAllMembers(MemberStatus status) {
    return getMembership(status).listVoters();
  }

  /** Returns whether no membership change is in progress. */
  public static boolean hasSettledMembership(MemberStatus status) {
    return status.getOldMembersCount() == 0 && status.getMembershipCommitted();
  }

  static LogPosition getLastEntry(MemberStatus status) {
    return new LogPosition(status.getLastTerm(), status.getLastIndex());
  }

  /**
   * Returns a leader whose term no quorum had left when the earliest of {@code statuses} was taken.
   * Its commit index therefore covers every write acknowledged before that moment.
   */
  static Optional<MemberStatus> findConfirmedLeader(Map<String, MemberStatus> statuses) {
    for (MemberStatus leader : statuses.values()) {
      if (leader.getLeading()
          && isQuorum(leader, node -> confirmsTerm(statuses.get(node), leader))) {
        return Optional.of(leader);
      }
    }
    return Optional.empty();
  }

  private static Membership getMembership(MemberStatus status) {
    return new Membership(status.getMembersList(), status.getOldMembersList());
  }

  private static boolean confirmsTerm(@Nullable MemberStatus status, MemberStatus leader) {
    return status != null
        && status.getLineage() == leader.getLineage()
        && status.getTermKnown()
        && status.getTerm() <= leader.getTerm();
  }
}
