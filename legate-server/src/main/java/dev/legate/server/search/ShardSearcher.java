package dev.legate.server.search;

import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.search.proto.ShardSearchRequest;
import dev.legate.server.search.proto.ShardSearchResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.lucene.index.Term;

/** Answers queries on a shard that this node holds. */
final class ShardSearcher {
  /** A node that needs longer is rebuilding its index, and another replica answers instead. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

  private final SiteLog cluster;
  private final SearchIndexer indexer;
  private final Authorizer authorizer;

  ShardSearcher(SiteLog cluster, SearchIndexer indexer, Authorizer authorizer) {
    this.cluster = cluster;
    this.indexer = indexer;
    this.authorizer = authorizer;
  }

  /**
   * Returns matches without their content. It first indexes every write acknowledged before the
   * call, so users find what they just wrote.
   */
  ShardSearchResponse searchShard(Principal principal, ShardSearchRequest request) {
    try (ShardHandle shard = cluster.readShard(request.getShardId())) {
      return indexer.useIndex(index -> {
        if (!index.catchUp(request.getShardId(), shard, CATCH_UP_TIMEOUT)) {
          throw new RefusedException(Code.UNAVAILABLE, "the search index is catching up");
        }
        Term scope =
            request.getProjectId() == 0
                ? ReviewDocuments.createShardTerm(request.getShardId())
                : ReviewDocuments.createProjectTerm(request.getShardId(), request.getProjectId());
        Map<Long, Optional<ProjectAccess>> accessByProjectId = new HashMap<>();
        Set<Long> unservedIds = Set.copyOf(request.getUnservedProjectIdsList());
        ShardSearchResponse.Builder response = ShardSearchResponse.newBuilder();
        for (String text : request.getQueriesList()) {
          SearchQuery query =
              SearchQuery.parse(text, principal.login())
                  .expandLogins(new CatalogView(cluster.catalog()));
          LongPredicate projectFilter =
              projectId ->
                  unservedIds.contains(projectId) == request.getOnlyUnserved()
                      && accessByProjectId
                          .computeIfAbsent(
                              projectId, _ -> authorizer.findAccess(principal, projectId))
                          .filter(access -> query.matchesProject(access.project()))
                          .isPresent();
          MatchCollector collector =
              new MatchCollector(query.order(), request.getLimit(), projectFilter);
          index.search(query, scope, collector);
          MatchCollector undecided = new MatchCollector(query.order(), 1, projectFilter);
          index.searchUndecided(scope, undecided);
          response.addMatches(
              collector.getMatches().toBuilder()
                  .setIncomplete(undecided.getMatches().getTotalCount() > 0));
        }
        return response.build();
      });
    }
  }
}
