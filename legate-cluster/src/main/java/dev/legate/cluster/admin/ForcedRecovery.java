package dev.legate.cluster.admin;

import com.google.protobuf.ByteString;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's override for shards that wait for nodes which will not return. */
public final class ForcedRecovery {
  private static final Logger logger = LoggerFactory.getLogger(ForcedRecovery.class);

  /** What the override does to one shard. */
  public enum Action {
    /** A majority survives, and stops waiting for the lost member. No write is lost. */
    SKIP_LOST_MEMBERS,
    /** This node's copy becomes the shard. Writes that only other members had are lost. */
    CONTINUE_FROM_THIS_COPY
  }

  private final OfflineNode node;
  private final DataLossMarker dataLossMarker;
  private final DataLossMarker placementMarker;
  private final String self;
  private final Set<String> lostNodes;
  private final SortedMap<Integer, Action> plan = new TreeMap<>();

  /** Plans the override for a stopped node, without changing its shards. */
  public ForcedRecovery(NodeSettings settings, NodeStore store, Set<String> lostNodes)
      throws IOException {
    node = new OfflineNode(settings, store);
    dataLossMarker = new DataLossMarker(settings.dataDirectory());
    placementMarker = DataLossMarker.ofPlacements(settings.dataDirectory());
    self = settings.self().name();
    this.lostNodes = Set.copyOf(lostNodes);
    Topology topology = node.readTopology();
    for (String lost : lostNodes) {
      if (lost.equals(self) || Placements.findNode(topology, lost).isEmpty()) {
        throw new RefusedException(
            Refusal.Code.INVALID,
            "%s is not another node of site %s".formatted(lost, settings.site()));
      }
    }
    for (ShardPlacement shard : topology.getShardsList()) {
      if (Placements.listHolders(shard).contains(self)
          && node.getDirectory(shard.getId()).exists()) {
        planShard(shard);
      }
    }
  }

  /** Returns the action for each shard that needs one, by shard ID. */
  public SortedMap<Integer, Action> getPlan() {
    return Collections.unmodifiableSortedMap(plan);
  }

  public void execute() throws IOException {
    for (Map.Entry<Integer, Action> step : plan.entrySet()) {
      switch (step.getValue()) {
        case SKIP_LOST_MEMBERS -> node.getDirectory(step.getKey()).writeLostMembers(lostNodes);
        case CONTINUE_FROM_THIS_COPY -> continueFromThisCopy(step.getKey());
      }
    }
  }

  private void planShard(ShardPlacement shard) {
    // The topology records a change of members only after it has ended.
    List<String> applied = node.createApplier(shard.getId()).getMembership().getMembersList();
    List<String> members = applied.isEmpty() ? shard.getMembersList() : applied;
    boolean hasHistory = node.getDirectory(shard.getId()).hasHistory();
    if (!Quorums.isMajority(
        members, member -> member.equals(self) ? hasHistory : !lostNodes.contains(member))) {
      // While another member survives, it is not known that this copy is the best one.
      if (members.stream().allMatch(member -> member.equals(self) || lostNodes.contains(member))) {
        plan.put(shard.getId(), Action.CONTINUE_FROM_THIS_COPY);
      }
    } else if (!Collections.disjoint(Placements.listHolders(shard), lostNodes)) {
      plan.put(shard.getId(), Action.SKIP_LOST_MEMBERS);
    }
  }

  private void continueFromThisCopy(int shardId) throws IOException {
    dataLossMarker.create();
    placementMarker.create();
    try {
      // Any of these entries may have been acknowledged.
      node.getDirectory(shardId).applyWholeLog(node.createApplier(shardId));
    } catch (NoSuchFileException e) {
      logger.warn(
          "Shard {}: dropping the log from the entry that needs the missing file {}",
          shardId,
          e.getFile());
    }
    node.beginLineage(shardId, List.of(self), ByteString.EMPTY);
    node.getDirectory(shardId).createSurvivor(node.getAppliedPosition(shardId));
  }
}
