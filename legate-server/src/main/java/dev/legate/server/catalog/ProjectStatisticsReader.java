package dev.legate.server.catalog;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.ShardQuery;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.catalog.proto.ProjectStatistics;
import dev.legate.server.catalog.proto.StatisticsById;
import dev.legate.server.catalog.proto.StatisticsRequest;
import dev.legate.server.catalog.proto.StatisticsResponse;
import dev.legate.storage.ProjectObjects;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the push times and sizes of projects, with one call to each of their shards. */
public final class ProjectStatisticsReader {
  private static final RpcMethod<StatisticsRequest, StatisticsResponse> READ_STATISTICS =
      RpcMethod.unary(
          "Catalog/ReadStatistics",
          StatisticsRequest.getDefaultInstance(),
          StatisticsResponse.getDefaultInstance());

  private record RefsVersion(long projectId, ByteString refChecksum) {}

  /** For projects without a push since format version 2, whose time takes a scan of their refs. */
  private static final Cache<RefsVersion, Long> SCANNED_PUSH_TIMES =
      Caffeine.newBuilder().maximumSize(100_000).executor(Runnable::run).build();

  private static final SiteMethod<StatisticsRequest, StatisticsById> READ_AT_PRIMARY =
      new SiteMethod<>(
          "catalog.readStatistics", StatisticsRequest.parser(), StatisticsById.parser());

  private final SiteCluster cluster;
  private final Federation federation;

  ProjectStatisticsReader(SiteCluster cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
    cluster.rpcServer().register(READ_STATISTICS, (_, request) -> readLocalShard(request));
    federation.register(
        READ_AT_PRIMARY,
        (_, _, request) ->
            StatisticsById.newBuilder()
                .putAllProjects(readInSite(request.getProjectIdsList()))
                .build());
  }

  /** Returns the statistics of a project that this node holds. */
  public static ProjectStatistics readLocal(ProjectView view, ProjectObjects objects) {
    return ProjectStatistics.newBuilder()
        .setPushedAtMillis(readPushTime(view))
        .setSizeBytes(objects.computeSizeBytes())
        .build();
  }

  /**
   * Returns the statistics by project ID, without the projects whose shard is unavailable. Those
   * that this site does not serve need the primary.
   */
  public Map<Long, ProjectStatistics> readAll(List<Project> projects) {
    Map<Boolean, List<Long>> idsByStorage =
        projects.stream()
            .map(Project::getId)
            .collect(
                Collectors.partitioningBy(
                    id -> federation.getSubscriptionMode(id) != SubscriptionMode.UNSUBSCRIBED));
    Map<Long, ProjectStatistics> statisticsById =
        readInSite(idsByStorage.getOrDefault(true, List.of()));
    StatisticsRequest.Builder remote =
        StatisticsRequest.newBuilder()
            .addAllProjectIds(idsByStorage.getOrDefault(false, List.of()))
            .addAllProjectIds(
                Maps.filterValues(statisticsById, ProjectStatistics::getUnserved).keySet());
    if (remote.getProjectIdsCount() > 0 && !federation.isPrimary()) {
      try {
        statisticsById.putAll(
            federation
                .call(federation.primary(), CATALOG_ID, READ_AT_PRIMARY, remote.build())
                .getProjectsMap());
      } catch (RefusedException | OutcomeUnknownException _) {
        // The response shows the statistics as unknown.
      }
    }
    statisticsById.values().removeIf(ProjectStatistics::getUnserved);
    return statisticsById;
  }

  /** Returns the statistics in this site's shards, without those of an unavailable shard. */
  Map<Long, ProjectStatistics> readInSite(List<Long> projectIds) {
    ListMultimap<Integer, Long> idsByShard = ArrayListMultimap.create();
    for (long projectId : projectIds) {
      try {
        idsByShard.put(cluster.locate(projectId).shardId(), projectId);
      } catch (RefusedException _) {
        // The project has no shard yet. The response to an accepted write must not be a refusal.
      }
    }
    Map<Long, ProjectStatistics> statisticsById = new HashMap<>();
    Parallel.computeAll(idsByShard.keySet(), shardId -> queryShard(idsByShard.get(shardId)))
        .forEach((shardId, response) ->
            Streams.forEachPair(
                idsByShard.get(shardId).stream(),
                response.getProjectsList().stream(),
                statisticsById::put));
    return statisticsById;
  }

  private StatisticsResponse queryShard(List<Long> projectIds) {
    ShardLocation shard = cluster.locate(projectIds.getFirst());
    StatisticsRequest request =
        StatisticsRequest.newBuilder()
            .setShardId(shard.shardId())
            .addAllProjectIds(projectIds)
            .build();
    return new ShardQuery<>(cluster, READ_STATISTICS)
        .tryCall(shard, request, this::readLocalShard)
        .orElse(StatisticsResponse.getDefaultInstance());
  }

  private StatisticsResponse readLocalShard(StatisticsRequest request) {
    StatisticsResponse.Builder response = StatisticsResponse.newBuilder();
    boolean isPartial = federation.mayLackProjects();
    // One barrier serves all projects.
    cluster.readShard(request.getShardId()).close();
    for (long projectId : request.getProjectIdsList()) {
      try (ProjectHandle project = cluster.readStale(projectId)) {
        response.addProjects(
            !isPartial || federation.servesCopy(project.view())
                ? readLocal(project.view(), project.objects()).toBuilder()
                    .setMayBeAhead(isPartial && mayBeAhead(project.view()))
                    .build()
                : ProjectStatistics.newBuilder().setUnserved(true).build());
      }
    }
    return response.build();
  }

  private static boolean mayBeAhead(ProjectView view) {
    return view.isAdmitted()
        && (!view.isLeaving()
            || view.log().getOutbox(view.state().getPrimary()).getPendingRecords() > 0);
  }

  private static long readPushTime(ProjectView view) {
    ProjectState state = view.state();
    if (state.getPushedAtMillis() != 0 || state.getRefGeneration() == 0) {
      return state.getPushedAtMillis();
    }
    return SCANNED_PUSH_TIMES.get(
        new RefsVersion(view.projectId(), state.getRefChecksum()),
        _ -> view.refs().computeLastUpdateTime());
  }
}
