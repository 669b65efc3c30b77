package dev.legate.federation.verify;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.admin.ShardQueries;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.ContentCheckRequest;
import dev.legate.federation.proto.ContentCheckResponse;
import dev.legate.federation.proto.ContentCheckResponse.Problem;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/** Checks that every copy of a project at a site has the content of its refs and LFS objects. */
public final class ContentVerifier {
  private static final int PROJECTS_PER_PAGE = 16;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** A check of a large project outlasts any call, so callers poll. */
  private static final Duration POLL_TIME = Duration.ofMillis(500);

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(5);
  private static final SiteMethod<ContentCheckRequest, ContentCheckResponse> CHECK_SITE =
      new SiteMethod<>("CheckContent", ContentCheckRequest.parser(), ContentCheckResponse.parser());
  private static final RpcMethod<ContentCheckRequest, ContentCheckResponse> CHECK_NODE =
      RpcMethod.unary(
          "Federation/CheckContent",
          ContentCheckRequest.getDefaultInstance(),
          ContentCheckResponse.getDefaultInstance());

  /** The projects that were checked, and what their copies lack. */
  public record Page(List<Long> projectIds, List<Problem> problems) {}

  private record CheckKey(long runId, long projectId) {}

  private final LocalSite site;
  private final SiteCluster cluster;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private final ShardQueries<ContentCheckRequest, ContentCheckResponse> queries;
  private final LoadingCache<CheckKey, Future<List<String>>> checks;
  private final Semaphore checkPermits = new Semaphore(2);

  public ContentVerifier(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteTransport transport,
      DigestExchange digests) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.digests = digests;
    checks =
        Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(key -> scheduler.supplyAsync(() -> checkCopy(key.projectId())));
    queries = new ShardQueries<>(site, cluster, CHECK_NODE, NODE_TIMEOUT, this::pollLocalChecks);
    transport.register(
        CHECK_SITE, SiteTransport.Callers.PEERS, (_, _, request) -> pollNodes(request));
  }

  /** Checks the next projects after {@code afterId}, at this site or at a peer. */
  public Page verifyPage(String siteName, long afterId) {
    if (!siteName.equals(site.name()) && !site.loadTopology().listPeers().contains(siteName)) {
      throw new RefusedException(
          Code.NOT_FOUND, "%s is not a peer of %s".formatted(siteName, site.name()));
    }
    List<Long> projectIds =
        digests
            .streamProjectIds(siteName, Math.max(afterId, CATALOG_ID))
            .limit(PROJECTS_PER_PAGE)
            .boxed()
            .toList();
    List<Long> remainingIds = projectIds;
    List<Problem> problems = List.of();
    // A concurrent prune or project move can fail one check of an intact project.
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !remainingIds.isEmpty(); attempt++) {
      Blocking.sleep(POLL_TIME.multipliedBy(attempt));
      problems = runChecks(siteName, remainingIds);
      remainingIds = problems.stream().map(Problem::getProjectId).distinct().toList();
    }
    return new Page(projectIds, problems);
  }

  private List<Problem> runChecks(String siteName, List<Long> projectIds) {
    ContentCheckRequest request =
        ContentCheckRequest.newBuilder()
            .setRunId(ThreadLocalRandom.current().nextLong())
            .addAllProjectIds(projectIds)
            .build();
    ContentCheckResponse response;
    do {
      response =
          siteName.equals(site.name())
              ? pollNodes(request)
              : transport.openRoute(siteName, CATALOG_ID).sendBulk(CHECK_SITE, request);
    } while (response.getRunning());
    return response.getProblemsList();
  }

  private ContentCheckResponse pollNodes(ContentCheckRequest request) {
    Map<String, ContentCheckRequest.Builder> requestsByNode = new TreeMap<>();
    for (long projectId : request.getProjectIdsList()) {
      for (String node : cluster.locate(projectId).nodes()) {
        requestsByNode
            .computeIfAbsent(node, _ -> request.toBuilder().clearProjectIds())
            .addProjectIds(projectId);
      }
    }
    ContentCheckResponse.Builder response = ContentCheckResponse.newBuilder();
    Parallel.mapAll(
            requestsByNode.entrySet(), entry -> pollNode(entry.getKey(), entry.getValue().build()))
        .forEach(response::mergeFrom);
    return response.build();
  }

  private ContentCheckResponse pollNode(String node, ContentCheckRequest request) {
    return queries
        .queryNode(node, request, NODE_TIMEOUT)
        .orElseGet(() -> {
          ContentCheckResponse.Builder response = ContentCheckResponse.newBuilder();
          for (long projectId : request.getProjectIdsList()) {
            response.addProblemsBuilder().setProjectId(projectId).setNode(node);
          }
          return response.build();
        });
  }

  private ContentCheckResponse pollLocalChecks(ContentCheckRequest request) {
    ContentCheckResponse.Builder response = ContentCheckResponse.newBuilder();
    Deadline deadline = Deadline.after(POLL_TIME);
    for (long projectId : request.getProjectIdsList()) {
      Future<List<String>> check = checks.get(new CheckKey(request.getRunId(), projectId));
      if (!Blocking.awaitDone(check, deadline.getRemaining())) {
        response.setRunning(true);
        continue;
      }
      for (String description : Blocking.await(check)) {
        response
            .addProblemsBuilder()
            .setProjectId(projectId)
            .setNode(cluster.nodeName())
            .setDescription(description);
      }
    }
    return response.build();
  }

  private List<String> checkCopy(long projectId) {
    Blocking.acquirePermit(checkPermits);
    try (ProjectHandle project = cluster.read(projectId)) {
      return project.objects().describeMissingContent();
    } catch (IOException e) {
      return List.of("cannot read the project: " + e.getMessage());
    } finally {
      checkPermits.release();
    }
  }
}
