package dev.legate.cluster.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ProposalReply;
import dev.legate.storage.LogPosition;
import dev.legate.storage.scheduler.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.LeaderNotReadyException;
import org.apache.ratis.protocol.exceptions.LeaderSteppingDownException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member with a Ratis server of its own, so that it can fail and restart without the others. */
final class RatisGroup implements ConsensusGroup {
  static final ProposalReply UNKNOWN =
      ProposalReply.newBuilder().setOutcome(ProposalReply.Outcome.UNKNOWN).build();
  static final ProposalReply NOT_ACCEPTED =
      ProposalReply.newBuilder().setOutcome(ProposalReply.Outcome.NOT_ACCEPTED).build();

  private static final Logger logger = LoggerFactory.getLogger(RatisGroup.class);
  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(15);

  /** An excluded member is still asked, because it can expose two old disks. */
  private static final Duration EXCLUDED_MEMBER_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_READ_BYTES = 1 << 20;

  private final ConsensusNode consensus;
  private final int groupId;
  private final GroupDirectory directory;
  private final RaftGroupId ratisGroupId;
  private final long lineage;
  private final RecoveryGuard guard;
  private final RatisStateMachine stateMachine;
  private final RatisEndpoint endpoint;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final PeriodicTask monitor;
  private final ClientId clientId = ClientId.randomId();
  private final boolean hadHistory;
  private final StallDetector stallDetector;
  private final ExclusionLog exclusionLog;
  private final ExclusionProposer exclusionProposer;
  private final RetainedSignal changeSignal = new RetainedSignal();
  private volatile boolean presumedLeading;
  private boolean recoveryRecorded;

