package dev.legate.cluster.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.LineageOrigin;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.NodePing;
import dev.legate.cluster.proto.ProposalReply;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Connects a {@link RaftMember} to its disk, its state machine and the other nodes. */
final class RaftGroup implements ConsensusGroup, MemberRunner.Listener {
  private static final long TARGET_SEGMENT_BYTES = 4 << 20;
  private static final int TICKS_PER_APPLY_REQUEST = 4;
  private static final Duration CHANGE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RECOVERY_RETRY_INTERVAL = Duration.ofSeconds(10);

  private final ConsensusNode consensus;
  private final int groupId;
  private final long lineage;
  private final LogApplier applier;
  private final RecoveryGuard guard;
  private final boolean hadHistory;
  private final Proposals proposals;
  private final MemberRunner runner;
  private final MessageSender sender;
  private final MessageReceiver receiver;
  private final EntryApplier entryApplier;
  private final ApplyTrigger applyTrigger;
  private final StallDetector stallDetector;
  private final StallReporter stallReporter;
  private final ExclusionProposer exclusionProposer;
  private final PeriodicTask proposalTask;
  private final PeriodicTask applyTask;
  private final PeriodicTask recoveryTask;
  private final BlockingQueue<Boolean> changeSignal = new ArrayBlockingQueue<>(1);
  private final LineageOrigin origin;
  private volatile boolean draining;
  private long tickCount;

  RaftGroup(ConsensusNode consensus, int groupId, LogApplier applier, boolean preferredLeader)
      throws IOException {
    this.consensus = consensus;
    this.groupId = groupId;
    this.applier = applier;
    GroupDirectory directory = consensus.getDirectory(groupId);
    lineage = directory.readLineage();
    origin = directory.readOrigin();
    LogPosition applied = applier.getAppliedPosition();
    Set<String> lostMembers = directory.readLostMembers();
    guard = new RecoveryGuard(consensus.nodeName(), lostMembers, applied.index());
    consensus.replacementMarker().findReason().ifPresent(guard::markAbandoned);
    LogSegments segments = directory.prepareLog(applied);
    hadHistory = directory.hasHistory();
    if (applier.getMembership().getMembersCount() == 0) {
      applier.initializeMembership(directory.readMembership().toGroupMembers());
    }
    RaftLog log =
        new RaftLog(applied, Membership.decode(applier.getMembership()), applier.getExclusion());
    LogStore store =
        segments.openStore(
            applied,
            Math.min(TARGET_SEGMENT_BYTES, consensus.config().raftLogRetentionBytes()),
            log::restoreEntry);
    // Nodes read their copy of the catalog without asking the leader for the commit index.
    boolean announcesCommits = groupId == SiteCluster.METADATA_SHARD_ID;
    RaftMember.Settings settings =
        new RaftMember.Settings(
            consensus.nodeName(),
            lineage,
            Heartbeats.countTicks(consensus.electionTimeout().getMinimum()),
            preferredLeader,
            announcesCommits);
    RaftMember member = new RaftMember(settings, directory.readBallot(), log, guard, new Random());
    overrideExclusionOfSurvivor(member, lostMembers);

    Scheduler scheduler = consensus.scheduler();
    proposals = new Proposals(lineage);
    runner = new MemberRunner(member, directory, store, this, consensus.health(), scheduler);
    sender = new MessageSender(groupId, runner, consensus.router(), consensus.executor());
    applyTask =
        scheduler.createTask(
            "raft-apply-" + groupId, MemberRunner.IDLE_INTERVAL, this::applyCommitted);
    applyTrigger =
        new ApplyTrigger(
            () -> runner.getState().getApplicableIndex(),
            () -> applier.getAppliedPosition().index(),
            applyTask::signal);
    receiver =
        new MessageReceiver(
            runner,
            lineage,
            applier,
            applyTrigger,
            new LeaderContact(consensus, groupId),
            consensus.executor());
    entryApplier = new EntryApplier(applier, guard::getInheritedIndex, proposals::completeApplied);

    stallDetector = new StallDetector(consensus, groupId, this, Heartbeats.TICK_INTERVAL);
    stallReporter = new StallReporter(groupId);
    exclusionProposer = new ExclusionProposer(consensus, groupId, runner, applier);
    proposalTask =
        scheduler.createTask(
            "raft-propose-" + groupId, MemberRunner.IDLE_INTERVAL, this::appendProposals);
    recoveryTask =
        scheduler.createTask(
            "raft-recovery-" + groupId,
            RECOVERY_RETRY_INTERVAL,
            new GroupRecovery(consensus, groupId, guard, runner, this::recordStatus)
                ::recoverMember);
  }

  void start() {
    runner.start();
    List.of(proposalTask, applyTask, recoveryTask).forEach(PeriodicTask::start);
  }

  long lineage() {
    return lineage;
  }

  MessageReceiver receiver() {
    return receiver;
  }

  Optional<String> findLeader() {
    String leader = runner.getState().leader();
    return leader.isEmpty() || findFailure().isPresent() ? Optional.empty() : Optional.of(leader);
  }

