package dev.legate.server.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.ShardQuery;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectState;
import dev.legate.server.catalog.proto.ProjectStatistics;
import dev.legate.server.catalog.proto.StatisticsRequest;
import dev.legate.server.catalog.proto.StatisticsResponse;
import dev.legate.storage.ProjectObjects;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  private final SiteCluster cluster;

  ProjectStatisticsReader(SiteCluster cluster) {
    this.cluster = cluster;
    cluster.rpcServer().register(READ_STATISTICS, (_, request) -> readLocalShard(request));
  }

  /** Returns the statistics of a project that this node holds. */
  public static ProjectStatistics readLocal(ProjectView view, ProjectObjects objects) {
    return ProjectStatistics.newBuilder()
        .setPushedAtMillis(readPushTime(view))
        .setSizeBytes(objects.computeSizeBytes())
        .build();
  }

  /** Returns the statistics by project ID, without the projects whose shard is unavailable. */
  Map<Long, ProjectStatistics> readAll(List<Project> projects) {
    ListMultimap<Integer, Long> idsByShard = ArrayListMultimap.create();
    for (Project project : projects) {
      try {
        idsByShard.put(cluster.locate(project.getId()).shardId(), project.getId());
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
    // One barrier serves all projects.
    cluster.readShard(request.getShardId()).close();
    for (long projectId : request.getProjectIdsList()) {
      try (ProjectHandle project = cluster.readStale(projectId)) {
        response.addProjects(readLocal(project.view(), project.objects()));
      }
    }
    return response.build();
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