  RatisGroup(ConsensusNode consensus, int groupId, LogApplier applier, boolean preferredLeader)
      throws IOException {
    this.consensus = consensus;
    this.groupId = groupId;
    directory = consensus.getDirectory(groupId);
    lineage = directory.readLineage();
    ratisGroupId = RaftGroupId.valueOf(directory.getUuid(lineage));
    Set<String> lostMembers = directory.readLostMembers();
    guard =
        new RecoveryGuard(consensus.nodeName(), lostMembers, applier.getAppliedPosition().index());
    LogSegments segments = directory.prepareLog(applier.getAppliedPosition());
    hadHistory = directory.hasHistory();
    stateMachine = new RatisStateMachine(applier, segments, guard::getInheritedIndex);
    exclusionLog =
        new ExclusionLog(
            consensus.nodeName(),
            applier,
            stateMachine,
            !lostMembers.isEmpty() && !lostMembers.contains(applier.getExclusion().getMember()));
    endpoint = new RatisEndpoint(consensus, groupId, guard, stateMachine, exclusionLog);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(consensus.nodeName()))
            .setGroup(
                RaftGroup.valueOf(ratisGroupId, RatisTypes.toPeers(directory.readInitialMembers())))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(
                RatisProperties.create(directory.root(), consensus.config(), preferredLeader))
            .setParameters(RatisRpcType.createParameters(endpoint))
            .build();
    try {
      server.start();
    } catch (IOException | RuntimeException e) {
      server.close();
      segments.discardDamaged(applier.getAppliedPosition());
      throw new IOException("Cannot open the Raft log in " + directory.root(), e);
    }
    division = stateMachine.getDivision();
    RatisPatches.patchMember(
        division,
        new RatisTimeouts(division, consensus.electionTimeout()),
        endpoint.applierSignal());
    Duration monitorInterval = consensus.config().electionTimeout().dividedBy(2);
    stallDetector = new StallDetector(consensus, groupId, this, monitorInterval);
    exclusionProposer =
        new ExclusionProposer(consensus, groupId, this, applier, division, monitorInterval);
    monitor =
        consensus
            .scheduler()
            .createTask("raft-monitor-" + groupId, monitorInterval, this::monitorMember);
  }

  void startMonitor() {
    monitor.start();
  }

  long lineage() {
    return lineage;
  }

  RatisEndpoint endpoint() {
    return endpoint;
  }

  Optional<String> findLeader() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  boolean isRecovered() {
    return guard.isRecovered();
  }

  /** Ends {@link #awaitChange} if its condition holds. */
  void signalIfChanged() {
    boolean leading = division.getInfo().isLeaderReady() && guard.isRecovered();
    if (leading != presumedLeading || endpoint.isSnapshotRequired() || findFailure().isPresent()) {
      changeSignal.signal();
    }
  }

  @Override
  public void awaitChange(boolean leading, Duration timeout) throws InterruptedException {
    presumedLeading = leading;
    changeSignal.await(timeout.toNanos(), NANOSECONDS);
  }

  /** Asks the other members for their generations, without waiting for the answers. */
  void requestGenerations() {
    for (String node : RatisTypes.toNodeNames(division.getRaftConf().getAllPeers())) {
      consensus.requestStatus(node, groupId, this::recordStatus);
    }
  }

  @Override
  public MemberStatus getStatus() throws IOException {
    ExclusionLog.LogEnd end = exclusionLog.readEnd();
    LogPosition lastEntry = new LogPosition(end.lastEntry().getTerm(), end.lastEntry().getIndex());
    var _ = guard.checkRecovered(lastEntry);
    return getRoleStatus()
        .setLastTerm(lastEntry.term())
        .setLastIndex(lastEntry.index())
        .setExclusion(end.exclusion())
        .setGenerations(consensus.generations().getGenerations(groupId))
        .build();
  }

  /** Returns the part of the status that confirms a leader, without taking the lock of the log. */
  MemberStatus.Builder getRoleStatus() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    boolean leading = info.isLeader() && info.isLeaderReady();
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    RaftConfiguration membership = division.getRaftConf();
    boolean recovered = guard.isRecovered();
    OptionalLong termFloor = guard.findTermFloor();
    long latestTerm = Math.max(info.getCurrentTerm(), termFloor.orElse(0));
    return MemberStatus.newBuilder()
        .setNode(consensus.nodeName())
        .setLineage(lineage)
        .setHasHistory(hadHistory || recovered)
        .setTermKnown(termFloor.isPresent())
        .setRecovered(recovered)
        .setInheritedIndex(guard.getInheritedIndex())
        .setTerm(latestTerm)
        .setLeader(findLeader().orElse(""))
        .setLeading(
            leading && recovered && term == latestTerm && stateMachine.findFailure().isEmpty())
        .setFlushIndex(division.getRaftLog().getFlushIndex())
        .setCommitIndex(commitIndex)
        .setAppliedIndex(stateMachine.getLastAppliedTermIndex().getIndex())
        .addAllMembers(RatisTypes.toNodeNames(membership.getCurrentPeers()))
        .addAllOldMembers(RatisTypes.toNodeNames(membership.getPreviousPeers()))
        .setMembershipCommitted(membership.getLogEntryIndex() <= commitIndex)
        .setStarting(consensus.isStarting())
        .setDraining(endpoint.isDraining());
  }

  @Override
  public CompletableFuture<ProposalReply> propose(byte[] content) {
    if (!guard.isRecovered() || !division.getInfo().isLeaderReady() || findFailure().isPresent()) {
      return CompletableFuture.completedFuture(NOT_ACCEPTED);
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(ratisGroupId)
            .setCallId(CallId.getAndIncrement())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(content)))
            .build();
    try {
      // The division, unlike the server, appends without a hand-off to another thread.
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(request)
          .thenApply(this::convertReply)
          .exceptionally(this::convertFailure);
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.completedFuture(convertFailure(e));
    }
  }

  @Override
  public Optional<List<CommittedEntry>> readEntriesAfter(LogPosition position) throws IOException {
    RaftLog log = division.getRaftLog();
    if (position.index() < 0
        || !log.contains(TermIndex.valueOf(position.term(), position.index()))) {
      return Optional.empty();
    }
    List<CommittedEntry> entries = new ArrayList<>();
    long lastIndex = stateMachine.getLastAppliedTermIndex().getIndex();
    int size = 0;
    for (long index = position.index() + 1; index <= lastIndex && size < MAX_READ_BYTES; index++) {
      LogEntryProto entry = log.get(index);
      if (entry == null) {
        return Optional.empty();
      }
      entries.add(
          CommittedEntry.newBuilder()
              .setTerm(entry.getTerm())
              .setIndex(index)
              .setContent(RatisTypes.getContent(entry))
              .build());
      size += entry.getSerializedSize();
    }
    return Optional.of(entries);
  }

  @Override
  public void changeMembers(List<String> members, Duration timeout) throws IOException {
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            clientId,
            server.getId(),
            ratisGroupId,
            CallId.getAndIncrement(),
            RatisTypes.toPeers(members));
    exclusionProposer.beginMemberChange(members);
    try {
      waitForReply(server.setConfigurationAsync(request), timeout);
    } finally {
      exclusionProposer.endMemberChange();
    }
  }

  @Override
  public void transferLeadership(String successor) throws IOException {
    // The group takes no writes during the transfer.
    Duration timeout = consensus.electionTimeout().getCurrent().multipliedBy(2);
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            ratisGroupId,
            CallId.getAndIncrement(),
            RaftPeerId.valueOf(successor),
            timeout.toMillis());
    waitForReply(server.transferLeadershipAsync(request), timeout.multipliedBy(2));
  }

  @Override
  public void startDraining() {
    endpoint.startDraining();
  }

  @Override
  public void purgeLog(long index) {
    division.getRaftLog().purge(index).orTimeout(30, SECONDS).join();
  }

  @Override
  public Optional<String> describeRecovery() {
    return guard.isRecovered() ? Optional.empty() : Optional.of(guard.getWaitReason());
  }

  @Override
  public boolean needsSnapshot() {
    return endpoint.isSnapshotRequired()
        || findFailure().filter(SnapshotRequiredException.class::isInstance).isPresent();
  }

  @Override
  public Optional<Throwable> findFailure() {
    Optional<Throwable> failure = stateMachine.findFailure();
    return failure.isEmpty() && !division.getInfo().isAlive()
        ? Optional.of(new IOException("the Raft member has stopped"))
        : failure;
  }

  @Override
  public void close() {
    consensus.removeGroup(groupId, this);
    monitor.close();
    // Ratis would first apply every committed entry, however long that takes.
    stateMachine.notifyLogFailed(new IOException("the Raft member is closed"), null);
    // On its own thread, because an interrupt makes Ratis return while its threads still write.
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().name("raft-close-" + groupId).start(this::closeServer));
  }

  private ProposalReply convertReply(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      return convertFailure(reply.getException());
    }
    // After a failure, entries are skipped and have no result.
    return stateMachine.findFailure().isPresent()
        ? UNKNOWN
        : ProposalReply.newBuilder()
            .setOutcome(ProposalReply.Outcome.COMMITTED)
            .setIndex(reply.getLogIndex())
            .setTerm(division.getInfo().getCurrentTerm())
            .setLineage(lineage)
            .setResult(ByteString.copyFrom(reply.getMessage().getContent().asReadOnlyByteBuffer()))
            .build();
  }

  private ProposalReply convertFailure(Throwable failure) {
    logger.debug("Shard {}: a proposal has no result", groupId, failure);
    // NotLeaderException is no proof, because a deposed leader fails appended entries with it too.
    return failure instanceof LeaderNotReadyException
            || failure instanceof LeaderSteppingDownException
        ? NOT_ACCEPTED
        : UNKNOWN;
  }

  private void closeServer() {
    try {
      server.close();
    } catch (IOException e) {
      logger.warn("Shard {}: cannot close the Raft member", groupId, e);
    }
  }

  private void monitorMember() throws IOException {
    MemberStatus status = getStatus();
    if (!status.getRecovered() && (!status.getTermKnown() || status.getLeader().isEmpty())) {
      compareLogs();
    }
    if (!recoveryRecorded && getStatus().getRecovered()) {
      directory.markRecovered();
      consensus.generations().advanceGenerations(Set.of(groupId));
      recoveryRecorded = true;
    }
    endpoint.probeSlowFollowers();
    stallDetector
        .checkProgress(status)
        .ifPresent(failure -> stateMachine.notifyLogFailed(failure, null));
    exclusionProposer.checkMembers(status);
  }

  private void compareLogs() {
    Deadline excludedMemberDeadline = Deadline.after(EXCLUDED_MEMBER_TIMEOUT);
    Optional<Boolean> compared =
        new StatusPoll(consensus, groupId)
            .pollUntil(
                statuses -> {
                  statuses.values().forEach(this::recordStatus);
                  return guard.compareLogs(statuses, excludedMemberDeadline.isExpired())
                      ? Optional.of(true)
                      : Optional.empty();
                },
                Deadline.after(COMPARISON_TIMEOUT));
    if (compared.isEmpty() && !Thread.currentThread().isInterrupted()) {
      logger.warn(
          "Shard {} is in recovery: {}. If those nodes are lost for good, see 'legate node force-recovery --help'",
          groupId,
          guard.getWaitReason());
    }
  }

  private void recordStatus(MemberStatus status) {
    consensus.generations().recordStatus(groupId, status);
    exclusionProposer.recordAnswer(status);
  }

  @CanIgnoreReturnValue
  private static RaftClientReply waitForReply(Future<RaftClientReply> future, Duration timeout)
      throws IOException {
    RaftClientReply reply = requireNonNull(Futures.getChecked(future, IOException.class, timeout));
    if (!reply.isSuccess()) {
      throw Objects.<IOException>requireNonNullElseGet(
          reply.getException(), () -> new IOException("Request failed: " + reply));
    }
    return reply;
  }
}
