package dev.legate.cluster;

import static dev.legate.cluster.SiteCluster.METADATA_SHARD_ID;

import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.UpgradeReport;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.topology.Placements;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.FormatVersion;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.LimitedReader;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the format version of a node's store, unless its site may have acknowledged a command that
 * no disk has applied. This release would evaluate that command by other rules. Until the check has
 * passed, the earlier release can still open the store.
 */
final class UpgradeCheck {
  private static final Logger logger = LoggerFactory.getLogger(UpgradeCheck.class);
  private static final RpcMethod<UpgradeReport, UpgradeReport> EXCHANGE_REPORTS =
      RpcMethod.unary(
          "Upgrade/ExchangeReports",
          UpgradeReport.getDefaultInstance(),
          UpgradeReport.getDefaultInstance());
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Format 6 applies this many entries in one write, and acknowledges none of them before. */
  private static final int ENTRIES_PER_WRITE = 8;

  private final NodeSettings settings;
  private final SiteTopology topology;
  private final UpgradeReport ownReport;
  private final Map<String, UpgradeReport> reportsByNode = new ConcurrentHashMap<>();

  private UpgradeCheck(NodeSettings settings, SiteTopology topology, UpgradeReport ownReport) {
    this.settings = settings;
    this.topology = topology;
    this.ownReport = ownReport;
    reportsByNode.put(settings.self().name(), ownReport);
  }

  /** Blocks until enough nodes of the site have answered, and throws if the upgrade is unsafe. */
  static void upgradeStore(NodeSettings settings, NodeStore store, SiteTopology topology)
      throws IOException {
    if (store.getFormatVersion() < FormatVersion.OLDEST_ACTIVE) {
      new UpgradeCheck(settings, topology, createReport(settings, store)).requireExactUpgrade();
      store.raiseFormatVersion(FormatVersion.OLDEST_ACTIVE);
    }
  }

  /** Lets a running node answer those that start later. An empty node vouches for nothing. */
  static void register(RpcServer server, NodeStore store, SiteTopology topology) {
    server.register(
        EXCHANGE_REPORTS,
        (_, _) ->
            UpgradeReport.newBuilder()
                .setUpgraded(store.openShard(METADATA_SHARD_ID).getAppliedPosition().index() > 0)
                .setActiveFormatVersion(topology.getFormatLevels().getActive())
                .build());
  }

  /**
   * Returns whether a majority of the shard can hold a command that none of {@code reportsByNode}
   * has applied. A node without a report or without a copy can have held any entry.
   */
  static boolean mayHaveUnappliedCommit(
      ShardPlacement shard, Map<String, UpgradeReport> reportsByNode) {
    List<Optional<UpgradeReport.ShardCopy>> copies =
        Placements.listHolders(shard).stream()
            .map(node ->
                Optional.ofNullable(reportsByNode.get(node))
                    .map(report -> report.getCopiesMap().get(shard.getId())))
            .toList();
    long appliedIndex =
        copies.stream()
            .flatMap(Optional::stream)
            .mapToLong(UpgradeReport.ShardCopy::getAppliedIndex)
            .max()
            .orElse(0);
    // The earlier release cannot get past such a claim, so it has acknowledged nothing later.
    if (copies.stream()
        .flatMap(Optional::stream)
        .anyMatch(copy -> copy.getAppliedIndex() == appliedIndex && copy.getHasOversizedClaim())) {
      return false;
    }
    long holderCount =
        copies.stream()
            .filter(
                copy -> copy.map(known -> known.getLastCommandIndex() > appliedIndex).orElse(true))
            .count();
    return !shard.getCreating() && holderCount > shard.getMembersCount() / 2;
  }

  private static UpgradeReport createReport(NodeSettings settings, NodeStore store)
      throws IOException {
    UpgradeReport.Builder report = UpgradeReport.newBuilder();
    for (int shardId : GroupDirectory.listGroupIds(settings.dataDirectory())) {
      LogPosition applied = store.openShard(shardId).getAppliedPosition();
      var copy = UpgradeReport.ShardCopy.newBuilder().setAppliedIndex(applied.index());
      for (CommittedEntry entry :
          new GroupDirectory(settings.dataDirectory(), shardId).readEntriesAfter(applied)) {
        List<Command> commands = CommandBatch.parseFrom(entry.getContent()).getCommandsList();
        if (!commands.isEmpty()) {
          copy.setLastCommandIndex(entry.getIndex());
        }
        if (entry.getIndex() <= applied.index() + ENTRIES_PER_WRITE
            && commands.stream()
                .anyMatch(command -> isOversizedClaim(settings.site(), store, shardId, command))) {
          copy.setHasOversizedClaim(true);
        }
      }
      report.putCopies(shardId, copy.build());
    }
    return report.build();
  }

