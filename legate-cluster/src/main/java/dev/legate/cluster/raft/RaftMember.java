package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import dev.legate.cluster.proto.AppendReply;
import dev.legate.cluster.proto.AppendRequest;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.LeaderNotice;
import dev.legate.cluster.proto.NodePing;
import dev.legate.cluster.proto.NodePingReply;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.cluster.proto.VoteReply;
import dev.legate.cluster.proto.VoteRequest;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of one member of a Raft group, with pre-votes and joint consensus, under its {@link
 * RecoveryGuard} and the {@link ExclusionRules}. It has no I/O, threads or clock.
 *
 * <p>A step is any calls followed by {@link #finishStep}. A reply to an append or a real vote may
 * be sent only once a {@link Write} that was taken after its step is durable.
 */
final class RaftMember {
  /**
   * @param timeoutTickCount the configured election timeout
   * @param announcesCommits whether followers learn of a commit at once, by a message of its own
   */
  record Settings(
      String name,
      long lineage,
      int timeoutTickCount,
      boolean preferredLeader,
      boolean announcesCommits) {}

  /** What to make durable, in this order. The entries replace any from their first index on. */
  record Write(Optional<Ballot> ballot, List<RaftEntry> entries) {}

  private record Campaign(VoteRequest request, List<String> requiredVoters, Set<String> voters) {}

  private static final long NO_INDEX = Long.MIN_VALUE;

  /** A member that kept running is warm, and stands before one that has just started. */
  private static final int PREFERRED_FIRST_TIMEOUT_FACTOR = 2;

  /** A head start for the preferred one spreads the leaders of a site that starts all at once. */
  private static final int FIRST_TIMEOUT_FACTOR = 4;

  /**
   * A node that is joining or leaving may have the only log that can win. It stands last, and leads
   * only until the members have its entries.
   */
  private static final int NON_MEMBER_TIMEOUT_FACTOR = 10;

  /** The further timeouts without a quorum after which a leader steps down. */
  private static final int STEP_DOWN_TIMEOUT_COUNT = 3;

  private final Settings settings;
  private final RaftLog log;
  private final RecoveryGuard guard;
  private final RandomGenerator random;
  private final List<RaftMessage> outbox = new ArrayList<>();
  private Ballot ballot;
  private Ballot takenBallot;
  private Ballot durableBallot;
  private String leader = "";
  private @Nullable Campaign campaign;
  private @Nullable Leadership leadership;

  /** The log equals that of this term's leader up to this index. */
  private long matchedIndex = NO_INDEX;

  private long leaderCommitIndex = NO_INDEX;
  private int silentTickCount;
  private int electionTickCount;
  private boolean exclusionOverridden;
  private boolean draining;

  RaftMember(
      Settings settings, Ballot ballot, RaftLog log, RecoveryGuard guard, RandomGenerator random) {
    this.settings = settings;
    this.ballot = ballot;
    this.log = log;
    this.guard = guard;
    this.random = random;
    takenBallot = ballot;
    durableBallot = ballot;
    restartTimer(
        settings.timeoutTickCount()
            * (settings.preferredLeader() ? PREFERRED_FIRST_TIMEOUT_FACTOR : FIRST_TIMEOUT_FACTOR));
    observeTerm(log.getLastEntry().term());
  }

  RaftLog log() {
    return log;
  }

  Optional<Leadership> findLeadership() {
    return Optional.ofNullable(leadership);
  }

  /** Ignores the present exclusion, which may be of the only member that an operator has left. */
  void overrideExclusion() {
    exclusionOverridden = true;
  }

  void startDraining() {
    draining = true;
    campaign = null;
  }

  /**
   * Counting ticks, unlike reading a clock, does not blame the others for a pause of this process.
   *
   * @param adaptedTickCount the present {@link ElectionTimeout}
   */
  void runTick(int adaptedTickCount) {
    if (leadership != null) {
      if (!leadership.runTick(
          adaptedTickCount + STEP_DOWN_TIMEOUT_COUNT * settings.timeoutTickCount())) {
        stepDown();
      }
    } else if (observeTermFloor() && ++silentTickCount >= getElectionTickCount()) {
      // The timer stays short for pre-votes, and the voters decide whether an election follows.
      leader = "";
      restartTimer(settings.timeoutTickCount());
      startCampaign(/* preVote= */ true);
    } else if (campaign != null && !campaign.request().getPreVote() && silentTickCount == 1) {
      electionTickCount += adaptedTickCount - settings.timeoutTickCount();
    }
  }

  AppendReply receiveAppend(AppendRequest request) throws IOException {
    boolean current = followLeader(request.getLineage(), request.getTerm(), request.getLeader());
    AppendReply.Builder reply = AppendReply.newBuilder().setTerm(ballot.term());
    if (!current || !log.contains(request.getPreviousTerm(), request.getPreviousIndex())) {
      return reply.setNextIndex(log.suggestNextIndex(request.getPreviousIndex())).build();
    }
    for (RaftEntry entry : request.getEntriesList()) {
      if (!log.contains(entry.getTerm(), entry.getIndex())) {
        log.putEntry(entry);
      }
    }
    matchedIndex = Math.max(matchedIndex, request.getPreviousIndex() + request.getEntriesCount());
    recordCommit(request.getTerm(), request.getCommitIndex());
    return reply.setAccepted(true).build();
  }

  /** Takes the result of a {@link RaftMessage.Append}, with the request as it was sent. */
  void receiveAppendReply(String node, AppendRequest request, Optional<AppendReply> reply) {
    reply.ifPresent(received -> observeTerm(received.getTerm()));
    if (leadership != null && request.getTerm() == ballot.term()) {
      leadership.recordAppendReply(node, request, reply);
    }
  }

  NodePingReply.Group receiveHeartbeat(String sender, NodePing.Group heartbeat) throws IOException {
    if (followLeader(heartbeat.getLineage(), heartbeat.getTerm(), sender)) {
      recordCommit(heartbeat.getTerm(), heartbeat.getCommitIndex());
    }
    return NodePingReply.Group.newBuilder()
        .setId(heartbeat.getId())
        .setTerm(ballot.term())
        .setLogMatched(matchedIndex != NO_INDEX)
        .build();
  }

  void receiveHeartbeatReply(String node, NodePingReply.Group reply) {
    observeTerm(reply.getTerm());
    if (leadership != null && reply.getTerm() == ballot.term()) {
      leadership.recordHeartbeatReply(node, reply.getLogMatched());
    }
  }

  /**
   * Records that the leader of {@code term} has committed {@code index}. Its replies to reads and
   * proposals say so too, so that a commit needs no message of its own.
   */
  void recordCommit(long term, long index) {
    if (term == ballot.term()) {
      leaderCommitIndex = Math.max(leaderCommitIndex, index);
      log.markCommitted(Math.min(leaderCommitIndex, matchedIndex));
    }
  }

  VoteReply receiveVoteRequest(VoteRequest request) throws IOException {
    requireParticipation(request.getLineage());
    LogPosition lastEntry = new LogPosition(request.getLastTerm(), request.getLastIndex());
    boolean granted =
        Quorums.LOG_ORDER.compare(lastEntry, log.getLastEntry()) >= 0
            && guard.permitsVote(request.getTerm(), lastEntry);
    if (request.getPreVote()) {
      granted &= request.getTerm() > ballot.term() && !hasRecentLeader(request.getCandidate());
    } else {
      observeTerm(request.getTerm());
      granted &=
          request.getTerm() == ballot.term()
              && (ballot.candidate().isEmpty()
                  || ballot.candidate().equals(request.getCandidate()));
      if (granted) {
        ballot = new Ballot(ballot.term(), request.getCandidate());
        campaign = null;
        restartFollowerTimer();
      }
    }
    return VoteReply.newBuilder().setTerm(ballot.term()).setGranted(granted).build();
  }

  void receiveVoteReply(String node, VoteRequest request, VoteReply reply) {
    observeTerm(reply.getTerm());
    if (campaign != null && campaign.request().equals(request) && reply.getGranted()) {
      campaign.voters().add(node);
    }
  }

  void receiveElectionRequest(LeaderNotice notice) throws IOException {
    requireParticipation(notice.getLineage());
    if (notice.getTerm() == ballot.term() && leadership == null) {
      startCampaign(/* preVote= */ false);
    }
  }

  /** Returns whether anything has changed that no {@link Write} covers yet. */
  boolean hasNewWrite() {
    return log.hasNewEntries() || !ballot.equals(takenBallot);
  }

  /** The previous write must have been completed. */
  Write takeWrite() {
    takenBallot = ballot;
    return new Write(
        ballot.equals(durableBallot) ? Optional.empty() : Optional.of(ballot),
        log.takeUnsyncedEntries());
  }

  void completeWrite(Write write) {
    durableBallot = write.ballot().orElse(durableBallot);
    log.markDurable(write.entries());
  }

  /** Acts on the calls of this step, and adds the messages that are due to {@code messages}. */
  MemberState finishStep(List<RaftMessage> messages) {
    boolean termKnown = observeTermFloor();
    long durableIndex = log.getDurableIndex();
    boolean recovered =
        guard.isRecovered()
            || (termKnown
                && guard.checkRecovered(new LogPosition(log.getTerm(durableIndex), durableIndex)));
    exclusionOverridden = exclusionOverridden && !log.getExclusion().getMember().isEmpty();
    countVotes();
    if (leadership != null) {
      leadership.advance();
      if (leadership.isRemoved()) {
        stepDown();
      }
    }
    log.trimCache(leadership == null ? log.getLastIndex() : leadership.getSentIndex());
    messages.addAll(outbox);
    outbox.clear();
    return new MemberState(
        ballot.term(),
        termKnown,
        recovered,
        leader,
        leadership != null && leadership.isReady() && recovered,
        leadership == null ? List.of() : leadership.listIncludedFollowers(),
        log.getCommitIndex(),
        durableIndex,
        log.getLastEntry(),
        log.getMembership(),
        log.isMembershipCommitted(),
        log.getExclusion());
  }

  private void requireParticipation(long lineage) throws IOException {
    if (lineage != settings.lineage()) {
      throw new IOException("lineage=%d differs from %d".formatted(lineage, settings.lineage()));
    }
    if (!observeTermFloor()) {
      throw new IOException("recovering: " + guard.getWaitReason());
    }
  }

  /** Returns false if {@code term} has ended. */
  private boolean followLeader(long lineage, long term, String sender) throws IOException {
    requireParticipation(lineage);
    observeTerm(term);
    if (term < ballot.term()) {
      return false;
    }
    checkState(leadership == null, "%s leads too: term=%s", sender, term);
    leader = sender;
    campaign = null;
    restartFollowerTimer();
    return true;
  }

  private boolean hasRecentLeader(String candidate) {
    return leadership != null
        || (!leader.isEmpty()
            && !leader.equals(candidate)
            && silentTickCount < settings.timeoutTickCount());
  }

  /** Returns false while the terms that this member saw before its start are unknown. */
  private boolean observeTermFloor() {
    OptionalLong floor = guard.findTermFloor();
    observeTerm(floor.orElse(0));
    return floor.isPresent();
  }

  private void observeTerm(long term) {
    if (term > ballot.term()) {
      ballot = new Ballot(term, "");
      matchedIndex = NO_INDEX;
      leaderCommitIndex = NO_INDEX;
      stepDown();
    }
  }

  private void stepDown() {
    if (leadership != null) {
      restartFollowerTimer();
    }
    leader = "";
    leadership = null;
    campaign = null;
  }

  private int getElectionTickCount() {
    return electionTickCount
        * (log.getMembership().isFullMember(settings.name()) ? 1 : NON_MEMBER_TIMEOUT_FACTOR);
  }

  private void restartFollowerTimer() {
    restartTimer(settings.timeoutTickCount());
    // The next tick may follow at once.
    electionTickCount++;
  }

  private void restartTimer(int minTickCount) {
    silentTickCount = 0;
    electionTickCount = minTickCount + random.nextInt(minTickCount / 2 + 1);
  }

  private void startCampaign(boolean preVote) {
    LogPosition lastEntry = log.getLastEntry();
    long term = ballot.term() + 1;
    Set<String> others = log.getMembership().listVoters();
    others.remove(settings.name());
    // A member whose disk hangs could only disturb the election of another.
    if (draining || !isDurable() || !guard.permitsVote(term, lastEntry)) {
      campaign = null;
      return;
    }
    if (!preVote) {
      observeTerm(term);
      ballot = new Ballot(term, settings.name());
      restartFollowerTimer();
    }
    VoteRequest request =
        VoteRequest.newBuilder()
            .setLineage(settings.lineage())
            .setTerm(term)
            .setCandidate(settings.name())
            .setLastTerm(lastEntry.term())
            .setLastIndex(lastEntry.index())
            .setPreVote(preVote)
            .build();
    Exclusion exclusion = getEffectiveExclusion();
    List<String> requiredVoters =
        ExclusionRules.listRequiredVoters(exclusion, log.getMembership(), settings.name());
    campaign = new Campaign(request, requiredVoters, Sets.newHashSet(settings.name()));
    for (String voter : others) {
      if (requiredVoters.contains(voter)
          || ExclusionRules.permitsVoteRequest(exclusion, settings.name(), voter)) {
        outbox.add(new RaftMessage.RequestVote(voter, request));
      }
    }
  }

  private void countVotes() {
    while (campaign != null
        && isDurable()
        && campaign.voters().containsAll(campaign.requiredVoters())
        && log.getMembership().isQuorum(campaign.voters()::contains)) {
      if (campaign.request().getPreVote()) {
        startCampaign(/* preVote= */ false);
      } else {
        campaign = null;
        leader = settings.name();
        leadership =
            new Leadership(settings, ballot.term(), log, this::getEffectiveExclusion, outbox::add);
      }
    }
  }

  private boolean isDurable() {
    return ballot.equals(durableBallot) && log.getDurableIndex() == log.getLastIndex();
  }

  private Exclusion getEffectiveExclusion() {
    return exclusionOverridden ? Exclusion.getDefaultInstance() : log.getExclusion();
  }
}
