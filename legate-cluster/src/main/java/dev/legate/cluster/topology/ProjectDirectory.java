package dev.legate.cluster.topology;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Maps projects to shards. An assignment never changes, so even a stale copy of it is right. */
public final class ProjectDirectory {
  private static final String KEY_PREFIX = "cluster/project/";
  private static final int MAX_CACHED_PROJECTS = 100_000;

  private final SiteCluster cluster;
  private final ProjectView localCatalog;
  private final Cache<Long, Integer> shardIds =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_PROJECTS).executor(Runnable::run).build();
  private final AtomicInteger nextChoice = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  public ProjectDirectory(SiteCluster cluster, ProjectView localCatalog) {
    this.cluster = cluster;
    this.localCatalog = localCatalog;
  }

  /** Returns the project's shard, assigning one if it has none. */
  public int getShardId(long projectId) {
    if (projectId == ProjectView.CATALOG_ID) {
      return SiteCluster.METADATA_SHARD_ID;
    }
    Integer shardId = shardIds.getIfPresent(projectId);
    if (shardId == null) {
      String key = KEY_PREFIX + projectId;
      shardId = findShardId(localCatalog, key).orElseGet(() -> assignShard(key));
      shardIds.put(projectId, shardId);
    }
    return shardId;
  }

  /** Like {@link #getShardId}, but assigns concurrently, so that assignments share log entries. */
  public List<Integer> getShardIds(List<Long> projectIds) {
    Set<Long> uncached =
        projectIds.stream()
            .filter(id -> shardIds.getIfPresent(id) == null)
            .collect(Collectors.toSet());
    Map<Long, Integer> loaded = Parallel.computeAll(uncached, this::getShardId);
    return projectIds.stream()
        .map(id -> Objects.requireNonNullElseGet(loaded.get(id), () -> getShardId(id)))
        .toList();
  }

  /** Returns the number of projects by shard ID, at the cost of a scan. */
  Multiset<Integer> countProjects() {
    Multiset<Integer> counts = HashMultiset.create();
    localCatalog
        .local()
        .scan(
            KEY_PREFIX,
            ScanOrder.ASCENDING,
            (_, value) -> counts.add(Integer.valueOf(value.toStringUtf8())));
    return counts;
  }

  /** Assigns those of {@code projectIds} that have no shard. A conflict leaves some without. */
  void assignAll(LongStream projectIds) {
    List<Integer> candidates =
        new ArrayList<>(Placements.listProjectShards(SiteTopology.read(localCatalog)));
    List<String> keys =
        projectIds
            .mapToObj(id -> KEY_PREFIX + id)
            .filter(key -> findShardId(localCatalog, key).isEmpty())
            .toList();
    if (keys.isEmpty() || candidates.isEmpty()) {
      return;
    }
    List<Command> commands = new ArrayList<>();
    for (List<String> round : Lists.partition(keys, candidates.size())) {
      // Other entities take IDs too, so a fixed order could give some shards no projects.
      Collections.shuffle(candidates);
      Command.Builder command = Command.newBuilder();
      Streams.forEachPair(
          round.stream(),
          candidates.stream(),
          (key, shardId) -> command.mergeFrom(createAssignment(key, shardId)));
      commands.add(command.build());
    }
    var _ = cluster.submitAll(commands);
  }

  private int assignShard(String key) {
    List<Integer> candidates = Placements.listProjectShards(SiteTopology.read(cluster.catalog()));
    if (candidates.isEmpty()) {
      throw new RefusedException(Refusal.Code.UNAVAILABLE, "the site is still creating its shards");
    }
    int choice = candidates.get(Math.floorMod(nextChoice.getAndIncrement(), candidates.size()));
    CommandResult result;
    try {
      result = cluster.submit(createAssignment(key, choice));
    } catch (OutcomeUnknownException e) {
      // The caller's own request has not been sent, so its outcome is known.
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE, "cannot assign the project to a shard; try again");
    }
    // A conflict means that another node assigned a shard first.
    return findShardId(cluster.syncCatalog(), key)
        .orElseThrow(() -> new RefusedException(result.getRefusal()));
  }

  private static Command createAssignment(String key, int shardId) {
    return SiteTopology.createCompareAndSet(
        key, ByteString.EMPTY, ByteString.copyFromUtf8(Integer.toString(shardId)));
  }

  private static Optional<Integer> findShardId(ProjectView catalog, String key) {
    return catalog.local().find(key).map(value -> Integer.valueOf(value.toStringUtf8()));
  }
}
