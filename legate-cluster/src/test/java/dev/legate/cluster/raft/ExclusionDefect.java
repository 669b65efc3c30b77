package dev.legate.cluster.raft;

import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.MemberStatus;
import java.util.List;
import java.util.function.Predicate;

/** A rule that a model leaves out, which must lead to a violation. */
enum ExclusionDefect {
  NONE,
  SKIP_BEFORE_CONFIRMATION,
  SKIP_AFTER_REVOCATION,
  SEND_ENTRIES_TO_EXCLUDED,
  ELECT_EXCLUDED,
  ELECT_NON_MEMBER_BY_MAJORITY,
  COMMIT_AS_NON_MEMBER;

  Exclusion reportExclusion(Exclusion actual) {
    return (this == SKIP_BEFORE_CONFIRMATION && actual.getPhase() == Exclusion.Phase.EXCLUDED)
            || (this == SKIP_AFTER_REVOCATION && actual.getPhase() == Exclusion.Phase.REVOKED)
        ? actual.toBuilder().setPhase(Exclusion.Phase.CONFIRMED).build()
        : actual;
  }

  boolean permitsEntries(Exclusion current, String follower) {
    return this == SEND_ENTRIES_TO_EXCLUDED || ExclusionRules.permitsEntries(current, follower);
  }

  boolean permitsVoteRequest(MemberStatus candidate, String voter) {
    return listRequiredVoters(candidate).contains(voter)
        || (Quorums.listAllMembers(candidate).contains(voter)
            && permitsVoteRequest(candidate.getExclusion(), candidate.getNode(), voter));
  }

  boolean permitsVoteRequest(Exclusion current, String candidate, String voter) {
    return ExclusionRules.permitsVoteRequest(
        current, this == ELECT_EXCLUDED ? "other" : candidate, voter);
  }

  boolean winsElection(MemberStatus candidate, Predicate<String> hasVoted) {
    return Quorums.isQuorum(candidate, hasVoted)
        && listRequiredVoters(candidate).stream().allMatch(hasVoted);
  }

  boolean permitsCommit(MemberStatus leader) {
    return this == COMMIT_AS_NON_MEMBER || getMembership(leader).isFullMember(leader.getNode());
  }

  private List<String> listRequiredVoters(MemberStatus candidate) {
    return this == ELECT_NON_MEMBER_BY_MAJORITY
        ? List.of()
        : ExclusionRules.listRequiredVoters(
            candidate.getExclusion(), getMembership(candidate), candidate.getNode());
  }

  private static Membership getMembership(MemberStatus status) {
    return new Membership(status.getMembersList(), status.getOldMembersList());
  }
}
