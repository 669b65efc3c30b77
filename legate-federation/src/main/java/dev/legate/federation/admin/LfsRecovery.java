package dev.legate.federation.admin;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.ContentCheckRequest;
import dev.legate.federation.proto.ContentCheckResponse;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.FileStore;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Gets the LFS objects that a recovering site lists but lacks from any peer that has them. A backup
 * or a peer that had lost an object supplies only its row.
 */
final class LfsRecovery {
  /** A download outlasts any call, so the coordinator polls. */
  private static final Duration POLL_TIME = Duration.ofMillis(500);

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(5);
  private static final RpcMethod<ContentCheckRequest, ContentCheckResponse> RECOVER =
      RpcMethod.unary(
          "Federation/RecoverLfsObjects",
          ContentCheckRequest.getDefaultInstance(),
          ContentCheckResponse.getDefaultInstance());

  private final SiteCluster cluster;
  private final LfsDownloader downloader;
  private final Supplier<List<String>> peers;
  private final ShardQueries<ContentCheckRequest, ContentCheckResponse> queries;
  private final LoadingCache<ContentCheckRequest, Future<?>> jobs;

  LfsRecovery(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteTransport transport,
      Supplier<List<String>> peers) {
    this.cluster = cluster;
    this.peers = peers;
    downloader = new LfsDownloader(cluster, scheduler, transport);
    jobs =
        Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(
                request -> scheduler.runAsync(() -> downloadMissing(request.getProjectIdsList())));
    queries = new ShardQueries<>(site, cluster, RECOVER, NODE_TIMEOUT, this::pollJob);
  }

  /** Returns once no peer has an object that this site lacks. Only such objects use the link. */
  void recoverObjects(List<Long> projectIds) {
    long runId = ThreadLocalRandom.current().nextLong();
    Map<Integer, ShardLocation> shards = new HashMap<>();
    ListMultimap<Integer, Long> idsByShard = ArrayListMultimap.create();
    for (long projectId : projectIds) {
      ShardLocation shard = cluster.locate(projectId);
      shards.put(shard.shardId(), shard);
      idsByShard.put(shard.shardId(), projectId);
    }
    ContentCheckResponse.Builder response;
    do {
      response = ContentCheckResponse.newBuilder();
      queries
          .queryShards(
              shards.values(),
              shardIds -> {
                var request = ContentCheckRequest.newBuilder().setRunId(runId);
                shardIds.forEach(shardId -> request.addAllProjectIds(idsByShard.get(shardId)));
                return request.build();
              })
          .forEach(response::mergeFrom);
    } while (response.getRunning());
    if (response.getProblemsCount() > 0) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "cannot recover the missing LFS objects: " + response.getProblems(0).getDescription());
    }
  }

  private ContentCheckResponse pollJob(ContentCheckRequest request) {
    Future<?> job = jobs.get(request);
    ContentCheckResponse.Builder response = ContentCheckResponse.newBuilder();
    if (!Blocking.awaitDone(job, POLL_TIME)) {
      response.setRunning(true);
    } else if (job.state() != Future.State.SUCCESS) {
      response.addProblemsBuilder().setDescription(String.valueOf(job.exceptionNow().getMessage()));
    }
    return response.build();
  }

  private void downloadMissing(List<Long> projectIds) {
    ListMultimap<Long, StoredFile> missing = ArrayListMultimap.create();
    ListMultimap<Integer, Long> idsByShard =
        Multimaps.index(projectIds, projectId -> cluster.locate(projectId).shardId());
    for (int shardId : idsByShard.keySet()) {
      try (ShardHandle shard = cluster.readShard(shardId)) {
        for (long projectId : idsByShard.get(shardId)) {
          if (ProjectPlacements.isActive(shard.reader(), projectId)) {
            addMissing(shard.project(projectId), shard.objects(projectId).files(), missing);
          } else {
            try (ProjectHandle project = cluster.read(projectId)) {
              addMissing(project.view(), project.objects().files(), missing);
            }
          }
        }
      }
    }
    missing.forEach((projectId, file) -> downloader.downloadFile(peers.get(), projectId, file));
  }

  private static void addMissing(
      ProjectView view, FileStore files, ListMultimap<Long, StoredFile> missing) {
    view.scanLfsObjects(object -> {
      StoredFile file = FileStore.describeLfsObject(object.getSha256(), object.getSize());
      if (files.isMissing(file)) {
        missing.put(view.projectId(), file);
      }
      return true;
    });
  }
}
