package dev.legate.cluster.shard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.NodeHealth;
import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.topology.Placements;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the membership and the leadership of the shards that this node leads where they belong. */
public final class PlacementReconciler {
  private static final Logger logger = LoggerFactory.getLogger(PlacementReconciler.class);
  private static final int MAX_SUCCESSOR_LAG_ENTRIES = 32;
  private static final Duration MEMBERSHIP_CHANGE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RUNNING_REQUEST_TIMEOUT = Duration.ofMinutes(30);

  /**
   * A node that has just started is slow, and one that keeps failing should not be handed shards.
   */
  private static final Duration HEALTHY_TIME_BEFORE_TRANSFER = Duration.ofSeconds(10);

  /** A shard that commits fewer entries while it waits is no load for a node that is warming up. */
  private static final int MIN_BUSY_ENTRIES = 50;

  /** At each check, the successor must have applied what was committed at the previous one. */
  private record ScheduledTransfer(Deadline start, long firstCommitIndex, long commitIndex) {}

  private final NodeContext context;
  private final ShardRegistry shards;
  private final RunningRequests runningRequests;
  private final Map<Integer, Deadline> removalDeadlines = new HashMap<>();
  private final Map<Integer, ScheduledTransfer> scheduledTransfers = new HashMap<>();

  public PlacementReconciler(
      NodeContext context, ShardRegistry shards, RunningRequests runningRequests) {
    this.context = context;
    this.shards = shards;
    this.runningRequests = runningRequests;
  }

  /** Takes at most one step for each shard. */
  public void advance() {
    NodeHealth own = context.consensus().health().getOwnHealth();
    if (own.getWithdrawn() || own.getAvoided()) {
      scheduledTransfers.clear();
      forEachGroupInParallel((shardId, group) -> {
        // No push waits for the metadata shard, and a new leader must measure all loads again.
        if (own.getWithdrawn() || shardId != SiteCluster.METADATA_SHARD_ID) {
          handOverGroup(shardId, group, node -> canRelieve(node, own));
        }
      });
    }
    for (Shard shard : shards.list()) {
      Optional<ConsensusGroup> group = shard.findCopy().flatMap(ShardCopy::findGroup);
      if (group.isEmpty() || !shard.isLeader()) {
        scheduledTransfers.remove(shard.id());
        removalDeadlines.remove(shard.id());
        continue;
      }
      try {
        MemberStatus status = group.get().getStatus();
        if (Set.copyOf(status.getMembersList())
            .equals(Set.copyOf(listDesiredMembers(shard.id())))) {
          balanceLeadership(shard.id(), group.get(), status);
        } else if (Quorums.hasSettledMembership(status)) {
          changeOneMember(shard.id(), group.get(), status);
        }
      } catch (IOException e) {
        logger.warn(
            "Shard {}: a change of members or leader will be retried: {}",
            shard.id(),
            e.toString());
      }
    }
  }

  /** Hands every shard that this node leads to another member, and stands for no more elections. */
  public void drain() {
    forEachGroupInParallel((shardId, group) -> {
      group.startDraining();
      handOverGroup(shardId, group, _ -> true);
    });
  }

  /** Only a better node takes over. Leadership would otherwise circle among three equal ones. */
  private boolean canRelieve(String node, NodeHealth own) {
    HealthMonitor health = context.consensus().health();
    return own.getWithdrawn() ? !health.isWithdrawn(node) : health.isResponsive(node);
  }

