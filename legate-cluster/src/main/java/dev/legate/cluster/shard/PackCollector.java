package dev.legate.cluster.shard;

import com.google.common.collect.Comparators;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.topology.Placements;
import dev.legate.storage.ShardStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes a node's {@linkplain ShardStore#obsoletePacks obsolete packs} once no other node of their
 * shard needs them. A node that finds a pack of a log entry gone must copy the whole shard.
 *
 * <p>A command touches its packs on a majority just before it is proposed, so a pack that stays
 * untouched while all nodes answer is in no proposal. That time is counted in rounds, which do not
 * pass while this process is paused. It also runs the rounds of {@link ShardStore#getOrphanFiles}.
 */
public final class PackCollector {
  private static final int REQUIRED_ROUND_COUNT = 12;
  private static final Duration LOG_CHECK_TIMEOUT = Duration.ofSeconds(1);

  /** {@code lastIndex} is the end of the longest log at {@code time}. */
  private record Round(Instant time, long lastIndex) {}

  private final NodeContext context;
  private final ShardRegistry shards;

  /** By shard ID, the latest consecutive rounds in which every node was up to date. */
  private final Map<Integer, Deque<Round>> roundsByShard = new HashMap<>();

  public PackCollector(NodeContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
  }

  public Duration getInterval() {
    return Comparators.min(
        context.config().requestTimeout(),
        context.store().config().orphanGracePeriod().dividedBy(REQUIRED_ROUND_COUNT));
  }

  public void collectPacks() throws IOException {
    for (Shard shard : shards.list()) {
      ShardStore store = shard.findCopy().map(ShardCopy::store).orElse(null);
      if (store == null || store.obsoletePacks().isEmpty() || !shard.isServing()) {
        roundsByShard.remove(shard.id());
      } else {
        runRound(shard, store);
      }
      if (store != null) {
        store.getOrphanFiles().runRound(() -> hasAppliedLog(shard));
      } else if (shard.hasServingReadCopy()) {
        collectReadCopy(shard);
      }
    }
  }

  /** No other node catches up from a read copy, and it can download a pack again. */
  private void collectReadCopy(Shard shard) throws IOException {
    ShardStore store = context.store().openShard(shard.id());
    store
        .obsoletePacks()
        .deleteUnusedSince(Instant.now().minus(getInterval().multipliedBy(REQUIRED_ROUND_COUNT)));
    store.getOrphanFiles().runRound(() -> hasAppliedLog(shard));
  }

  /** An entry that is not in the log of a confirmed leader can no longer commit. */
  private static boolean hasAppliedLog(Shard shard) {
    Deadline deadline = Deadline.after(LOG_CHECK_TIMEOUT);
    ShardApplier applier = shard.findLocalCopy().map(LocalCopy::applier).orElse(null);
    MemberStatus leader = shard.client().confirmLeader(deadline).orElse(null);
    return applier != null
        && leader != null
        && applier.waitUntil(
            applied -> applier.covers(applied, leader) && applied.index() >= leader.getLastIndex(),
            deadline);
  }

  private void runRound(Shard shard, ShardStore store) throws IOException {
    Deque<Round> rounds = roundsByShard.computeIfAbsent(shard.id(), _ -> new ArrayDeque<>());
    Instant time = Instant.now();
    Set<String> nodes = Placements.listHolders(context.topology().getPlacement(shard.id()));
    List<MemberStatus> statuses =
        nodes.stream()
            .filter(context.consensus().health()::isConnected)
            .flatMap(node -> context.consensus().tryFetchStatus(node, shard.id()).stream())
            .toList();
    long requiredIndex = rounds.isEmpty() ? 0 : rounds.getLast().lastIndex();
    if (statuses.stream().filter(status -> status.getAppliedIndex() >= requiredIndex).count()
        < nodes.size()) {
      rounds.clear();
      return;
    }
    rounds.add(
        new Round(
            time, statuses.stream().mapToLong(MemberStatus::getLastIndex).max().orElseThrow()));
    if (rounds.size() > REQUIRED_ROUND_COUNT) {
      store.obsoletePacks().deleteUnusedSince(rounds.remove().time());
    }
  }
}
