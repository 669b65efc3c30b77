package dev.legate.server.search;

import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.ShardQuery;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Authenticator;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.search.proto.ShardMatch;
import dev.legate.server.search.proto.ShardMatches;
import dev.legate.server.search.proto.ShardSearchRequest;
import dev.legate.server.search.proto.ShardSearchResponse;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.WorkingSet;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Searches the reviews of all shards of this site. No search crosses the link. */
public final class ReviewSearch {
  /** Only this many of a query's results can be paged through, as on GitHub. */
  public static final int MAX_RESULT_COUNT = 1000;

  private static final RpcMethod<ShardSearchRequest, ShardSearchResponse> SEARCH_SHARD =
      RpcMethod.unary(
          "Search/SearchShard",
          ShardSearchRequest.getDefaultInstance(),
          ShardSearchResponse.getDefaultInstance());
  private static final RpcMethod<ShardMatch, ShardMatch> LOAD_MATCH =
      RpcMethod.unary(
          "Search/LoadMatch", ShardMatch.getDefaultInstance(), ShardMatch.getDefaultInstance());
  private static final int MAX_CONCURRENT_LOADS = 25;

  /** A review with the longest description. */
  private static final int MAX_MATCH_BYTES = 256 << 10;

  /** A match is held in encoded form, as a review and as output. */
  private static final int HEAP_BYTES_PER_MATCH_BYTE = 4;

  private static final int DASHBOARD_SECTION_SIZE = 25;
  private static final Comparator<ShardMatch> RESULT_ORDER =
      Comparator.comparingLong(ShardMatch::getSortKey)
          .thenComparingLong(ShardMatch::getProjectId)
          .reversed();

  private final SiteCluster cluster;
  private final Authorizer authorizer;
  private final ShardSearcher localSearcher;
  private final MatchLoader loader;
  private final Admission admission;
  private final Timer timer;

  public ReviewSearch(
      SiteCluster cluster,
      SearchIndexer indexer,
      Authenticator authenticator,
      Authorizer authorizer,
      Catalog catalog,
      MergeChecker checker,
      Admission admission,
      MeterRegistry meters) {
    ShardSearcher searcher = new ShardSearcher(cluster, indexer, authorizer);
    MatchLoader matchLoader = new MatchLoader(catalog, checker, admission);
    this.cluster = cluster;
    this.authorizer = authorizer;
    this.localSearcher = searcher;
    this.loader = matchLoader;
    this.admission = admission;
    this.timer = meters.timer("legate.search.duration");
    cluster
        .rpcServer()
        .register(
            SEARCH_SHARD,
            (_, request) ->
                searcher.searchShard(
                    authenticator
                        .authenticateCredential(request.getCredential())
                        .orElseThrow(() ->
                            new RefusedException(Code.FORBIDDEN, "the credential was revoked")),
                    request));
    cluster
        .rpcServer()
        .register(LOAD_MATCH, (_, match) -> matchLoader.loadMatch(match, cluster::read));
  }

  /** Searches every project that {@code principal} can read, or refuses an invalid query. */
  public SearchResult search(Principal principal, String query, int offset, int limit) {
    return runQueries(principal, 0, List.of(query), offset, limit).getFirst();
  }

  public SearchResult searchProject(ProjectAccess access, String query, int offset, int limit) {
    return runQueries(access.principal(), access.projectId(), List.of(query), offset, limit)
        .getFirst();
  }

  public Dashboard loadDashboard(Principal principal) {
    List<String> queries =
        List.of(
            "attention:@me",
            "is:open author:@me",
            "is:open -is:draft reviewer:@me",
            "is:closed author:@me");
    List<SearchResult> results = runQueries(principal, 0, queries, 0, DASHBOARD_SECTION_SIZE);
    return new Dashboard(results.get(0), results.get(1), results.get(2), results.get(3));
  }

