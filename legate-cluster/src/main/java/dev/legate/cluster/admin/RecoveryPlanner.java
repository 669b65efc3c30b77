package dev.legate.cluster.admin;

import com.google.common.collect.Sets;
import dev.legate.cluster.admin.ForcedRecovery.Action;
import dev.legate.cluster.proto.LineageOrigin;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.SurvivorReport;
import dev.legate.cluster.proto.SurvivorReport.Copy;
import dev.legate.cluster.proto.Topology;
import dev.legate.cluster.raft.LineageOrigins;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Computes one survivor's part of a forced recovery, without I/O. A node's own membership may be
 * outdated, so a lineage ends only with the reports of all nodes that are not lost.
 */
final class RecoveryPlanner {
  private static final Comparator<MemberStatus> LOG_ORDER =
      Comparator.comparingLong(MemberStatus::getLastTerm)
          .thenComparingLong(MemberStatus::getLastIndex);

  /** Is total, and its maximum stays the maximum while the survivors execute their plans. */
  private static final Comparator<Copy> COPY_ORDER =
      Comparator.comparingLong(Copy::getApplicableTerm)
          .thenComparingLong(Copy::getApplicableIndex)
          .thenComparing(copy -> isInterrupted(copy.getStatus()))
          .thenComparing(copy -> copy.getStatus().getHasHistory())
          .thenComparing(copy -> copy.getStatus().getNode());

  private final SurvivorReport ownReport;
  private final Map<String, SurvivorReport> reports = new TreeMap<>();
  private final Set<String> lostNodes;
  private final Topology topology;
  private final Set<String> unreportedNodes = new TreeSet<>();

  RecoveryPlanner(
      SurvivorReport ownReport, List<SurvivorReport> otherReports, List<String> configuredNodes) {
    this.ownReport = ownReport;
    lostNodes = new TreeSet<>(ownReport.getLostNodesList());
    otherReports.forEach(report -> reports.put(report.getNode(), report));
    reports.put(ownReport.getNode(), ownReport);
    topology =
        Collections.max(
                reports.values(),
                Comparator.comparingLong(SurvivorReport::getTopologyTerm)
                    .thenComparingLong(SurvivorReport::getTopologyIndex))
            .getTopology();
    unreportedNodes.addAll(configuredNodes);
    topology.getNodesList().forEach(node -> unreportedNodes.add(node.getName()));
    // A shard's log can name a node before the applied topology does.
    reports.values().stream()
        .flatMap(report -> report.getCopiesMap().values().stream())
        .forEach(copy -> unreportedNodes.addAll(Quorums.listAllMembers(copy.getStatus())));
    validateInput(Sets.union(unreportedNodes, Set.copyOf(topology.getRemovedNodesList())));
    topology.getRemovedNodesList().forEach(unreportedNodes::remove);
    unreportedNodes.removeAll(lostNodes);
    unreportedNodes.removeAll(reports.keySet());
    if (!otherReports.isEmpty()) {
      requireAllReports();
    }
  }

  SortedMap<Integer, Action> computePlan() {
    SortedMap<Integer, Action> plan = new TreeMap<>();
    for (ShardPlacement shard : topology.getShardsList()) {
      if (ownReport.containsCopies(shard.getId())) {
        planShard(shard).ifPresent(action -> plan.put(shard.getId(), action));
      } else if (isLost(shard)) {
        requireAllReports();
        plan.put(shard.getId(), Action.REPORT_LOST_SHARD);
      }
    }
    return plan;
  }

  private boolean isLost(ShardPlacement shard) {
    return !shard.getCreating()
        && Collections.disjoint(Placements.listHolders(shard), unreportedNodes)
        && reports.values().stream().noneMatch(report -> report.containsCopies(shard.getId()));
  }

