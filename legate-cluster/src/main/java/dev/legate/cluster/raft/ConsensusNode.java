package dev.legate.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import dev.legate.cluster.ClusterConfig;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.concurrent.SharedCall;
import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.proto.AppendRequest;
import dev.legate.cluster.proto.LeaderNotice;
import dev.legate.cluster.proto.LineageOrigin;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.NodePing;
import dev.legate.cluster.proto.NodePingReply;
import dev.legate.cluster.proto.ProposalReply;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.proto.VoteRequest;
import dev.legate.storage.LogPosition;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's Raft port, and the groups that it serves. */
public final class ConsensusNode implements AutoCloseable {
  /** Long enough for a TLS handshake between two cold, busy JVMs. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private static final Logger logger = LoggerFactory.getLogger(ConsensusNode.class);

  /**
   * A copy of a disk is recognized as old if it was taken two intervals before the last contact.
   */
  private static final Duration GENERATION_INTERVAL = Duration.ofSeconds(2);

  /** The site refuses a node until it is added, and many such nodes could otherwise overload it. */
  private static final Duration JOIN_RETRY_DELAY = Duration.ofSeconds(1);

  private record Member(String node, int groupId) {}

  private final NodeSettings settings;
  private final ClusterConfig config;
  private final PeerDirectory peers;
  private final PeerClient client;
  private final HealthMonitor health;
  private final PeerRouter router;
  private final PeerServer server;
  private final CoarseTimeouts timeouts;
  private final ElectionTimeout electionTimeout;
  private final Heartbeats heartbeats;
  private final DiskGenerations generations;
  private final ReplacementMarker replacementMarker;
  private final Scheduler scheduler;
  private final PeriodicTask generationTask;
  private final Map<Integer, RaftGroup> groups = new ConcurrentHashMap<>();
  private final Map<Member, SharedCall<Optional<MemberStatus>>> statusCalls =
      new ConcurrentHashMap<>();
  // Bounded by its users: a fixed number of tasks for each shard and peer. Idle threads exit.
  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-call-", 0).factory());
  private volatile boolean starting = true;

  public ConsensusNode(
      NodeSettings settings, ClusterConfig config, PeerDirectory peers, Scheduler scheduler)
      throws IOException {
    this.settings = settings;
    this.config = config;
    this.peers = peers;
    this.scheduler = scheduler;
    timeouts = new CoarseTimeouts(scheduler);
    generationTask =
        scheduler.createTask("raft-generations", GENERATION_INTERVAL, this::exchangeGenerations);
    electionTimeout = new ElectionTimeout(config.electionTimeout());
    generations = new DiskGenerations(nodeName(), settings.dataDirectory());
    SSLContext tls = settings.tls().createSslContext();
    client = new PeerClient(settings.site(), tls, executor, peers::findAddress);
    replacementMarker = new ReplacementMarker(settings.dataDirectory());
    heartbeats =
        new Heartbeats(
            groups,
            electionTimeout,
            this::createPing,
            node -> executor.execute(() -> recordReplacement(node)));
    health =
        new HealthMonitor(
            nodeName(),
            resolveProbeFile(settings.dataDirectory()),
            peers::listNodes,
            node -> heartbeats.pingNode(node, client),
            this::runTick,
            scheduler);
    router = new PeerRouter(client, health);
    server = new PeerServer(settings.site(), tls, executor, this::handleRequest);
  }

  /** Returns the file that a running node overwrites several times a second. */
  private static Path resolveProbeFile(Path dataDirectory) {
    return GroupDirectory.resolveParent(dataDirectory).resolve("disk-probe");
  }

  public void start() throws IOException {
    client.start();
    server.start(new InetSocketAddress(settings.bindHost(), settings.self().raftPort()));
    generationTask.start();
    timeouts.start();
  }

  /** Tells the leaders that they may hand shards to this node. */
  public void finishStarting() {
    starting = false;
  }

  public boolean isStarting() {
    return starting;
  }

  public String nodeName() {
    return settings.self().name();
  }

  /** Runs short blocking calls on platform threads, which Git work cannot starve. */
  public Executor executor() {
    return executor;
  }

  /** Returns the configured election timeout, or more while the machines are starved. */
  public Duration getElectionTimeout() {
    return electionTimeout.getCurrent();
  }

  public HealthMonitor health() {
    return health;
  }

  /** Returns whether {@code node} has been silent for so long that its copies should be rebuilt. */
  public boolean isLost(String node) {
    return health.getSilence(node).compareTo(config.rebuildDelay()) >= 0;
  }

  /** Returns whether the machine of {@code node} reports that no process listens on its port. */
  public boolean isRefusing(String node) {
    return client.isRefusing(node);
  }

  /** Returns what this node knows about the reason why a group has no leader. */
  public Optional<String> describeOutage(int groupId) {
    List<String> silent =
        peers.listExpectedMembers(groupId).stream()
            .filter(node -> !health.isConnected(node))
            .sorted()
            .toList();
    return findGroup(groupId)
        .flatMap(RaftGroup::describeRecovery)
        .map(reason -> "%s is in recovery: %s".formatted(nodeName(), reason))
        .or(() ->
            Optional.of("%s cannot reach %s".formatted(nodeName(), String.join(", ", silent)))
                .filter(_ -> !silent.isEmpty()));
  }

