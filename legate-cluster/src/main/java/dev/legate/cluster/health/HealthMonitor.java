package dev.legate.cluster.health;

import com.google.common.base.Stopwatch;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.proto.NodeHealth;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pings the other nodes of the site, and compares this node with them. No safety rule relies on it.
 */
public final class HealthMonitor implements AutoCloseable {
  public static final Duration PING_INTERVAL = Duration.ofMillis(100);

  private static final Logger logger = LoggerFactory.getLogger(HealthMonitor.class);
  private static final Duration DISK_PROBE_INTERVAL = Duration.ofMillis(250);
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(90);
  private static final double WARM_UP_STEP = 1.0 / WARM_UP_TIME.dividedBy(PING_INTERVAL);

  /** In a larger site the peers take turns. */
  private static final int MAX_PINGS_PER_INTERVAL = 4;

  private final String self;
  private final Supplier<List<NodeAddress>> nodes;
  private final Function<String, CompletableFuture<NodeHealth>> ping;
  private final DiskProbe disk;
  private final WithdrawalPolicy policy;
  private final StallMeter stallMeter = new StallMeter(System.nanoTime());
  private final StallPolicy stallPolicy = new StallPolicy();
  private final List<PeriodicTask> tasks;
  private final Map<String, PeerLink> links = new ConcurrentHashMap<>();
  private volatile Consumer<String> outageListener = _ -> {};
  private volatile BooleanSupplier readiness = () -> false;
  private volatile Supplier<List<Integer>> servingShards = List::of;
  private volatile List<String> rpcUnreachablePeers = List.of();
  private volatile boolean diskFull;
  private volatile NodeHealth own = NodeHealth.getDefaultInstance();
  private final Stopwatch sinceLastRound = Stopwatch.createUnstarted();
  private long roundCount;

  /** Calls {@code roundListener} after each round of pings, on the same thread. */
  public HealthMonitor(
      String self,
      Path probeFile,
      Supplier<List<NodeAddress>> nodes,
      Function<String, CompletableFuture<NodeHealth>> ping,
      Runnable roundListener,
      Scheduler scheduler) {
    this.self = self;
    this.nodes = nodes;
    this.ping = ping;
    disk = new DiskProbe(probeFile);
    policy = new WithdrawalPolicy(self);
    tasks =
        List.of(
            scheduler.createTask(
                "peer-pings",
                PING_INTERVAL,
                () -> {
                  runRound();
                  roundListener.run();
                }),
            scheduler.createTask("disk-probe", DISK_PROBE_INTERVAL, disk::measureWrite));
  }

  /**
   * Starts the measurements. No argument may block.
   *
   * @param readiness whether this node could serve requests
   * @param servingShards the IDs of the shards whose local copy could serve requests
   * @param outageListener takes the name of each peer that answers again after a long outage
   */
  public void start(
      BooleanSupplier readiness,
      Supplier<List<Integer>> servingShards,
      Consumer<String> outageListener) {
    this.readiness = readiness;
    this.servingShards = servingShards;
    this.outageListener = outageListener;
    tasks.forEach(PeriodicTask::start);
  }

  public NodeHealth getOwnHealth() {
    return own;
  }

  /**
   * Returns the reply to a ping. It has the current time, as the last round can precede a pause.
   */
  public NodeHealth createReport() {
    return own.toBuilder().setWallClockMillis(System.currentTimeMillis()).build();
  }

  /** Returns whether {@code node} is this node, or answers it directly. */
  public boolean isConnected(String node) {
    return findHealth(node).isPresent();
  }

  /** Returns whether {@code node} answers on both ports, reaches a peer and is not withdrawn. */
  public boolean isHealthy(String node) {
    return !isRpcUnreachable(node)
        && findHealth(node)
            .filter(health -> !health.getWithdrawn())
            // A node that can open no connection gets no reports, so it cannot withdraw by itself.
            .filter(health -> node.equals(self) || health.getLinkLatencyMicrosCount() > 0)
            .isPresent();
  }

  /** Returns whether {@code node} is healthy, and does not stall more than most. */
  public boolean isResponsive(String node) {
    return isHealthy(node) && findHealth(node).filter(NodeHealth::getAvoided).isEmpty();
  }

  public boolean isWithdrawn(String node) {
    return findHealth(node).filter(NodeHealth::getWithdrawn).isPresent();
  }

  /** Records a synced write that has just ended, and whose size did not add to its duration. */
  public void recordSmallWrite(long startNanos) {
    stallMeter.recordWrite(startNanos, System.nanoTime());
  }

  /** Returns whether {@code node} is healthy, and its copy of the shard could serve requests. */
  public boolean canServeShard(String node, int shardId) {
    return isHealthy(node)
        && findHealth(node)
            .filter(health -> health.getServingShardsList().contains(shardId))
            .isPresent();
  }

  /** Returns whether {@code node} answers on its Raft port, but not on its RPC port. */
  public boolean isRpcUnreachable(String node) {
    return rpcUnreachablePeers.contains(node);
  }

  public void setRpcUnreachablePeers(List<String> peers) {
    if (!rpcUnreachablePeers.containsAll(peers)) {
      logger.warn("Peers answer on their raftPort, but not on their rpcPort: {}", peers);
    }
    rpcUnreachablePeers = peers;
  }

  /** A node with a full disk reports no serving shards, because it refuses uploads. */
  public void setDiskFull(boolean diskFull) {
    this.diskFull = diskFull;
  }

  public void setLeavingNodes(List<String> names) {
    policy.setLeavingNodes(names);
  }

  /** Returns whether {@code node} is connected, and could serve requests. */
  public boolean isReady(String node) {
    return findHealth(node).filter(NodeHealth::getReady).isPresent();
  }