  private void validateInput(Set<String> knownNodes) {
    for (SurvivorReport report : reports.values()) {
      if (!report.getSite().equals(ownReport.getSite())
          || !lostNodes.equals(Set.copyOf(report.getLostNodesList()))) {
        throw new RefusedException(
            Refusal.Code.INVALID,
            "The report of %s is for another recovery: site=%s, lost=%s"
                .formatted(report.getNode(), report.getSite(), report.getLostNodesList()));
      }
    }
    for (String lost : lostNodes) {
      if (lost.equals(ownReport.getNode()) || !knownNodes.contains(lost)) {
        throw new RefusedException(
            Refusal.Code.INVALID,
            "%s is not another node of site %s".formatted(lost, ownReport.getSite()));
      }
      if (reports.containsKey(lost)) {
        throw new RefusedException(
            Refusal.Code.INVALID, "%s is listed in --lost, but has a report".formatted(lost));
      }
    }
  }

  private Optional<Action> planShard(ShardPlacement shard) {
    List<Copy> copies =
        reports.values().stream()
            .filter(report -> report.containsCopies(shard.getId()))
            .map(report -> report.getCopiesOrThrow(shard.getId()))
            .toList();
    List<MemberStatus> statuses = copies.stream().map(Copy::getStatus).toList();
    MemberStatus own = ownReport.getCopiesOrThrow(shard.getId()).getStatus();
    MemberStatus newest = Collections.max(statuses, LOG_ORDER);
    copies.forEach(copy -> requireNoEntriesAfterFork(shard.getId(), copy, newest));
    Set<String> holders = Placements.listHolders(shard);
    if (statuses.stream().anyMatch(RecoveryPlanner::isInterrupted)
        || !hasQuorum(newest, statuses)) {
      requireAllReports();
      String selectedNode = Collections.max(copies, COPY_ORDER).getStatus().getNode();
      if (!holders.contains(selectedNode)) {
        return Optional.of(Action.KEEP_OUTDATED_COPY);
      }
      return Optional.of(
          selectedNode.equals(own.getNode())
              ? Action.CONTINUE_FROM_THIS_COPY
              : Action.DISCARD_THIS_COPY);
    }
    if (LineageOrigins.hasAbandoned(newest.getOrigin(), own.getLineage())) {
      return Optional.of(Action.DISCARD_THIS_COPY);
    }
    return holders.contains(own.getNode())
            && !Collections.disjoint(Sets.union(holders, Quorums.listAllMembers(newest)), lostNodes)
        ? Optional.of(Action.SKIP_LOST_MEMBERS)
        : Optional.empty();
  }

  /** A new lineage has the newest log even if its node planned without {@code copy}'s report. */
  private static void requireNoEntriesAfterFork(int shardId, Copy copy, MemberStatus newest) {
    LineageOrigin origin = newest.getOrigin();
    MemberStatus status = copy.getStatus();
    if (origin.hasForkTerm()
        && status.getLineage() == origin.getAbandonedLineage()
        && !status.getNode().equals(newest.getNode())
        && (copy.getApplicableTerm() == origin.getForkTerm()
            ? copy.getApplicableIndex() > origin.getForkIndex()
            : copy.getApplicableTerm() > origin.getForkTerm())) {
      throw new RefusedException(
          Refusal.Code.INVALID,
          "Nothing was changed, because %1$s has newer entries of shard %2$d than an earlier forced recovery kept on %3$s. To keep them, list %3$s in --lost, which discards the writes since that recovery. Otherwise list %1$s in --lost"
              .formatted(status.getNode(), shardId, newest.getNode()));
    }
  }

  /** Counts an unreported node as a voter, which is safe because the members verify it online. */
  private boolean hasQuorum(MemberStatus newest, List<MemberStatus> statuses) {
    Set<String> voters = new TreeSet<>(unreportedNodes);
    statuses.stream()
        .filter(status -> status.getHasHistory() && status.getLineage() == newest.getLineage())
        .forEach(status -> voters.add(status.getNode()));
    return Quorums.isQuorum(newest, voters::contains);
  }

  private static boolean isInterrupted(MemberStatus status) {
    return LineageOrigins.hasAbandoned(status.getOrigin(), status.getLineage());
  }

  private void requireAllReports() {
    if (!unreportedNodes.isEmpty()) {
      throw new RefusedException(
          Refusal.Code.INVALID,
          "Nothing was changed, because these nodes may have newer copies and their reports are missing or expired: %s. Run the command with --reports DIRECTORY on every stopped survivor, copy all report files to each, and repeat it on each. List a node that has no data in --lost"
              .formatted(String.join(", ", unreportedNodes)));
    }
  }
}
