package dev.legate.cluster.admin;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.proto.SurvivorReport;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.LogPosition;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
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
    CONTINUE_FROM_THIS_COPY,
    /** Another survivor's copy becomes the shard, and is at least as new as this node's. */
    DISCARD_THIS_COPY,
    /** The shard has left the node with the newest surviving copy, so it stays unavailable. */
    KEEP_OUTDATED_COPY,
    /** No survivor has a copy, so the shard stays unavailable. */
    REPORT_LOST_SHARD
  }

  private final OfflineNode node;
  private final DataLossMarker dataLossMarker;
  private final DataLossMarker placementMarker;
  private final String self;
  private final Set<String> lostNodes;
  private final SurvivorReport ownReport;
  private final SortedMap<Integer, Action> plan;

  /** Plans the override for a stopped node, without changing its shards. */
  public ForcedRecovery(NodeSettings settings, NodeStore store, Set<String> lostNodes)
      throws IOException {
    this(settings, store, lostNodes, List.of());
  }

  /**
   * Plans with the {@code reports} of all survivors. A shard without a majority needs them, unless
   * this node is the only survivor.
   */
  public ForcedRecovery(
      NodeSettings settings, NodeStore store, Set<String> lostNodes, List<SurvivorReport> reports)
      throws IOException {
    node = new OfflineNode(settings, store);
    dataLossMarker = new DataLossMarker(settings.dataDirectory());
    placementMarker = DataLossMarker.ofPlacements(settings.dataDirectory());
    self = settings.self().name();
    this.lostNodes = Set.copyOf(lostNodes);
    requireCurrentReports(reports, self, node.readLastRunTime());
    List<String> configuredNodes = settings.seeds().stream().map(NodeAddress::name).toList();
    ownReport = node.createReport(lostNodes);
    plan = new RecoveryPlanner(ownReport, reports, configuredNodes).computePlan();
  }

  /** Returns the action for each shard that needs one, by shard ID. */
  public SortedMap<Integer, Action> getPlan() {
    return Collections.unmodifiableSortedMap(plan);
  }

  /** Returns the IDs of the shards that stay unavailable after every survivor has executed. */
  public Set<Integer> listUnrecoverableShards() {
    return Maps.filterValues(
            getPlan(),
            action -> action == Action.KEEP_OUTDATED_COPY || action == Action.REPORT_LOST_SHARD)
        .keySet();
  }

  public boolean canLoseData() {
    return plan.containsValue(Action.CONTINUE_FROM_THIS_COPY)
        || plan.containsValue(Action.DISCARD_THIS_COPY);
  }

  /** Can be repeated, with a new plan, after an interruption at any point. */
  public void execute() throws IOException {
    for (Map.Entry<Integer, Action> step : plan.entrySet()) {
      switch (step.getValue()) {
        case SKIP_LOST_MEMBERS -> node.getDirectory(step.getKey()).writeLostMembers(lostNodes);
        case CONTINUE_FROM_THIS_COPY -> continueFromThisCopy(step.getKey());
        case DISCARD_THIS_COPY -> node.discardCopy(step.getKey());
        case KEEP_OUTDATED_COPY, REPORT_LOST_SHARD -> {}
      }
    }
  }

  /** Compared with stale reports, each survivor's own copy would be the newest one. */
  private static void requireCurrentReports(
      List<SurvivorReport> reports, String nodeName, Instant lastRunTime) {
    for (SurvivorReport report : reports) {
      if (report.getWrittenAtMillis() < lastRunTime.toEpochMilli()) {
        throw new RefusedException(
            Refusal.Code.INVALID,
            "Nothing was changed, because the report of %s (%s) was written before %s last ran (%s). Stop all survivors and check their clocks. Then run the command with a new --reports DIRECTORY on each, copy all report files to each, and repeat it on each"
                .formatted(
                    report.getNode(),
                    Instant.ofEpochMilli(report.getWrittenAtMillis()),
                    nodeName,
                    lastRunTime));
      }
    }
  }

  private void continueFromThisCopy(int shardId) throws IOException {
    Set<String> writers = new HashSet<>(lostNodes);
    writers.add(self);
    writers.addAll(node.createApplier(shardId).getMembership().getMembersList());
    dataLossMarker.create(writers);
    placementMarker.create();
    SurvivorReport.Copy copy = ownReport.getCopiesOrThrow(shardId);
    node.getDirectory(shardId)
        .beginForcedRecovery(new LogPosition(copy.getApplicableTerm(), copy.getApplicableIndex()));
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
    node.getDirectory(shardId).finishForcedRecovery(node.getAppliedPosition(shardId));
  }
}