  boolean isRecovered() {
    return guard.isRecovered();
  }

  /** Returns the nodes that need this member's heartbeats. */
  List<String> listFollowers() {
    return runner.getState().followers();
  }

  Optional<NodePing.Group> createHeartbeat(String node) {
    MemberState state = runner.getState();
    return findFailure().isPresent() || !state.followers().contains(node)
        ? Optional.empty()
        : Optional.of(
            NodePing.Group.newBuilder()
                .setId(groupId)
                .setLineage(lineage)
                .setTerm(state.term())
                .setCommitIndex(state.commitIndex())
                .build());
  }

  void runTick(int timeoutTickCount) {
    runner.runStep(member -> {
      member.runTick(timeoutTickCount);
      // The queue has no bound, and its own thread may be waiting for a disk that hangs.
      proposals.appendQueued(member, consensus.executor());
    });
    MemberState state = runner.getState();
    // This replaces the heartbeats of a leader that is gone.
    if (++tickCount % TICKS_PER_APPLY_REQUEST == 0) {
      applyTrigger.requestThrough(state.commitIndex());
    }
    stallReporter.checkProgress(state, applier.getAppliedPosition().index());
    stallDetector
        .checkProgress(state, applier.getAppliedPosition().index())
        .ifPresent(runner::stop);
    exclusionProposer.checkMembers(state);
  }

  /** Stops this member, unless it was opened as abandoned and so cannot recover. */
  void abandonMember(String reason) {
    if (guard.markAbandoned(reason)) {
      runner.stop(new IOException(reason));
    }
  }

  void skipLostMembers(Set<String> lostMembers) throws IOException {
    callStep(member -> {
      guard.setLostMembers(lostMembers);
      overrideExclusionOfSurvivor(member, lostMembers);
      return true;
    });
  }

  /** Asks the other members for their generations, without waiting for the answers. */
  void requestGenerations() {
    for (String node : runner.getState().membership().listVoters()) {
      consensus.requestStatus(node, groupId, this::recordStatus);
    }
  }

  @Override
  public MemberStatus getStatus() {
    return getRoleStatus()
        .setOrigin(origin)
        .setGenerations(consensus.generations().getGenerations(groupId))
        .build();
  }

  /** Returns the part of the status that confirms a leader. */
  MemberStatus.Builder getRoleStatus() {
    MemberState state = runner.getState();
    return state
        .toStatus(consensus.nodeName())
        .setLeading(state.leading() && findFailure().isEmpty())
        .setLineage(lineage)
        .setHasHistory(hadHistory || state.recovered())
        .setInheritedIndex(guard.getInheritedIndex())
        .setAppliedIndex(applier.getAppliedPosition().index())
        .setStarting(consensus.isStarting())
        .setDraining(draining);
  }

  @Override
  public CompletableFuture<ProposalReply> propose(ByteString content) {
    CompletableFuture<ProposalReply> reply = enqueueProposal(content);
    proposalTask.signal();
    return reply;
  }

  /**
   * Like {@link #propose}, but does the work on this platform thread, which may wait for a sync.
   */
  CompletableFuture<ProposalReply> receiveProposal(ByteString content) {
    CompletableFuture<ProposalReply> reply = enqueueProposal(content);
    if (!reply.isDone()) {
      appendProposals();
    }
    return reply;
  }

  @Override
  public Optional<List<CommittedEntry>> readEntriesAfter(LogPosition position) throws IOException {
    long appliedIndex = applier.getAppliedPosition().index();
    if (position.index() < 0
        || !callStep(member -> member.log().contains(position.term(), position.index()))) {
      return Optional.empty();
    }
    List<RaftEntry> entries =
        appliedIndex <= position.index()
            ? List.of()
            : callOnPlatformThread(() -> runner.readCommitted(position.index() + 1, appliedIndex));
    return Optional.of(entries.stream().map(RaftLog::toCommittedEntry).toList());
  }

  @Override
  public void changeMembers(List<String> members, Duration timeout) throws IOException {
    callStep(member -> {
      ExclusionProposer.requireMajority(members, member.log().getExclusion());
      requireLeadership(member).beginMemberChange(members);
      return true;
    });
    Membership target = new Membership(members, List.of());
    awaitLeaderChange(
        state -> state.membership().equals(target) && state.membershipCommitted(),
        timeout,
        Leadership::endMemberChange);
  }

  @Override
  public void transferLeadership(String successor) throws IOException {
    callStep(member -> {
      requireLeadership(member).beginTransfer(successor);
      return true;
    });
    // The group takes no writes during the transfer.
    awaitLeaderChange(
        state -> state.leader().equals(successor),
        consensus.getElectionTimeout().multipliedBy(2),
        Leadership::endTransfer);
  }

  @Override
  public void startDraining() {
    draining = true;
    CompletableFuture.runAsync(
            () -> runner.runStep(RaftMember::startDraining), consensus.executor())
        .join();
  }

