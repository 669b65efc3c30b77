package dev.legate.cluster.shard;

import static dev.legate.core.RefusedException.requireAccepted;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.legate.cluster.ClusterConfig;
import dev.legate.cluster.Prunes;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.RequestExpiry;
import dev.legate.core.proto.TrimLog;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.PushCopies;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Trims project logs and prunes unreachable objects, in the shards that this node leads. */
public final class RetentionEnforcer {
  private static final Duration MAX_TRIM_INTERVAL = Duration.ofMinutes(10);

  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  /** Planning a prune walks the whole project. */
  private static final Duration MAX_PRUNE_INTERVAL = Duration.ofDays(1);

  /** A trim can delete thousands of rows, during which the shard applies nothing else. */
  private static final int TRIMS_PER_ENTRY = 8;

  private final SiteCluster cluster;
  private final ClusterConfig config;
  private final FailureIsolator isolator;
  private final Set<Long> pruneCandidates = ConcurrentHashMap.newKeySet();
  private final Cache<Long, Boolean> recentlyPruned;

  public RetentionEnforcer(SiteCluster cluster, ClusterConfig config, MeterRegistry meters) {
    this.cluster = cluster;
    this.config = config;
    this.isolator = new FailureIsolator("retention", meters);
    recentlyPruned =
        Caffeine.newBuilder()
            .expireAfterWrite(Comparators.min(MAX_PRUNE_INTERVAL, config.recordRetention()))
            .build();
  }

  public Duration getInterval() {
    return Comparators.min(MAX_TRIM_INTERVAL, config.payloadRetention().dividedBy(2));
  }

  public void trimLogs() {
    Instant now = cluster.getMajorityTime();
    TrimLog trim =
        TrimLog.newBuilder()
            .setPayloadsBeforeMillis(computeCutoffMillis(config.payloadRetention()))
            .setRecordsBeforeMillis(computeCutoffMillis(config.recordRetention()))
            .setMaxValidMillis(now.plus(MAX_CLOCK_SKEW).toEpochMilli())
            .build();
    listLedShards()
        .forEach(shardId -> isolator.runTask("shard " + shardId, () -> trimShard(shardId, trim)));
  }

  /** Deletes the expired rows of the request tables. */
  public void expireRequests() {
    // A repeat is promised to be safe for payloadRetention, although some rows last longer.
    Duration retention = Comparators.max(config.payloadRetention(), PushCopies.RETENTION);
    long nowMillis = cluster.getRetentionTime(retention).toEpochMilli();
    for (int shardId : listLedShards()) {
      while (deleteExpiredRequests(shardId, nowMillis)) {}
    }
  }

  /** Prunes projects that have lost records, because only that can unpin objects. */
  public void pruneObjects() throws IOException {
    for (long projectId : List.copyOf(pruneCandidates)) {
      if (recentlyPruned.asMap().putIfAbsent(projectId, true) == null) {
        pruneCandidates.remove(projectId);
        isolator.runTask("project " + projectId, () -> pruneProject(projectId));
      }
    }
  }

  private long computeCutoffMillis(Duration retention) {
    return Math.max(0, cluster.getRetentionTime(retention).minus(retention).toEpochMilli());
  }

  private List<Integer> listLedShards() {
    return cluster.listShards().stream()
        .map(ShardLocation::shardId)
        .filter(cluster::isLeader)
        .toList();
  }

  /** Returns false if there were none. One command deletes a bounded number. */
  private boolean deleteExpiredRequests(int shardId, long nowMillis) {
    List<RequestExpiry> expired;
    try (ShardHandle shard = cluster.readShard(shardId)) {
      expired = shard.view().listExpiredRequests(nowMillis, 1);
    }
    for (RequestExpiry first : expired) {
      RefusedException.requireAccepted(
          cluster.submit(
              Command.newBuilder()
                  .setProjectId(first.getProjectId())
                  .setTimeMillis(nowMillis)
                  .setExpireRequests(true)
                  .build()));
    }
    return !expired.isEmpty();
  }

  private void pruneProject(long projectId) throws IOException {
    Prunes.Outcome outcome = Prunes.pruneObjects(cluster, projectId, Set.of());
    if (outcome != Prunes.Outcome.NOTHING_FOUND) {
      pruneCandidates.add(projectId);
    }
    if (outcome == Prunes.Outcome.UNFINISHED) {
      recentlyPruned.invalidate(projectId);
    }
  }

  private void trimShard(int shardId, TrimLog trim) {
    Set<Long> stuck = new HashSet<>();
    for (List<Long> due = listDue(shardId, trim, stuck);
        !due.isEmpty();
        due = listDue(shardId, trim, stuck)) {
      Map<Long, VersionVector> delivered = cluster.fetchDeliveredVectors(due);
      for (List<Long> projectIds : Lists.partition(due, TRIMS_PER_ENTRY)) {
        List<LogState> before = readLogStates(shardId, projectIds);
        List<CommandResult> results =
            cluster.submitAll(
                projectIds.stream()
                    .map(id ->
                        Command.newBuilder()
                            .setProjectId(id)
                            .setTrimLog(
                                trim.toBuilder()
                                    .setDelivered(
                                        delivered.getOrDefault(
                                            id, VersionVector.getDefaultInstance())))
                            .build())
                    .toList());
        List<LogState> after = readLogStates(shardId, projectIds);
        for (int i = 0; i < projectIds.size(); i++) {
          CommandResult result = results.get(i);
          isolator.runTask("project " + projectIds.get(i), () -> requireAccepted(result));
          if (after.get(i).getTrimmedPosition() > before.get(i).getTrimmedPosition()) {
            pruneCandidates.add(projectIds.get(i));
          } else if (after.get(i).getPayloadTrimmedPosition()
              == before.get(i).getPayloadTrimmedPosition()) {
            // The trim failed, or a peer has yet to acknowledge the oldest record.
            stuck.add(projectIds.get(i));
          }
        }
      }
    }
  }

  private List<Long> listDue(int shardId, TrimLog trim, Set<Long> excluded) {
    try (ShardHandle shard = cluster.readShard(shardId)) {
      return shard.view().listTrimmableProjects(trim).stream()
          .filter(id -> !excluded.contains(id))
          .toList();
    }
  }

  private List<LogState> readLogStates(int shardId, List<Long> projectIds) {
    try (ShardHandle shard = cluster.readShard(shardId)) {
      return projectIds.stream().map(id -> shard.project(id).log().state()).toList();
    }
  }
}