  private static boolean isOversizedClaim(
      String site, NodeStore store, int shardId, Command command) {
    if (!command.hasClaimBranch()) {
      return false;
    }
    LimitedReader reader = new LimitedReader(store.openShard(shardId).reader());
    var _ = new ShardStateMachine(site, shardId).apply(new WriteBuffer(reader), command);
    return reader.isLimitExceeded();
  }

  private void requireExactUpgrade() throws IOException {
    var address = new InetSocketAddress(settings.bindHost(), settings.self().rpcPort());
    try (RpcServer server = new RpcServer(settings.site(), address, settings.tls());
        RpcClient client = new RpcClient(settings.site(), settings.tls())) {
      server.register(
          EXCHANGE_REPORTS,
          (caller, report) -> {
            reportsByNode.put(caller.node(), report);
            return ownReport;
          });
      server.start();
      List<String> loggedNodes = List.of();
      while (true) {
        // Read first, so that the refusal below rests on all reports.
        List<String> silentNodes = listSilentNodes();
        requireNoEarlierReleaseRunning();
        List<Integer> shardIds = listUnsafeShardIds();
        if (shardIds.isEmpty()) {
          return;
        }
        if (silentNodes.isEmpty()) {
          throw new IOException(describeRefusal(shardIds));
        }
        if (!silentNodes.equals(loggedNodes)) {
          logger.warn(
              "The upgrade of shards {} waits for nodes {}. If they are lost, first replace them"
                  + " with the earlier release",
              shardIds,
              silentNodes);
          loggedNodes = silentNodes;
        }
        Parallel.runAll(silentNodes, node -> exchangeReports(client, node));
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while checking the upgrade");
    }
  }

  private void requireNoEarlierReleaseRunning() throws IOException {
    for (Map.Entry<String, UpgradeReport> node : reportsByNode.entrySet()) {
      UpgradeReport report = node.getValue();
      if (report.getUpgraded() && report.getActiveFormatVersion() < FormatVersion.OLDEST_ACTIVE) {
        throw new IOException(
            ("Refusing the upgrade: node %s writes format version %d, and this release joins a"
                    + " running site only from version %d. Nothing was changed. Complete the"
                    + " upgrade to the release in between, or stop all nodes of the site")
                .formatted(
                    node.getKey(), report.getActiveFormatVersion(), FormatVersion.OLDEST_ACTIVE));
      }
    }
  }

  private List<String> listSilentNodes() {
    return topology.listNodes().stream()
        .map(NodeAddress::name)
        .filter(node -> !reportsByNode.containsKey(node))
        .toList();
  }

  private List<Integer> listUnsafeShardIds() {
    Map<String, UpgradeReport> reports = Map.copyOf(reportsByNode);
    if (reports.values().stream().anyMatch(UpgradeReport::getUpgraded)) {
      return List.of();
    }
    return topology.get().getShardsList().stream()
        .filter(shard -> mayHaveUnappliedCommit(shard, reports))
        .map(ShardPlacement::getId)
        .toList();
  }

  private void exchangeReports(RpcClient client, String node) {
    NodeAddress address = topology.findAddress(node).orElseThrow();
    try {
      reportsByNode.put(
          node,
          client
              .getChannel(
                  new NodeIdentity(settings.site(), node),
                  address.host(),
                  address.rpcPort(),
                  "upgrade")
              .call(EXCHANGE_REPORTS, ownReport, CALL_TIMEOUT));
    } catch (RpcException | RefusedException e) {
      logger.debug("Node {} has not answered the upgrade check", node, e);
    }
  }

  private String describeRefusal(List<Integer> shardIds) {
    return ("Refusing the upgrade to format version %d: shards %s of %s may have acknowledged"
            + " writes that no node has applied. Nothing was changed. Start the earlier release on"
            + " all nodes of the site, wait until they are ready, stop them, and upgrade again")
        .formatted(FormatVersion.OLDEST_ACTIVE, shardIds, settings.site());
  }
}
