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
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader exclude a member that stays silent, and include it again once it answers. */
final class ExclusionProposer {
  private static final Logger logger = LoggerFactory.getLogger(ExclusionProposer.class);

  private final ConsensusNode consensus;
  private final int groupId;
  private final ConsensusGroup group;
  private final LogApplier applier;
  private final RaftServer.Division division;
  private final Duration checkInterval;

  /** Counting intervals, unlike reading a clock, does not mistake a paused process for silence. */
  private final Map<String, Duration> silences = new ConcurrentHashMap<>();

  private final Set<String> answeredMembers = ConcurrentHashMap.newKeySet();
  private volatile boolean changingMembers;

  ExclusionProposer(
      ConsensusNode consensus,
      int groupId,
      ConsensusGroup group,
      LogApplier applier,
      RaftServer.Division division,
      Duration checkInterval) {
    this.consensus = consensus;
    this.groupId = groupId;
    this.group = group;
    this.applier = applier;
    this.division = division;
    this.checkInterval = checkInterval;
  }

  void recordAnswer(MemberStatus status) {
    answeredMembers.add(status.getNode());
    silences.remove(status.getNode());
  }

  /** Must be called once in each check interval, on followers too. */
  void checkMembers(MemberStatus own) throws IOException {
    silences.keySet().retainAll(own.getMembersList());
    for (String member : own.getMembersList()) {
      if (!member.equals(own.getNode())) {
        silences.merge(member, checkInterval, Duration::plus);
      }
      if (own.getLeading() && !isAnswering(member)) {
        consensus.requestStatus(member, groupId, this::recordAnswer);
      }
    }
    if (findNextPhase(own).isPresent()) {
      // Ratis holds this monitor to change its role and to append, so the status stays true.
      synchronized (division) {
        findNextPhase(group.getStatus()).ifPresent(this::proposePhase);
      }
    }
  }

  /**
   * Suspends proposals, unless {@code members} could not commit the end of the present exclusion.
   */
  void beginMemberChange(List<String> members) throws IOException {
    synchronized (division) {
      String excluded = group.getStatus().getExclusion().getMember();
      if (!hasMajorityWithout(members, excluded)) {
        throw new IOException(
            "%s have no majority while %s is excluded".formatted(members, excluded));
      }
      changingMembers = true;
    }
  }

  void endMemberChange() {
    changingMembers = false;
  }

  private Optional<Exclusion> findNextPhase(MemberStatus own) {
    Exclusion current = own.getExclusion();
    // An entry of this term, and the previous phase, must have committed.
    if (!own.getLeading() || !current.equals(applier.getExclusion())) {
      return Optional.empty();
    }
    Optional<String> subject =
        switch (current.getPhase()) {
          case INCLUDED -> findMemberToExclude(own);
          case CONFIRMED ->
              Optional.of(current.getMember())
                  .filter(member ->
                      !own.getMembersList().contains(member)
                          || (answeredMembers.contains(member) && isAnswering(member)));
          case EXCLUDED, REVOKED, UNRECOGNIZED -> Optional.of(current.getMember());
        };
    return subject.map(found -> ExclusionRules.createNextPhase(current, found));
  }

  private Optional<String> findMemberToExclude(MemberStatus own) {
    List<String> silent =
        own.getMembersList().stream().filter(member -> !isAnswering(member)).toList();
    if (silent.size() != 1 || changingMembers || !Quorums.hasSettledMembership(own)) {
      return Optional.empty();
    }
    return Optional.of(silent.getFirst())
        .filter(member -> getSilence(member).compareTo(consensus.config().exclusionDelay()) >= 0)
        .filter(member -> hasMajorityWithout(own.getMembersList(), member));
  }

  private boolean isAnswering(String member) {
    return getSilence(member).compareTo(consensus.config().exclusionDelay().dividedBy(5)) <= 0;
  }

  private Duration getSilence(String member) {
    return silences.getOrDefault(member, Duration.ZERO).minus(checkInterval);
  }

  private static boolean hasMajorityWithout(List<String> members, String excluded) {
    return Quorums.isMajority(members, member -> !member.equals(excluded));
  }

  private void proposePhase(Exclusion next) {
    logger.info(
        "Shard {}: proposing the exclusion phase {} {}",
        groupId,
        next.getPhase(),
        next.getMember());
    var _ = group.propose(ExclusionLog.encodeEntry(next));
  }
}