  /** Stops a group's member from waiting for {@code lostNodes}. Its directory must exist. */
  public void skipLostMembers(int groupId, Set<String> lostNodes) throws IOException {
    GroupDirectory directory = getDirectory(groupId);
    // The member is reopened if it needs a snapshot.
    directory.writeLostMembers(lostNodes);
    RaftGroup group = groups.get(groupId);
    if (group != null) {
      group.skipLostMembers(lostNodes);
      // Only the end of a recovery deletes the file, and it must not affect the next one.
      if (group.isRecovered()) {
        directory.markRecovered();
      }
    }
  }

  /** Returns whether this node has stopped its shards because the site was restored without it. */
  public boolean isReplaced() {
    return replacementMarker.findReason().isPresent();
  }

  public GroupDirectory getDirectory(int groupId) {
    return new GroupDirectory(settings.dataDirectory(), groupId);
  }

  /** Starts this node's member, in recovery. The group's directory must exist. */
  public ConsensusGroup openGroup(int groupId, LogApplier applier, boolean preferredLeader)
      throws IOException {
    GroupDirectory directory = getDirectory(groupId);
    if (directory.needsLineage()) {
      LineageAgreement.assignLineage(this, directory, applier);
    }
    RaftGroup group = new RaftGroup(this, groupId, applier, preferredLeader);
    groups.put(groupId, group);
    group.start();
    return group;
  }

  /** Returns the status of a group's member on any node, or empty if that node does not answer. */
  public Optional<MemberStatus> tryFetchStatus(String node, int groupId) {
    return startStatusCall(node, groupId).join();
  }

  @Override
  public void close() {
    server.close();
    client.close();
    health.close();
    timeouts.close();
    generationTask.close();
  }

  /** Polls do not wait for a slow member, so without sharing their calls would pile up on it. */
  CompletableFuture<Optional<MemberStatus>> requestStatus(String node, int groupId) {
    return statusCalls
        .computeIfAbsent(
            new Member(node, groupId),
            _ -> new SharedCall<>(() -> startStatusCall(node, groupId), executor))
        .startOrJoin();
  }

  /** Passes the status to the non-blocking {@code consumer} if {@code node} answers. */
  void requestStatus(String node, int groupId, Consumer<MemberStatus> consumer) {
    var _ = requestStatus(node, groupId).thenAccept(status -> status.ifPresent(consumer));
  }

  ElectionTimeout electionTimeout() {
    return electionTimeout;
  }

  ClusterConfig config() {
    return config;
  }

  PeerDirectory peers() {
    return peers;
  }

  DiskGenerations generations() {
    return generations;
  }

  ReplacementMarker replacementMarker() {
    return replacementMarker;
  }

  Scheduler scheduler() {
    return scheduler;
  }

  CoarseTimeouts timeouts() {
    return timeouts;
  }

  PeerRouter router() {
    return router;
  }

  Optional<RaftGroup> findGroup(int groupId) {
    return Optional.ofNullable(groups.get(groupId));
  }

  /** Returns false if this node's copy of the group belongs to another lineage. */
  boolean acceptsLineage(int groupId, long lineage) {
    RaftGroup group = groups.get(groupId);
    if (group != null) {
      return group.lineage() == lineage;
    }
    GroupDirectory directory = getDirectory(groupId);
    try {
      return !directory.exists() || directory.readLineage() == lineage;
    } catch (IOException e) {
      return false;
    }
  }

  /** Passes a commit index from a leader's reply to this node's member, if there is one. */
  void recordCommit(int groupId, long lineage, long term, long index) {
    findGroup(groupId).ifPresent(group -> group.receiver().receiveCommit(lineage, term, index));
  }

  void removeGroup(int groupId, RaftGroup group) {
    groups.remove(groupId, group);
  }

  private CompletableFuture<Optional<MemberStatus>> startStatusCall(String node, int groupId) {
    if (node.equals(nodeName())) {
      try {
        return completedFuture(Optional.of(getLocalStatus(groupId)));
      } catch (IOException e) {
        return completedFuture(Optional.empty());
      }
    }
    MemberStatus caller =
        MemberStatus.newBuilder()
            .setLineage(findGroup(groupId).map(RaftGroup::lineage).orElse(0L))
            .build();
    return router
        .startCall(
            node,
            new PeerRequest(PeerRequest.Operation.GET_STATUS, groupId, caller.toByteString()),
            CALL_TIMEOUT,
            () -> false)
        .thenApply(reply -> {
          MemberStatus status = PeerReply.parseContent(MemberStatus.parser(), reply);
          if (status.getLeading()) {
            recordCommit(groupId, status.getLineage(), status.getTerm(), status.getCommitIndex());
          }
          return Optional.of(status);
        })
        .exceptionallyCompose(failure -> {
          logger.debug("Shard {}: {} reports no status", groupId, node, failure);
          return groups.isEmpty()
              ? new CompletableFuture<Optional<MemberStatus>>()
                  .completeOnTimeout(Optional.empty(), JOIN_RETRY_DELAY.toMillis(), MILLISECONDS)
              : completedFuture(Optional.empty());
        });
  }

