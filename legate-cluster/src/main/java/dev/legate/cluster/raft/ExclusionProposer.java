package dev.legate.cluster.raft;

import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.MemberStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader exclude a member that stays silent, and include it again once it answers. */
final class ExclusionProposer {
  private static final Logger logger = LoggerFactory.getLogger(ExclusionProposer.class);

  /** A firewall can refuse one node's connections, while another still reaches the member. */
  private static final Duration MIN_STOPPED_SILENCE = Duration.ofMillis(300);

  private final ConsensusNode consensus;
  private final int groupId;
  private final MemberRunner runner;
  private final LogApplier applier;
  private final Duration pollDelay;

  /** Counting intervals, unlike reading a clock, does not mistake a paused process for silence. */
  private final Map<String, Duration> silences = new ConcurrentHashMap<>();

  private final Set<String> answeredMembers = ConcurrentHashMap.newKeySet();

  ExclusionProposer(ConsensusNode consensus, int groupId, MemberRunner runner, LogApplier applier) {
    this.consensus = consensus;
    this.groupId = groupId;
    this.runner = runner;
    this.applier = applier;
    pollDelay = consensus.config().exclusionDelay().dividedBy(5);
  }

  void recordAnswer(MemberStatus status) {
    answeredMembers.add(status.getNode());
    silences.remove(status.getNode());
  }

  /** Throws unless {@code members} could commit the end of the exclusion {@code current}. */
  static void requireMajority(List<String> members, Exclusion current) throws IOException {
    if (!hasMajorityWithout(members, current.getMember())) {
      throw new IOException(
          "%s have no majority while %s is excluded".formatted(members, current.getMember()));
    }
  }

  /** Must be called once in each tick, on followers too. */
  void checkMembers(MemberState own) {
    silences.keySet().retainAll(own.membership().members());
    boolean settled = own.exclusion().getPhase() == Exclusion.Phase.INCLUDED;
    for (String member : own.membership().members()) {
      if (!member.equals(consensus.nodeName())) {
        silences.merge(member, Heartbeats.TICK_INTERVAL, Duration::plus);
      }
      if (hasStopped(member)) {
        answeredMembers.remove(member);
      }
      if (own.leading() && (!isAnswering(member) || awaitsAnswer(own, member))) {
        settled = false;
        consensus.requestStatus(member, groupId, this::recordAnswer);
      }
    }
    if (own.leading() && !settled) {
      // Within a step, the state stays true.
      runner.runStep(member ->
          member
              .findLeadership()
              .ifPresent(leadership ->
                  findNextPhase(runner.getState(), leadership)
                      .ifPresent(next -> proposePhase(next, leadership))));
    }
  }

  private Optional<Exclusion> findNextPhase(MemberState own, Leadership leadership) {
    Exclusion current = own.exclusion();
    // An entry of this term, and the previous phase, must have committed.
    if (!own.leading() || !current.equals(applier.getExclusion())) {
      return Optional.empty();
    }
    Optional<String> subject =
        switch (current.getPhase()) {
          case INCLUDED -> findMemberToExclude(own).filter(_ -> !leadership.hasStagedMembers());
          case CONFIRMED ->
              Optional.of(current.getMember())
                  .filter(member ->
                      !own.membership().members().contains(member)
                          || (answeredMembers.contains(member) && isAnswering(member)));
          case EXCLUDED, REVOKED, UNRECOGNIZED -> Optional.of(current.getMember());
        };
    return subject.map(found -> ExclusionRules.createNextPhase(current, found));
  }

  private Optional<String> findMemberToExclude(MemberState own) {
    List<String> silent =
        own.membership().members().stream().filter(member -> !isAnswering(member)).toList();
    if (silent.size() != 1 || own.membership().isJoint() || !own.membershipCommitted()) {
      return Optional.empty();
    }
    return Optional.of(silent.getFirst())
        .filter(member ->
            hasStopped(member)
                || getSilence(member).compareTo(consensus.config().exclusionDelay()) >= 0)
        .filter(member -> hasMajorityWithout(own.membership().members(), member));
  }

  /** Such a member needs both others to recover in any case, so its exclusion costs nothing. */
  private boolean hasStopped(String member) {
    return consensus.isRefusing(member)
        && consensus.health().getSilence(member).compareTo(MIN_STOPPED_SILENCE) >= 0;
  }

  private boolean isAnswering(String member) {
    return getSilence(member).compareTo(pollDelay) <= 0 && !hasStopped(member);
  }

  private boolean awaitsAnswer(MemberState own, String member) {
    return own.exclusion().getMember().equals(member) && !answeredMembers.contains(member);
  }

  private Duration getSilence(String member) {
    return silences.getOrDefault(member, Duration.ZERO).minus(Heartbeats.TICK_INTERVAL);
  }

  private static boolean hasMajorityWithout(List<String> members, String excluded) {
    return Quorums.isMajority(members, member -> !member.equals(excluded));
  }

  private void proposePhase(Exclusion next, Leadership leadership) {
    logger.info(
        "Shard {}: proposing the exclusion phase {} {}",
        groupId,
        next.getPhase(),
        next.getMember());
    var _ = leadership.propose(RaftLog.encodeExclusion(next));
  }
}
