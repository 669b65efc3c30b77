package dev.legate.cluster.topology;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Maps projects to shards. A shard refuses requests that an outdated assignment sends to it. */
public final class ProjectDirectory {
  /** A project's shard, and the placement epoch of the move that brought it there, or 0. */
  public record Assignment(int shardId, long epoch) {}

  private record CachedAssignment(Assignment assignment, long placementEpoch) {}

  private static final String KEY_PREFIX = "cluster/project/";
  private static final int MAX_CACHED_PROJECTS = 100_000;

  private final SiteCluster cluster;
  private final ProjectView localCatalog;
  private final SiteTopology topology;
  private final Cache<Long, CachedAssignment> cache =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_PROJECTS).executor(Runnable::run).build();
  private final AtomicInteger nextChoice = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  public ProjectDirectory(SiteCluster cluster, ProjectView localCatalog, SiteTopology topology) {
    this.topology = topology;
    this.cluster = cluster;
    this.localCatalog = localCatalog;
  }

  /** Returns the project's shard, assigning one if it has none. */
  public Assignment getAssignment(long projectId) {
    long placementEpoch = topology.get().getPlacementEpoch();
    CachedAssignment cached = cache.getIfPresent(projectId);
    if (cached == null || cached.placementEpoch() != placementEpoch) {
      cached = new CachedAssignment(readAssignment(projectId), placementEpoch);
      cache.put(projectId, cached);
    }
    return cached.assignment();
  }

  /** Assigns missing shards concurrently, so that the assignments share log entries. */
  public List<Integer> getShardIds(List<Long> projectIds) {
    Set<Long> uncached =
        projectIds.stream()
            .filter(id -> cache.getIfPresent(id) == null)
            .collect(Collectors.toSet());
    var _ = Parallel.computeAll(uncached, this::getAssignment);
    return projectIds.stream().map(id -> getAssignment(id).shardId()).toList();
  }

  /** Bypasses the cache. */
  int readShardId(long projectId) {
    return readAssignment(projectId).shardId();
  }

  /** Bypasses the cache, and assigns no shard. */
  public Optional<Assignment> findStoredAssignment(long projectId) {
    return findAssignment(localCatalog, KEY_PREFIX + projectId);
  }

  public static Command createReassignment(List<Long> projectIds, Assignment assignment) {
    ByteString value = ByteString.copyFromUtf8(assignment.shardId() + "@" + assignment.epoch());
    Command.Builder command = Command.newBuilder();
    projectIds.forEach(id ->
        command
            .getLocalWriteBuilder()
            .addMutationsBuilder()
            .setKey(KEY_PREFIX + id)
            .setValue(value));
    return command.build();
  }

  /** Assigns those of {@code projectIds} that have no shard. A conflict leaves some without. */
  void assignAll(LongStream projectIds) {
    List<Integer> candidates =
        new ArrayList<>(Placements.listAssignableShards(SiteTopology.read(localCatalog)));
    List<String> keys =
        projectIds
            .mapToObj(id -> KEY_PREFIX + id)
            .filter(key -> findAssignment(localCatalog, key).isEmpty())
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

  private Assignment readAssignment(long projectId) {
    String key = KEY_PREFIX + projectId;
    return projectId == ProjectView.CATALOG_ID
        ? new Assignment(SiteCluster.METADATA_SHARD_ID, 0)
        : findAssignment(localCatalog, key).orElseGet(() -> assignShard(key));
  }

  private Assignment assignShard(String key) {
    List<Integer> candidates =
        Placements.listAssignableShards(SiteTopology.read(cluster.catalog()));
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
    return findAssignment(cluster.syncCatalog(), key)
        .orElseThrow(() -> new RefusedException(result.getRefusal()));
  }

  private static Command createAssignment(String key, int shardId) {
    return SiteTopology.createCompareAndSet(
        key, ByteString.EMPTY, ByteString.copyFromUtf8(Integer.toString(shardId)));
  }

  /** The stored form is {@code SHARD} or {@code SHARD@EPOCH}. */
  private static Optional<Assignment> findAssignment(ProjectView catalog, String key) {
    return catalog
        .local()
        .find(key)
        .map(value -> Splitter.on('@').splitToList(value.toStringUtf8()))
        .map(parts ->
            new Assignment(
                Integer.parseInt(parts.getFirst()), Long.parseLong(Iterables.get(parts, 1, "0"))));
  }
}