  private NodePing.Builder createPing(String node) {
    NodePing.Builder ping =
        NodePing.newBuilder().setSender(nodeName()).addAllNodes(listNodesToReport(node));
    peers.findRestoreTime().ifPresent(ping::setRestoredAtMillis);
    return ping;
  }

  /** Covers every group, including those of which {@code restoredNode} was no member. */
  private void recordReplacement(String restoredNode) {
    String reason = replacementMarker.recordRestore(restoredNode);
    groups.values().forEach(group -> group.abandonMember(reason));
  }

  private List<TopologyNode> listNodesToReport(String node) {
    return health.getOwnHealth().getReady() && !health.isReady(node)
        ? peers.listStoredNodes()
        : List.of();
  }

  private void runTick() {
    heartbeats.runTick(health, router);
  }

  private void exchangeGenerations() throws IOException {
    if (!groups.isEmpty()) {
      groups.values().forEach(RaftGroup::requestGenerations);
      generations.advanceGenerations(Maps.filterValues(groups, RaftGroup::isRecovered).keySet());
    }
  }

  private CompletableFuture<byte[]> handleRequest(String callerNode, PeerRequest request)
      throws IOException {
    boolean isMember = peers.isMember(callerNode);
    // An old node can have a member's name. One old disk, which never becomes ready, must not stop
    // the current members by a restore time from a fast clock.
    if ((!isMember || health.getOwnHealth().getReady()) && isPingFromBeforeRestore(request)) {
      return encodeReply(NodePingReply.newBuilder().setSenderReplaced(true).build());
    }
    if (!isMember) {
      throw new IOException(
          "node %s was removed from site %s or never added".formatted(callerNode, settings.site()));
    }
    int groupId = request.groupId();
    ByteString content = request.content();
    return switch (request.operation()) {
      case GET_STATUS -> encodeReply(getLocalStatus(groupId));
      case PING -> {
        NodePing ping = NodePing.parseFrom(content);
        peers.addReportedNodes(ping.getNodesList());
        yield encodeReply(heartbeats.answerPing(ping, health.createReport()));
      }
      case RELAY -> router.relayRequest(request);
      case PROPOSE ->
          getGroup(groupId).receiveProposal(content).thenApply(ProposalReply::toByteArray);
      case APPEND_ENTRIES -> {
        // The entries share the bytes of the request.
        CodedInputStream input = content.newCodedInput();
        input.enableAliasing(true);
        yield encodeReply(
            getGroup(groupId).receiver().receiveAppend(AppendRequest.parseFrom(input)));
      }
      case REQUEST_VOTE ->
          encodeReply(
              getGroup(groupId).receiver().receiveVoteRequest(VoteRequest.parseFrom(content)));
      case START_ELECTION ->
          encodeReply(
              getGroup(groupId).receiver().receiveElectionRequest(LeaderNotice.parseFrom(content)));
      case REQUIRE_SNAPSHOT ->
          encodeReply(
              getGroup(groupId).receiver().receiveSnapshotNotice(LeaderNotice.parseFrom(content)));
    };
  }

  private static CompletableFuture<byte[]> encodeReply(MessageLite reply) {
    return completedFuture(reply.toByteArray());
  }

  /**
   * A restored node only answers. If it called the nodes that it omits, every rehearsal of a
   * restore would stop the live site.
   */
  private boolean isPingFromBeforeRestore(PeerRequest request) throws IOException {
    if (request.operation() != PeerRequest.Operation.PING) {
      return false;
    }
    NodePing ping = NodePing.parseFrom(request.content());
    return ping.hasRestoredAtMillis()
        && ping.getRestoredAtMillis() < peers.findRestoreTime().orElse(0);
  }

  private MemberStatus getLocalStatus(int groupId) throws IOException {
    if (!groups.containsKey(groupId)) {
      GroupDirectory directory = getDirectory(groupId);
      MemberStatus.Builder status =
          MemberStatus.newBuilder()
              .setNode(nodeName())
              .setLastIndex(LogPosition.NONE.index())
              .setGenerations(generations.getGenerations(groupId));
      // A log that exists but is not open must not be reported as empty.
      if (!directory.exists()) {
        return status.build();
      }
      if (directory.needsLineage()) {
        LineageOrigin origin = directory.readOrigin();
        return status.setOrigin(origin).setLineage(origin.getNonce()).build();
      }
    }
    return getGroup(groupId).getStatus();
  }

  private RaftGroup getGroup(int groupId) throws IOException {
    return findGroup(groupId)
        .orElseThrow(() -> new IOException("shard " + groupId + " is not open"));
  }
}
