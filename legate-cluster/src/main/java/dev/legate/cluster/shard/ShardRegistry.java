package dev.legate.cluster.shard;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.number.UniqueIds;
import dev.legate.storage.LogPosition;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.TimeGauge;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's shards. It starts and deletes copies as the topology places them. */
public final class ShardRegistry implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ShardRegistry.class);

  /** Lets fetches that are reading a copy or a project finish after it has moved away. */
  static final Duration DELETION_DELAY = Duration.ofMinutes(10);

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(500);

  private final NodeContext context;
  private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();
  private final ReadCopies readCopies;
  private final Map<Integer, Deadline> scheduledDeletions = new HashMap<>();

  public ShardRegistry(NodeContext context) throws IOException {
    this.context = context;
    readCopies = new ReadCopies(context);
    Set<Integer> storedIds =
        new TreeSet<>(GroupDirectory.listGroupIds(context.settings().dataDirectory()));
    storedIds.add(SiteCluster.METADATA_SHARD_ID);
    storedIds.forEach(id -> createCopy(get(id)));
    registerGauge("legate.cluster.shards.held", shard -> shard.findCopy().isPresent() ? 1 : 0);
    registerGauge(
        "legate.cluster.shards.recovering",
        shard -> shard.findCopy().flatMap(ShardCopy::describeProblem).isPresent() ? 1 : 0);
    registerGauge(
        "legate.cluster.shards.excluding",
        shard ->
            shard
                    .findCopy()
                    .filter(copy ->
                        copy.applier().getExclusion().getPhase() == Exclusion.Phase.CONFIRMED)
                    .isPresent()
                ? 1
                : 0);
    registerGauge("legate.cluster.read.copies", shard -> shard.hasServingReadCopy() ? 1 : 0);
    registerGauge("legate.cluster.shards.led", shard -> shard.isLeader() ? 1 : 0);
    registerGauge("legate.cluster.queued.bytes", Shard::getQueuedBytes);
    Gauge.builder(
            "legate.cluster.withdrawn",
            () -> context.consensus().health().getOwnHealth().getWithdrawn() ? 1 : 0)
        .register(context.meters());
    TimeGauge.builder(
            "legate.cluster.election.timeout",
            () -> context.consensus().getElectionTimeout().toMillis(),
            MILLISECONDS)
        .register(context.meters());
  }

  public void start() {
    listCopies().forEach(ShardCopy::start);
  }

  public Shard get(int shardId) {
    checkArgument(
        shardId >= 0 && shardId < UniqueIds.MAX_SHARD_COUNT, "shardId=%s is out of range", shardId);
    return shards.computeIfAbsent(shardId, id -> new Shard(id, context));
  }

  /** Returns the shards that the topology names. */
  public List<Shard> list() {
    return context.topology().get().getShardsList().stream()
        .map(placement -> get(placement.getId()))
        .toList();
  }

  /**
   * Brings the set of local copies in line with the topology. Returns whether a deletion is
   * pending.
   */
  public boolean reconcile(RunningRequests requests) throws IOException {
    context.topology().reload();
    boolean hasPendingRemoval = false;
    for (Shard shard : Iterables.skip(list(), 1)) {
      // An unused copy is deleted at once, because its node may be short of space.
      scheduledDeletions.computeIfPresent(
          shard.id(),
          (id, deadline) -> requests.usesFilesOf(id) ? deadline : Deadline.after(Duration.ZERO));
      if (needsChange(shard, context.topology().getPlacement(shard.id()))) {
        // Acting on an old topology could delete the wrong copy or found a shard a second time.
        get(SiteCluster.METADATA_SHARD_ID).sync();
        context.topology().reload();
        ShardPlacement placement = context.topology().getPlacement(shard.id());
        if (!isHolder(placement) && shard.findCopy().isPresent() && !confirmRemoval(shard)) {
          hasPendingRemoval = true;
        } else if (needsChange(shard, placement)) {
          applyPlacement(shard, placement);
        }
      }
      if (shard.findCopy().isEmpty() && !scheduledDeletions.containsKey(shard.id())) {
        hasPendingRemoval |= readCopies.reconcile(shard, requests);
      }
    }
    return hasPendingRemoval || !scheduledDeletions.isEmpty();
  }

  /** Tells the other nodes what the local copies need, and purges what no node needs here. */
  public void compactLogs() throws IOException {
    listCopies().forEach(copy -> copy.downloads().updateHold(!copy.isServing(), copy.applier()));
    listReadCopies().forEach(ReadCopy::updateHold);
    for (ShardCopy copy : listCopies()) {
      Optional<ConsensusGroup> group = copy.findGroup();
      if (group.isPresent()) {
        copy.compactor().compactIfDue(group.get());
      }
    }
  }

  /** Returns the IDs of the shards whose local copy could serve requests, without blocking. */
  public List<Integer> listServingIds() {
    return shards.values().stream()
        .filter(shard -> shard.findCopy().filter(ShardCopy::isServing).isPresent())
        .map(Shard::id)
        .toList();
  }

  /** Like {@link #listServingIds}, with the shards whose read copy could serve fetches. */
  public List<Integer> listReadableIds() {
    return Stream.concat(
            listServingIds().stream(),
            shards.values().stream().filter(Shard::hasServingReadCopy).map(Shard::id))
        .toList();
  }

  /** Returns each known {@link ConsensusGroup#findRecoveryFloor}, by shard ID. */
  public Map<Integer, LogPosition> listRecoveryFloors() {
    Map<Integer, LogPosition> floors = new TreeMap<>();
    shards.forEach((id, shard) ->
        shard
            .findCopy()
            .flatMap(ShardCopy::findGroup)
            .flatMap(ConsensusGroup::findRecoveryFloor)
            .ifPresent(floor -> floors.put(id, floor)));
    return floors;
  }

  /** Returns why each local copy that does not serve requests is waiting, by shard ID. */
  public Map<Integer, String> describeProblems() {
    Map<Integer, String> problems = new TreeMap<>();
    shards.forEach((id, shard) ->
        shard
            .findCopy()
            .flatMap(ShardCopy::describeProblem)
            .ifPresent(problem -> problems.put(id, problem)));
    return problems;
  }

  @Override
  public void close() {
    Parallel.runAll(listReadCopies(), ReadCopy::close);
    Parallel.runAll(listCopies(), ShardCopy::close);
  }

  private boolean needsChange(Shard shard, ShardPlacement placement) throws IOException {
    if (placement.getCreating() && placement.getFoundingLineage() == 0) {
      return false;
    }
    boolean running = shard.findCopy().isPresent();
    if (isHolder(placement)) {
      return !running || needsFounding(placement);
    }
    Deadline deletion = scheduledDeletions.get(shard.id());
    return running || (deletion != null && deletion.isExpired());
  }

  /**
   * After a forced recovery the topology can be older than this copy, which may be the only current
   * one. So the shard's own leader must confirm that the shard continues without it.
   */
  private boolean confirmRemoval(Shard shard) throws IOException {
    GroupDirectory directory = context.consensus().getDirectory(shard.id());
    if (!directory.exists() || !directory.hasHistory()) {
      return true;
    }
    long lineage = directory.readLineage();
    return shard
        .client()
        .confirmLeader(Deadline.after(CONFIRMATION_TIMEOUT))
        .filter(leader -> leader.getLineage() == lineage)
        .filter(leader -> !Quorums.listAllMembers(leader).contains(context.nodeName()))
        .isPresent();
  }

  private void applyPlacement(Shard shard, ShardPlacement placement) throws IOException {
    Optional<ShardCopy> stopped = shard.findCopy();
    shard.setCopy(null);
    stopped.ifPresent(ShardCopy::close);
    GroupDirectory directory = context.consensus().getDirectory(shard.id());
    if (isHolder(placement)) {
      readCopies.releaseStore(shard);
      if (needsFounding(placement)) {
        context.store().openShard(shard.id()).destroy();
        directory.createFounder(placement.getFoundingLineage(), placement.getMembersList());
      } else if (scheduledDeletions.containsKey(shard.id())) {
        // Its log still names this node as a member.
        directory.delete();
      }
      scheduledDeletions.remove(shard.id());
      createCopy(shard).start();
    } else if (stopped.isPresent()) {
      scheduledDeletions.put(shard.id(), Deadline.after(DELETION_DELAY));
    } else {
      logger.info(
          "Shard {}: deleting the copy, which has moved to {}",
          shard.id(),
          placement.getMembersList());
      // The directory goes last, because after a restart it is the reminder to finish.
      context.store().openShard(shard.id()).destroy();
      directory.delete();
      scheduledDeletions.remove(shard.id());
    }
  }

  private boolean isHolder(ShardPlacement placement) {
    return Placements.listHolders(placement).contains(context.nodeName());
  }

  private boolean needsFounding(ShardPlacement placement) throws IOException {
    GroupDirectory directory = context.consensus().getDirectory(placement.getId());
    return placement.getCreating()
        && !(directory.exists()
            && directory.readLineage() == placement.getFoundingLineage()
            && directory.readInitialMembers().equals(placement.getMembersList()));
  }

  @CanIgnoreReturnValue
  private ShardCopy createCopy(Shard shard) {
    ShardCopy copy = new ShardCopy(shard.id(), context, shard.client());
    shard.setCopy(copy);
    return copy;
  }

  private List<ShardCopy> listCopies() {
    return shards.values().stream().flatMap(shard -> shard.findCopy().stream()).toList();
  }

  private List<ReadCopy> listReadCopies() {
    return shards.values().stream().flatMap(shard -> shard.findReadCopy().stream()).toList();
  }

  private void registerGauge(String name, ToLongFunction<Shard> value) {
    Gauge.builder(name, () -> shards.values().stream().mapToLong(value).sum())
        .register(context.meters());
  }
}
