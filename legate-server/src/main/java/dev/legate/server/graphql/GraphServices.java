package dev.legate.server.graphql;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.OrganizationService;
import dev.legate.server.catalog.ProjectService;
import dev.legate.server.catalog.ProjectStatisticsReader;
import dev.legate.server.http.RefusedKeys;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.merge.MergeService;
import dev.legate.server.repository.ReviewReplayService;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.search.ReviewSearch;

/** The services on which queries and mutations run. */
public record GraphServices(
    SiteCluster cluster,
    Federation federation,
    Catalog catalog,
    Authorizer authorizer,
    OrganizationService organizations,
    ProjectService projects,
    ProjectStatisticsReader statistics,
    ReviewServices reviews,
    ReviewReplayService replays,
    MergeChecker mergeChecker,
    MergeService merges,
    ReviewSearch search,
    RefusedKeys refusedKeys) {}
