package dev.legate.cluster.topology;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.proto.ProjectMove;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.topology.Imbalance.Roles;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Moves copies off full disks, and copies and leaders to the nodes with less load. */
final class ShardBalancer {
  private record Step(ShardPlacement.Builder shard, Roles roles, double netGain) {}

  private final PlacementPlan plan;
  private final Imbalance imbalance;

  /** Ignores the shards whose IDs {@code isIncluded} rejects, and their load. */
  ShardBalancer(PlacementPlan plan, ProjectLoads loads, IntPredicate isIncluded) {
    this.plan = plan;
    imbalance = new Imbalance(plan, loads);
    plan.topology().getShardsList().stream()
        .filter(shard -> isIncluded.test(shard.getId()))
        .forEach(imbalance::addShard);
  }

  /** Moves the largest shards that fit elsewhere, until each node will have enough free space. */
  void moveShardsFromFullNodes() {
    List<ShardPlacement.Builder> shards =
        streamMovableShards()
            .sorted(Comparator.comparingLong(shard -> -plan.disks().getShardBytes(shard.getId())))
            .toList();
    for (String node : plan.destinations()) {
      shards.stream()
          .takeWhile(_ -> plan.disks().remainsFull(plan.topology(), node))
          .filter(
              shard -> shard.getTargetMembersCount() == 0 && shard.getMembersList().contains(node))
          .forEach(shard -> takeBestStep(streamMoves(shard, node), DiskSpace.MIN_FREE_FRACTION));
    }
  }

  void balanceLoads(IntPredicate isMovable) {
    while (takeBestStep(
        streamMovableShards()
            .filter(shard -> isMovable.test(shard.getId()))
            .flatMap(this::streamSteps)
            .filter(step -> step.netGain() > 0),
        DiskSpace.PREFERRED_FREE_FRACTION)) {}
  }

  /** A move replaces one member, because only those that stay serve requests meanwhile. */
  private Stream<ShardPlacement.Builder> streamMovableShards() {
    ProjectMove move = plan.topology().getMove();
    return plan.topology().getShardsBuilderList().stream()
        .skip(1)
        .filter(shard -> !shard.getCreating() && shard.getTargetMembersCount() == 0)
        .filter(shard -> shard.getId() != move.getSource() && shard.getId() != move.getTarget());
  }

  @CanIgnoreReturnValue
  private boolean takeBestStep(Stream<Step> steps, double freeFraction) {
    Optional<Step> best =
        steps
            .sorted(Comparator.comparingDouble(Step::netGain).reversed())
            .filter(step -> plan.canReceive(step.shard(), step.roles().members(), freeFraction))
            .findFirst();
    best.ifPresent(step -> {
      imbalance.recordChange(step.shard().getId(), Roles.of(step.shard()), step.roles());
      plan.setMembers(
          step.shard().setPreferredLeader(step.roles().leader()), step.roles().members());
    });
    return best.isPresent();
  }

  private Stream<Step> streamSteps(ShardPlacement.Builder shard) {
    List<String> members = Roles.of(shard).members();
    return Stream.concat(
        streamLeaderChoices(shard, members),
        members.stream().flatMap(source -> streamMoves(shard, source)));
  }

  private Stream<Step> streamMoves(ShardPlacement.Builder shard, String source) {
    List<String> members = Roles.of(shard).members();
    return plan.destinations().stream()
        .filter(node -> !members.contains(node))
        .map(node -> members.stream().map(old -> old.equals(source) ? node : old).toList())
        .flatMap(replaced -> streamLeaderChoices(shard, replaced));
  }

  private Stream<Step> streamLeaderChoices(ShardPlacement.Builder shard, List<String> members) {
    Roles before = Roles.of(shard);
    return members.stream()
        .map(leader -> new Roles(members, leader, before.sharesPushes()))
        .map(after ->
            new Step(shard, after, imbalance.computeNetGain(shard.getId(), before, after)));
  }
}
