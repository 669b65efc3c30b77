package dev.legate.cluster.raft;

import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.storage.LogPosition;
import java.util.List;

/**
 * A {@link RaftMember} after one of its steps. {@link MemberStatus} explains the components.
 *
 * @param followers the nodes that get this member's heartbeats
 */
record MemberState(
    long term,
    boolean termKnown,
    boolean recovered,
    String leader,
    boolean leading,
    List<String> followers,
    long commitIndex,
    long durableIndex,
    LogPosition lastEntry,
    Membership membership,
    boolean membershipCommitted,
    Exclusion exclusion) {
  /** A member applies only what its own disk holds. */
  long getApplicableIndex() {
    return Math.min(commitIndex, durableIndex);
  }

  MemberStatus.Builder toStatus(String node) {
    return MemberStatus.newBuilder()
        .setNode(node)
        .setTerm(term)
        .setTermKnown(termKnown)
        .setRecovered(recovered)
        .setLeader(leader)
        .setLeading(leading)
        .setCommitIndex(commitIndex)
        .setFlushIndex(durableIndex)
        .setLastTerm(lastEntry.term())
        .setLastIndex(lastEntry.index())
        .addAllMembers(membership.members())
        .addAllOldMembers(membership.oldMembers())
        .setMembershipCommitted(membershipCommitted)
        .setExclusion(exclusion);
  }
}
