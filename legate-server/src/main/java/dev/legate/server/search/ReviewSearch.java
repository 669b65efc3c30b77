package dev.legate.server.search;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.Message;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.ShardQuery;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.auth.Authenticator;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.UnservedProjects;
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

/**
 * Searches the reviews of all shards of this site. Only the projects that the site does not serve
 * are searched at the primary.
 */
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
  private static final SiteMethod<ShardSearchRequest, ShardSearchResponse> SEARCH_AT_PRIMARY =
      new SiteMethod<>("search.search", ShardSearchRequest.parser(), ShardSearchResponse.parser());
  private static final SiteMethod<ShardMatch, ShardMatch> LOAD_AT_PRIMARY =
      new SiteMethod<>("search.loadMatch", ShardMatch.parser(), ShardMatch.parser());
  private static final int MAX_CONCURRENT_LOADS = 25;

  /** The primary sends the content of this many matches at once, which saves a round trip. */
  private static final int MAX_PRELOADED_MATCH_COUNT = 50;

  private static final int MAX_PRELOADED_MATCH_BYTES = 16 << 10;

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
  private final Federation federation;
  private final UnservedProjects unservedProjects;
  private final Authenticator authenticator;
  private final Authorizer authorizer;
  private final ShardSearcher localSearcher;
  private final MatchLoader loader;
  private final Admission admission;
  private final Timer timer;

  public ReviewSearch(
      SiteCluster cluster,
      Federation federation,
      UnservedProjects unservedProjects,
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
    this.federation = federation;
    this.unservedProjects = unservedProjects;
    this.authenticator = authenticator;
    this.authorizer = authorizer;
    this.localSearcher = searcher;
    this.loader = matchLoader;
    this.admission = admission;
    this.timer = meters.timer("legate.search.duration");
    cluster
        .rpcServer()
        .register(
            SEARCH_SHARD,
            (_, request) -> searcher.searchShard(authenticateCaller(request), request));
    federation.register(SEARCH_AT_PRIMARY, (_, _, request) -> searchForReplica(request));
    federation.register(
        LOAD_AT_PRIMARY,
        (_, _, match) ->
            new ShardQuery<>(cluster, LOAD_MATCH)
                .tryCall(
                    cluster.locate(match.getProjectId()),
                    match,
                    local -> matchLoader.loadMatch(local, cluster::read))
                .orElseThrow(() ->
                    new RefusedException(Code.UNAVAILABLE, "the review's shard is unavailable")));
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
    List<SearchQuery> parsed =
        queries.stream().map(query -> SearchQuery.parse(query, principal.login())).toList();
    if (offset >= MAX_RESULT_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "only the first %d results are available; narrow the query".formatted(MAX_RESULT_COUNT));
    }
    // A request for one project runs at a site that serves it.
    List<Project> unserved =
        projectId != 0
            ? List.of()
            : unservedProjects.listProjects(
                principal,
                project -> parsed.stream().anyMatch(query -> query.matchesProject(project)));
    ShardSearchRequest request =
        ShardSearchRequest.newBuilder()
            .addAllUnservedProjectIds(Lists.transform(unserved, Project::getId))
            .setCredential(principal.credential())
            .setProjectId(projectId)
            .addAllQueries(queries)
            .setLimit(Math.clamp((long) offset + limit, 1, MAX_RESULT_COUNT))
            .build();
    Timer.Sample sample = Timer.start();
    List<Optional<ShardSearchResponse>> responses =
        cluster.queryAllShards(() -> queryShards(principal, request));
    sample.stop(timer);
    Optional<ShardSearchResponse> remote =
        unserved.isEmpty() ? Optional.empty() : searchAtPrimary(request);
    List<String> omittedProjects =
        remote.isPresent() ? List.of() : Lists.transform(unserved, CatalogNames::formatFullName);
    return IntStream.range(0, queries.size())
        .mapToObj(index ->
            combineMatches(
                remote.isEmpty() ? responses : Iterables.concat(responses, List.of(remote)),
                index,
                request.getLimit()))
        .map(matches -> loadPage(principal, matches, offset, limit, omittedProjects))
        .toList();
  }

  private Principal authenticateCaller(ShardSearchRequest request) {
    return authenticator
        .authenticateCredential(request.getCredential())
        .orElseThrow(() -> new RefusedException(Code.FORBIDDEN, "the credential was revoked"));
  }

  private Optional<ShardSearchResponse> searchAtPrimary(ShardSearchRequest request) {
    return tryCallPrimary(SEARCH_AT_PRIMARY, request.toBuilder().setOnlyUnserved(true).build());
  }

  private <Q extends Message, R extends Message> Optional<R> tryCallPrimary(
      SiteMethod<Q, R> method, Q request) {
    try {
      return Optional.of(federation.call(federation.primary(), CATALOG_ID, method, request));
    } catch (RefusedException | OutcomeUnknownException e) {
      if (e instanceof RefusedException refused && refused.getCode() == Code.FORBIDDEN) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private ShardSearchResponse searchForReplica(ShardSearchRequest request) {
    Principal principal = authenticateCaller(request);
    List<Optional<ShardSearchResponse>> responses =
        cluster.queryAllShards(() -> queryShards(principal, request));
    ShardSearchResponse.Builder response = ShardSearchResponse.newBuilder();
    for (int index = 0; index < request.getQueriesCount(); index++) {
      ShardMatches matches = combineMatches(responses, index, request.getLimit());
      boolean preloads = matches.getFirstMatchesCount() <= MAX_PRELOADED_MATCH_COUNT;
      response.addMatches(
          matches.toBuilder()
              .clearFirstMatches()
              .addAllFirstMatches(
                  matches.getFirstMatchesList().stream()
                      .gather(
                          Gatherers.mapConcurrent(
                              MAX_CONCURRENT_LOADS, match -> prepareForReplica(match, preloads)))
                      .toList()));
    }
    return response.build();
  }

  private ShardMatch prepareForReplica(ShardMatch match, boolean preloads) {
    return (preloads ? loadMatch(match) : Optional.<ShardMatch>empty())
            .filter(loaded -> loaded.getSerializedSize() <= MAX_PRELOADED_MATCH_BYTES)
            .orElse(match)
            .toBuilder()
            .setAtPrimary(true)
            .build();
  }

  /** Returns the first {@code limit} matches of the query at {@code index}. */
  private static ShardMatches combineMatches(
      Iterable<Optional<ShardSearchResponse>> responses, int index, int limit) {
    List<ShardMatches> matches =
        Streams.stream(responses)
            .map(response ->
                response
                    .map(present -> present.getMatches(index))
                    .orElseGet(() -> ShardMatches.newBuilder().setIncomplete(true).build()))
            .toList();
    return ShardMatches.newBuilder()
        .setTotalCount(matches.stream().mapToInt(ShardMatches::getTotalCount).sum())
        .setIncomplete(matches.stream().anyMatch(ShardMatches::getIncomplete))
        .addAllFirstMatches(
            matches.stream()
                .flatMap(shard -> shard.getFirstMatchesList().stream())
                .sorted(RESULT_ORDER)
                .limit(limit)
                .toList())
        .build();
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
  private SearchResult loadPage(
      Principal principal,
      ShardMatches matches,
      int offset,
      int limit,
      List<String> omittedProjects) {
    List<ShardMatch> selected =
        matches.getFirstMatchesList().stream().skip(offset).limit(limit).toList();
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
        matches.getTotalCount(),
        matches.getIncomplete() || page.contains(Optional.<ShardMatch>empty()),
        omittedProjects);
  }

  private Optional<ShardMatch> loadMatch(ShardMatch match) {
    if (match.getAtPrimary()) {
      return match.getReview().isEmpty()
          ? tryCallPrimary(LOAD_AT_PRIMARY, match)
          : Optional.of(match);
    }
    // The search has already brought a local copy of the shard up to date.
    return new ShardQuery<>(cluster, LOAD_MATCH)
        .tryCall(
            cluster.locate(match.getProjectId()),
            match,
            local -> loader.loadMatch(local, cluster::readStale));
  }
}