  private void forEachGroupInParallel(BiConsumer<Integer, ConsensusGroup> action) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Shard shard : shards.list()) {
        shard
            .findCopy()
            .flatMap(ShardCopy::findGroup)
            .ifPresent(group -> executor.execute(() -> action.accept(shard.id(), group)));
      }
    }
  }

  private void handOverGroup(int shardId, ConsensusGroup group, Predicate<String> isCandidate) {
    try {
      MemberStatus status = group.getStatus();
      if (status.getLeading()) {
        transferToAny(
            shardId, group, status, status.getMembersList().stream().filter(isCandidate).toList());
      }
    } catch (IOException e) {
      logger.warn("Shard {}: cannot hand over leadership: {}", shardId, e.toString());
    }
  }

  private void changeOneMember(int shardId, ConsensusGroup group, MemberStatus status)
      throws IOException {
    // An old topology would undo a change that the previous leader completed.
    shards.get(SiteCluster.METADATA_SHARD_ID).sync();
    context.topology().reload();
    List<String> desired = listDesiredMembers(shardId);
    List<String> members = new ArrayList<>(status.getMembersList());
    List<String> staying = members.stream().filter(desired::contains).toList();
    if (!desired.contains(context.nodeName()) && transferToAny(shardId, group, status, staying)) {
      return;
    }
    List<String> missing = desired.stream().filter(node -> !members.contains(node)).toList();
    Optional<String> joining =
        missing.stream()
            .filter(node ->
                context
                    .consensus()
                    .tryFetchStatus(node, shardId)
                    .filter(MemberStatus::getTermKnown)
                    .filter(member -> member.getLineage() == status.getLineage())
                    .isPresent())
            .findFirst();
    if (joining.isEmpty() && !missing.isEmpty()) {
      return;
    }
    // A small group grows first, so that most members of each membership are not new.
    if (joining.isEmpty() || members.size() > 2) {
      members.stream()
          .filter(node -> !desired.contains(node) && !node.equals(context.nodeName()))
          .min(Comparator.comparing(node -> findSuccessorStatus(shardId, status, node).isPresent()))
          .ifPresent(members::remove);
    }
    if (isUsedByLeavingMember(shardId, status, members)) {
      return;
    }
    removalDeadlines.remove(shardId);
    joining.ifPresent(members::add);
    group.changeMembers(members, MEMBERSHIP_CHANGE_TIMEOUT);
  }

  /** A push or a clone would fail if its node lost the shard. Every node keeps the catalog. */
  private boolean isUsedByLeavingMember(int shardId, MemberStatus status, List<String> remaining) {
    return shardId != SiteCluster.METADATA_SHARD_ID
        && !removalDeadlines
            .computeIfAbsent(shardId, _ -> Deadline.after(RUNNING_REQUEST_TIMEOUT))
            .isExpired()
        && status.getMembersList().stream()
            .anyMatch(
                node -> !remaining.contains(node) && runningRequests.isInUseAt(node, shardId));
  }

  private void balanceLeadership(int shardId, ConsensusGroup group, MemberStatus status)
      throws IOException {
    ScheduledTransfer transfer =
        Objects.requireNonNullElseGet(
            scheduledTransfers.remove(shardId),
            () ->
                new ScheduledTransfer(
                    Deadline.after(HEALTHY_TIME_BEFORE_TRANSFER), status.getCommitIndex(), 0));
    Optional<MemberStatus> successor =
        Placements.findPreferredLeader(context.topology().get(), shardId)
            .filter(context.consensus().health()::isResponsive)
            .flatMap(node -> findSuccessorStatus(shardId, status, node))
            .filter(member ->
                !member.getStarting() && member.getAppliedIndex() >= transfer.commitIndex());
    if (successor.isEmpty()) {
      return;
    }
    boolean canTakeLoad =
        status.getCommitIndex() - transfer.firstCommitIndex() < MIN_BUSY_ENTRIES
            || context.consensus().health().getWarmUpProgress(successor.get().getNode())
                >= Placements.computeLeaderRank(context.topology().get(), shardId);
    if (transfer.start().isExpired() && canTakeLoad) {
      group.transferLeadership(successor.get().getNode());
    } else {
      scheduledTransfers.put(
          shardId,
          new ScheduledTransfer(
              transfer.start(), transfer.firstCommitIndex(), status.getCommitIndex()));
    }
  }

  /** Returns false if none of {@code candidates} could lead. */
  @CanIgnoreReturnValue
  private boolean transferToAny(
      int shardId, ConsensusGroup group, MemberStatus status, List<String> candidates)
      throws IOException {
    List<String> others = new ArrayList<>(candidates);
    Collections.shuffle(others);
    context.sortByHealth(others);
    Optional<MemberStatus> successor = Optional.empty();
    for (String node : others) {
      if (successor.map(MemberStatus::getStarting).orElse(true)) {
        Optional<MemberStatus> candidate = findSuccessorStatus(shardId, status, node);
        successor = candidate.isPresent() ? candidate : successor;
      }
    }
    if (successor.isPresent()) {
      group.transferLeadership(successor.get().getNode());
    }
    return successor.isPresent();
  }

  /** Returns the status of {@code node} if it is another member that could lead. */
  private Optional<MemberStatus> findSuccessorStatus(
      int shardId, MemberStatus leader, String node) {
    return context
        .consensus()
        .tryFetchStatus(node, shardId)
        .filter(member ->
            !node.equals(context.nodeName())
                && member.getRecovered()
                && !member.getDraining()
                && member.getAppliedIndex()
                    >= leader.getAppliedIndex() - MAX_SUCCESSOR_LAG_ENTRIES);
  }

  private List<String> listDesiredMembers(int shardId) {
    return Placements.listDesiredMembers(context.topology().getPlacement(shardId));
  }
}
