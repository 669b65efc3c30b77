package dev.legate.cluster.topology;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.proto.TopologyNode;
import dev.legate.cluster.raft.PeerDirectory;
import dev.legate.core.Formats;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.FormatLevels;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Refusal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * This node's copy of the topology, completed by the addresses in its own settings and those that
 * peers report.
 */
public final class SiteTopology implements PeerDirectory {
  private static final String KEY = "cluster/topology";
  private static final String FORMAT_LEVELS_KEY = "cluster/format-levels";
  private static final int MAX_UPDATE_ATTEMPTS = 20;

  private final Map<String, NodeAddress> configuredNodes = new LinkedHashMap<>();
  private final ProjectView localCatalog;

  /** Lets an outdated copy accept the log entries of a leader that it does not list yet. */
  private final Set<String> reportedMembers = ConcurrentHashMap.newKeySet();

  private final Map<String, NodeAddress> reportedAddresses = new ConcurrentHashMap<>();
  private volatile Topology topology;
  private volatile FormatLevels formatLevels;

  public SiteTopology(NodeSettings settings, ProjectView localCatalog) {
    this.localCatalog = localCatalog;
    topology = read(localCatalog);
    formatLevels = Formats.applyMinimum(readFormatLevels(localCatalog));
    settings.seeds().forEach(seed -> configuredNodes.put(seed.name(), seed));
    configuredNodes.put(settings.self().name(), settings.self());
  }

  /** Returns the stored topology, which has no shards until the site's first leader writes it. */
  public static Topology read(ProjectView catalog) {
    return Messages.readLocal(catalog, KEY, Topology.parser());
  }

  /** Returns a command that is refused with {@code CONFLICT} unless {@code expected} is current. */
  public static Command createUpdate(Topology expected, Topology updated) {
    return createCompareAndSet(KEY, expected.toByteString(), updated.toByteString());
  }

  /** Returns the stored levels, which are 0 until the first upgrade without a stop. */
  public static FormatLevels readFormatLevels(ProjectView catalog) {
    return Messages.readLocal(catalog, FORMAT_LEVELS_KEY, FormatLevels.parser());
  }

  /** Like {@link #createUpdate(Topology, Topology)}. */
  public static Command createUpdate(FormatLevels expected, FormatLevels updated) {
    return createCompareAndSet(FORMAT_LEVELS_KEY, expected.toByteString(), updated.toByteString());
  }

  /** Applies {@code change} to the current topology, atomically with {@code otherWrites}. */
  @CanIgnoreReturnValue
  public static Topology update(
      SiteCluster cluster, Command otherWrites, UnaryOperator<Topology> change) {
    for (int attemptCount = 1; ; attemptCount++) {
      Topology current = read(cluster.syncCatalog());
      Topology updated = change.apply(current);
      if (updated.equals(current)) {
        return current;
      }
      CommandResult result =
          cluster.submit(createUpdate(current, updated).toBuilder().mergeFrom(otherWrites).build());
      if (result.getRefusal().getCode() != Refusal.Code.CONFLICT
          || attemptCount == MAX_UPDATE_ATTEMPTS) {
        RefusedException.requireAccepted(result);
        return updated;
      }
    }
  }

  static Command createCompareAndSet(String key, ByteString expected, ByteString updated) {
    return Command.newBuilder()
        .setProjectId(ProjectView.CATALOG_ID)
        .setLocalWrite(
            LocalWrite.newBuilder()
                .addMutations(
                    LocalMutation.newBuilder()
                        .setKey(key)
                        .setExpectedValue(expected)
                        .setValue(updated)))
        .build();
  }

  public static NodeAddress toAddress(TopologyNode node) {
    return new NodeAddress(node.getName(), node.getHost(), node.getRpcPort(), node.getRaftPort());
  }

  public static TopologyNode toTopologyNode(NodeAddress address) {
    return TopologyNode.newBuilder()
        .setName(address.name())
        .setHost(address.host())
        .setRpcPort(address.rpcPort())
        .setRaftPort(address.raftPort())
        .build();
  }

  public Topology get() {
    return topology;
  }

  public FormatLevels getFormatLevels() {
    return formatLevels;
  }

  public synchronized void reload() {
    topology = read(localCatalog);
    formatLevels = Formats.applyMinimum(readFormatLevels(localCatalog));
  }

  /** Like {@link #reload}, for a copy that is known to be current and so lists every member. */
  public void reloadCurrent() {
    reload();
    reportedMembers.clear();
    reportedAddresses.clear();
  }

  /** Returns a placement without members for a shard that this copy does not have. */
  public ShardPlacement getPlacement(int shardId) {
    Topology current = topology;
    return shardId >= 0 && shardId < current.getShardsCount()
        ? current.getShards(shardId)
        : ShardPlacement.getDefaultInstance();
  }

  @Override
  public List<NodeAddress> listNodes() {
    List<NodeAddress> nodes =
        topology.getNodesList().stream().map(SiteTopology::toAddress).toList();
    return nodes.isEmpty() ? List.copyOf(configuredNodes.values()) : nodes;
  }

  /** Prefers the settings, so that a whole site can move to new addresses while it is stopped. */
  @Override
  public Optional<NodeAddress> findAddress(String node) {
    return Optional.ofNullable(configuredNodes.get(node))
        .or(() -> Placements.findNode(topology, node).map(SiteTopology::toAddress))
        .or(() -> Optional.ofNullable(reportedAddresses.get(node)))
        .filter(_ -> !isRemoved(node));
  }

  @Override
  public boolean isMember(String node) {
    Topology current = topology;
    return Placements.findNode(current, node).isPresent()
        || (!isRemoved(node) && (reportedMembers.contains(node) || current.getNodesCount() == 0));
  }

  @Override
  public OptionalLong findRestoreTime() {
    Topology current = topology;
    return current.getNodesCount() == 0 || current.getRestoreTimePending()
        ? OptionalLong.empty()
        : OptionalLong.of(current.getRestoredAtMillis());
  }

  @Override
  public void addReportedMembers(Collection<String> nodes) {
    reportedMembers.addAll(nodes);
  }

  @Override
  public List<TopologyNode> listStoredNodes() {
    return topology.getNodesList();
  }

  @Override
  public void addReportedNodes(List<TopologyNode> nodes) {
    for (TopologyNode node : nodes) {
      reportedAddresses.put(node.getName(), toAddress(node));
      reportedMembers.add(node.getName());
    }
  }

  @Override
  public List<String> listExpectedMembers(int shardId) {
    Set<String> nodes = Placements.listHolders(getPlacement(shardId));
    if (shardId == SiteCluster.METADATA_SHARD_ID) {
      // Every voter that this copy names may have been replaced since.
      nodes.addAll(configuredNodes.keySet());
      nodes.addAll(reportedAddresses.keySet());
      nodes.removeIf(this::isRemoved);
    }
    return List.copyOf(nodes);
  }

  private boolean isRemoved(String node) {
    return topology.getRemovedNodesList().contains(node);
  }
}