  /** Returns the latest time that the clocks of most connected nodes have reached. */
  public Instant getMajorityTime() {
    long[] times = listSortedTimes(link -> link.findReport().map(NodeHealth::getWallClockMillis));
    return Instant.ofEpochMilli(times[(times.length - 1) / 2]);
  }

  /** Returns the earliest time that the clocks of most connected nodes have not passed. */
  public Instant getMajorityUpperBound() {
    long[] times = listSortedTimes(PeerLink::findClockUpperBoundMillis);
    return Instant.ofEpochMilli(times[times.length / 2]);
  }

  private long[] listSortedTimes(Function<PeerLink, Optional<Long>> findPeerMillis) {
    return LongStream.concat(
            LongStream.of(System.currentTimeMillis()),
            links.values().stream()
                .flatMap(link -> findPeerMillis.apply(link).stream())
                .mapToLong(Long::longValue))
        .filter(millis -> millis != 0)
        .sorted()
        .toArray();
  }

  /** Returns the fraction of its usual load that {@code node} can take. */
  public double getWarmUpProgress(String node) {
    return findHealth(node).map(NodeHealth::getWarmUpProgress).orElse(0.0);
  }

  /** Returns a peer that reaches {@code node}, if this node does not. */
  public Optional<String> findRelay(String node) {
    return isConnected(node) || !links.containsKey(node)
        ? Optional.empty()
        : links.keySet().stream()
            .filter(peer ->
                findHealth(peer)
                    .filter(health -> health.containsLinkLatencyMicros(node))
                    .isPresent())
            .max(Comparator.comparing(this::isHealthy));
  }

  /** Returns for how long neither this node nor a peer has reached {@code node}. */
  public Duration getSilence(String node) {
    return Optional.ofNullable(links.get(node)).map(PeerLink::getSilence).orElse(Duration.ZERO);
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  private Optional<NodeHealth> findHealth(String node) {
    return node.equals(self)
        ? Optional.of(own)
        : Optional.ofNullable(links.get(node)).flatMap(PeerLink::findReport);
  }

  private void runRound() {
    List<String> peers =
        nodes.get().stream().map(NodeAddress::name).filter(node -> !node.equals(self)).toList();
    links.keySet().retainAll(peers);
    updateOwnHealth(peers.size() + 1);
    int turnCount = countTurns(peers.size());
    long turn = roundCount++;
    for (String peer : peers) {
      PeerLink link =
          links.computeIfAbsent(
              peer, _ -> new PeerLink(() -> ping.apply(peer), () -> outageListener.accept(peer)));
      // A node that reaches nobody is probably the one that is cut off.
      boolean silent =
          !isConnected(peer) && findRelay(peer).isEmpty() && own.getLinkLatencyMicrosCount() > 0;
      link.setSilence(silent ? link.getSilence().plus(PING_INTERVAL) : Duration.ZERO);
      if (turn++ % turnCount == 0) {
        link.sendPing();
      }
    }
  }

  private static int countTurns(int peerCount) {
    return Math.ceilDiv(peerCount, MAX_PINGS_PER_INTERVAL);
  }

  private void updateOwnHealth(int nodeCount) {
    NodeHealth.Builder health =
        own.toBuilder()
            .setReady(readiness.getAsBoolean())
            .setDiskLatencyMicros(disk.computeLatencyMicros())
            .setStallShare(stallMeter.updateShare(System.nanoTime()))
            .clearRpcUnreachablePeers()
            .addAllRpcUnreachablePeers(rpcUnreachablePeers)
            .clearServingShards()
            .addAllServingShards(diskFull ? List.of() : servingShards.get())
            .clearLinkLatencyMicros();
    if (health.getReady()) {
      health.setWarmUpProgress(Math.min(1, health.getWarmUpProgress() + WARM_UP_STEP));
    }
    Map<String, NodeHealth> reports = new HashMap<>();
    links.forEach((peer, link) ->
        link.findReport()
            .ifPresent(report -> {
              reports.put(peer, report);
              health.putLinkLatencyMicros(peer, link.computeLatencyMicros());
            }));
    NodeHealth measured = health.build();
    Duration elapsed = sinceLastRound.elapsed();
    sinceLastRound.reset().start();
    Optional<String> reason = policy.evaluateHealth(measured, reports, nodeCount, elapsed);
    if (reason.isPresent() != own.getWithdrawn()) {
      reason.ifPresentOrElse(
          found -> logger.warn("This node leaves its requests and shards to the others: {}", found),
          () -> logger.info("This node takes requests and shards again"));
    }
    own =
        health
            .setWithdrawn(reason.isPresent())
            .setAvoided(evaluateStalls(measured, reports.values(), nodeCount, elapsed))
            .build();
  }

  /** Returns whether requests should avoid this node. */
  private boolean evaluateStalls(
      NodeHealth measured, Collection<NodeHealth> peers, int nodeCount, Duration elapsed) {
    peers.stream()
        .mapToLong(NodeHealth::getDiskLatencyMicros)
        .sorted()
        .skip(peers.size() / 2)
        .findFirst()
        .ifPresent(stallMeter::setBaselineMicros);
    // A report can be a round old when it is sent, and take another to arrive.
    int reportAgeCount = countTurns(nodeCount - 1) + 2;
    boolean avoided = stallPolicy.shouldAvoid(measured, peers, nodeCount, reportAgeCount, elapsed);
    if (avoided && !measured.getAvoided()) {
      logger.info(
          "This node declines new requests, because its log was stalled for {}% of the time",
          Math.round(100 * measured.getStallShare()));
    } else if (!avoided && measured.getAvoided()) {
      logger.info("This node no longer declines requests because of stalls");
    }
    return avoided;
  }
}
