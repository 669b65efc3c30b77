package dev.legate.cluster.raft;

import dev.legate.cluster.proto.Exclusion;
import java.util.List;
import java.util.Optional;

/** What a member may do, given the last {@link Exclusion} in its log, committed or not. */
final class ExclusionRules {
  private ExclusionRules() {}

  /** Returns the phase after {@code current}, which excludes {@code member} if it is the first. */
  static Exclusion createNextPhase(Exclusion current, String member) {
    return switch (current.getPhase()) {
      case INCLUDED ->
          Exclusion.newBuilder().setPhase(Exclusion.Phase.EXCLUDED).setMember(member).build();
      case EXCLUDED -> current.toBuilder().setPhase(Exclusion.Phase.CONFIRMED).build();
      case CONFIRMED -> current.toBuilder().setPhase(Exclusion.Phase.REVOKED).build();
      case REVOKED, UNRECOGNIZED -> Exclusion.getDefaultInstance();
    };
  }

  static boolean permitsEntries(Exclusion current, String follower) {
    return !current.getMember().equals(follower);
  }

  static boolean permitsVoteRequest(Exclusion current, String candidate, String voter) {
    // A snapshot can give the excluded member a log that is new enough to win.
    return permitsEntries(current, voter)
        && (!current.getMember().equals(candidate)
            || current.getPhase() == Exclusion.Phase.REVOKED);
  }

  /**
   * Returns the votes that {@code candidate} needs besides a quorum. A voter that forgets its vote
   * may not ask a node that is joining or leaving, so such a candidate cannot be the witness.
   */
  static List<String> listRequiredVoters(
      Exclusion current, Membership membership, String candidate) {
    String skippable = findSkippableMember(current).orElse("");
    return membership.isFullMember(candidate)
        ? List.of()
        : membership.listVoters().stream().filter(member -> !member.equals(skippable)).toList();
  }

  /**
   * Returns the member that witnessed no promise, if {@code newest} ends the newest reported log.
   */
  static Optional<String> findSkippableMember(Exclusion newest) {
    return newest.getPhase() == Exclusion.Phase.CONFIRMED
        ? Optional.of(newest.getMember())
        : Optional.empty();
  }
}