  @Override
  public void purgeLog(long index) throws IOException {
    runner.purgeThrough(index);
  }

  @Override
  public void eraseLog(long index) throws IOException {
    runner.eraseThrough(index);
  }

  @Override
  public Optional<String> describeRecovery() {
    return guard.isRecovered() ? Optional.empty() : Optional.of(guard.getWaitReason());
  }

  @Override
  public Optional<LogPosition> findRecoveryFloor() {
    return guard.findEntryFloor();
  }

  @Override
  public boolean needsSnapshot() {
    return findFailure().filter(SnapshotRequiredException.class::isInstance).isPresent();
  }

  @Override
  public Optional<Throwable> findFailure() {
    return runner.findFailure();
  }

  @Override
  public void awaitChange(boolean leading, Duration timeout) throws InterruptedException {
    if (leading == runner.getState().leading()) {
      changeSignal.poll(timeout.toNanos(), NANOSECONDS);
    }
  }

  @Override
  public void onStep(MemberState previous, MemberState current, List<RaftMessage> messages) {
    if (current.getApplicableIndex() > previous.getApplicableIndex()) {
      // A new leader is ready only once it has applied its first entry. Nodes read the metadata
      // shard without a barrier.
      if (current.leader().equals(consensus.nodeName())
          || groupId == SiteCluster.METADATA_SHARD_ID) {
        applyTask.signal();
      } else {
        applyTrigger.signalIfDue();
      }
    }
    messages.forEach(sender::sendMessage);
    if (current.leading() != previous.leading()) {
      changeSignal.offer(true);
      if (previous.leading()) {
        proposals.abandonAll();
      }
    }
  }

  @Override
  public void onFailure() {
    changeSignal.offer(true);
    proposals.abandonAll();
  }

  @Override
  public void close() {
    consensus.removeGroup(groupId, this);
    runner.stop(new IOException("the Raft member is closed"));
    recoveryTask.close();
    // An interrupt must not reach the state machine.
    synchronized (entryApplier) {
      runner.close();
    }
    applyTask.close();
    proposalTask.close();
    proposals.abandonAll();
  }

  private void overrideExclusionOfSurvivor(RaftMember member, Set<String> lostMembers) {
    if (!lostMembers.isEmpty() && !lostMembers.contains(applier.getExclusion().getMember())) {
      member.overrideExclusion();
    }
  }

  private CompletableFuture<ProposalReply> enqueueProposal(ByteString content) {
    return runner.getState().leading() && findFailure().isEmpty()
        ? proposals.enqueue(content)
        : CompletableFuture.completedFuture(Proposals.NOT_ACCEPTED);
  }

  private void appendProposals() {
    try {
      runner.runStepAndWrite(member -> {
        proposals.appendQueued(member, consensus.executor());
        return true;
      });
    } catch (IOException _) {
      // The member has stopped, which its owner reports.
      proposals.abandonAll();
    }
  }

  private void applyCommitted() {
    synchronized (entryApplier) {
      stallReporter.setApplyingThread(Thread.currentThread());
      try {
        while (findFailure().isEmpty()) {
          long firstIndex = applier.getAppliedPosition().index() + 1;
          long maxIndex = runner.getState().getApplicableIndex();
          if (firstIndex > maxIndex) {
            break;
          }
          entryApplier.applyEntries(runner.readCommitted(firstIndex, maxIndex));
          runner.runStep(member -> member.log().markApplied(applier.getAppliedPosition().index()));
        }
      } catch (IOException | RuntimeException | Error e) {
        runner.stop(e);
      } finally {
        stallReporter.setApplyingThread(null);
      }
    }
  }

  private void recordStatus(MemberStatus status) {
    if (status.getLineage() != 0 && status.getLineage() != lineage) {
      return;
    }
    consensus.generations().recordStatus(groupId, status);
    exclusionProposer.recordAnswer(status);
  }

  private void awaitLeaderChange(
      Predicate<MemberState> isComplete, Duration timeout, Consumer<Leadership> endChange)
      throws IOException {
    Deadline deadline = Deadline.after(timeout);
    try {
      while (!isComplete.test(runner.getState())) {
        if (deadline.isExpired()) {
          throw new IOException("the change did not complete: timeout=" + timeout);
        }
        Thread.sleep(CHANGE_POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the change was interrupted", e);
    } finally {
      CompletableFuture.runAsync(
              () -> runner.runStep(member -> member.findLeadership().ifPresent(endChange)),
              consensus.executor())
          .join();
    }
  }

  private static Leadership requireLeadership(RaftMember member) throws IOException {
    return member
        .findLeadership()
        .orElseThrow(() -> new IOException("this node is not the leader"));
  }

  @CanIgnoreReturnValue
  private <T> T callStep(MemberRunner.Step<T> step) throws IOException {
    return callOnPlatformThread(() -> runner.callStep(step));
  }

  private <T> T callOnPlatformThread(Callable<T> call) throws IOException {
    return requireNonNull(
        Futures.getChecked(Futures.submit(call, consensus.executor()), IOException.class));
  }
}