  private List<SearchResult> runQueries(
      Principal principal, long projectId, List<String> queries, int offset, int limit) {
    // Parsing here reports an invalid query as such, not as a failure of every shard.
    queries.forEach(query -> SearchQuery.parse(query, principal.login()));
    if (offset >= MAX_RESULT_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "only the first %d results are available; narrow the query".formatted(MAX_RESULT_COUNT));
    }
    ShardSearchRequest request =
        ShardSearchRequest.newBuilder()
            .setCredential(principal.credential())
            .setProjectId(projectId)
            .addAllQueries(queries)
            .setLimit(Math.clamp((long) offset + limit, 1, MAX_RESULT_COUNT))
            .build();
    Timer.Sample sample = Timer.start();
    List<Optional<ShardSearchResponse>> responses =
        cluster.queryAllShards(() -> queryShards(principal, request));
    sample.stop(timer);
    boolean incomplete = responses.stream().anyMatch(Optional::isEmpty);
    return IntStream.range(0, queries.size())
        .mapToObj(index ->
            responses.stream()
                .flatMap(Optional::stream)
                .map(response -> response.getMatches(index))
                .toList())
        .map(matches -> mergeMatches(principal, matches, offset, limit, incomplete))
        .toList();
  }

  private List<Optional<ShardSearchResponse>> queryShards(
      Principal principal, ShardSearchRequest request) {
    List<ShardLocation> shards =
        request.getProjectId() == 0
            ? cluster.listShards()
            : List.of(cluster.locate(request.getProjectId()));
    return shards.stream()
        .filter(shard -> shard.shardId() != SiteCluster.METADATA_SHARD_ID)
        .gather(
            Gatherers.mapConcurrent(shards.size(), shard -> queryShard(principal, shard, request)))
        .toList();
  }

  private Optional<ShardSearchResponse> queryShard(
      Principal principal, ShardLocation shard, ShardSearchRequest template) {
    ShardSearchRequest request = template.toBuilder().setShardId(shard.shardId()).build();
    return new ShardQuery<>(cluster, SEARCH_SHARD)
        .tryCall(shard, request, local -> localSearcher.searchShard(principal, local));
  }

  /** Loads only the reviews of the requested page. */
  private SearchResult mergeMatches(
      Principal principal, List<ShardMatches> matches, int offset, int limit, boolean incomplete) {
    List<ShardMatch> selected =
        matches.stream()
            .flatMap(shard -> shard.getFirstMatchesList().stream())
            .sorted(RESULT_ORDER)
            .skip(offset)
            .limit(Math.min(limit, MAX_RESULT_COUNT - offset))
            .toList();
    // The loads run on other threads and nodes, whose reads reserve nothing for this request.
    WorkingSet workingSet = admission.getCurrentTask().getWorkingSet();
    workingSet.reserveTemporary(
        (long) MAX_MATCH_BYTES * Math.min(selected.size(), MAX_CONCURRENT_LOADS));
    List<Optional<ShardMatch>> page = new ArrayList<>();
    selected.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_LOADS, this::loadMatch))
        .forEach(match -> {
          workingSet.reserveResult(
              (long) HEAP_BYTES_PER_MATCH_BYTE
                  * match.map(ShardMatch::getSerializedSize).orElse(0));
          page.add(match);
        });
    return new SearchResult(
        page.stream()
            .flatMap(Optional::stream)
            .filter(match -> !match.getReview().isEmpty())
            .flatMap(match ->
                authorizer
                    .findAccess(principal, match.getProjectId())
                    .map(access -> ReviewHit.decode(access.project(), match))
                    .stream())
            .toList(),
        matches.stream().mapToInt(ShardMatches::getTotalCount).sum(),
        incomplete
            || matches.stream().anyMatch(ShardMatches::getIncomplete)
            || page.contains(Optional.<ShardMatch>empty()));
  }

  private Optional<ShardMatch> loadMatch(ShardMatch match) {
    // The search has already brought a local copy of the shard up to date.
    return new ShardQuery<>(cluster, LOAD_MATCH)
        .tryCall(
            cluster.locate(match.getProjectId()),
            match,
            local -> loader.loadMatch(local, cluster::readStale));
  }
}
