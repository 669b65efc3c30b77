package dev.legate.server.node;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.federation.FederationConfig;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.diff.DiffService;
import dev.legate.server.graphql.GraphRoutes;
import dev.legate.server.graphql.GraphServices;
import dev.legate.server.http.RefusedKeys;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.AutoMergeWorker;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.merge.MergeExecutor;
import dev.legate.server.merge.MergeQueue;
import dev.legate.server.merge.MergeService;
import dev.legate.server.merge.StatusCollector;
import dev.legate.server.merge.TargetWorker;
import dev.legate.server.pulls.CommentRoutes;
import dev.legate.server.pulls.DraftRoutes;
import dev.legate.server.pulls.GerritRoutes;
import dev.legate.server.pulls.IssueRoutes;
import dev.legate.server.pulls.PullRenderers;
import dev.legate.server.pulls.PullRoutes;
import dev.legate.server.pulls.ReplayRoutes;
import dev.legate.server.pulls.ReviewRoutes;
import dev.legate.server.pulls.ReviewWebhookEvents;
import dev.legate.server.pulls.SearchRoutes;
import dev.legate.server.pulls.StatusRoutes;
import dev.legate.server.pulls.VoteRoutes;
import dev.legate.server.purge.PurgeList;
import dev.legate.server.purge.PurgeRoutes;
import dev.legate.server.purge.PurgeWorker;
import dev.legate.server.repository.ReviewReplayService;
import dev.legate.server.review.FactsPublisher;
import dev.legate.server.review.QueuedVoteMigration;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.search.ReviewSearch;
import dev.legate.server.search.SearchIndexer;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Clock;

/** Wires reviews, merges and review search. */
public final class ReviewModule implements AutoCloseable {
  private final ReviewServices services;
  private final MergeChecker mergeChecker;
  private final MergeService merges;
  private final AutoMergeWorker autoMergeWorker;
  private final TargetWorker targetWorker;
  private final QueuedVoteMigration voteMigration;
  private final FactsPublisher factsPublisher;
  private final PurgeWorker purgeWorker;
  private final PurgeRoutes purgeRoutes;
  private final SearchIndexer indexer;
  private final ReviewSearch search;
  private final PullRenderers renderers;
  private final ReviewReplayService replays;
  private final GraphServices graphServices;

  /** Creates the module, which must happen before the cluster and the federation start. */
  public ReviewModule(
      Path dataDirectory,
      SiteCluster cluster,
      Federation federation,
      FederationConfig federationConfig,
      CatalogModule catalog,
      DiffService diffs,
      Admission admission,
      Scheduler scheduler,
      Clock clock,
      MeterRegistry meters) {
    ReviewStore store = new ReviewStore(cluster, federation);
    ReviewUsers users = new ReviewUsers(catalog.catalog(), catalog.authorizer());
    voteMigration =
        new QueuedVoteMigration(
            federation, catalog.catalog(), users, catalog.suspensions(), scheduler, meters);
    services = ReviewServices.create(store, federation, users, diffs);
    StatusCollector collector = new StatusCollector(store, federation, catalog.catalog(), clock);
    mergeChecker =
        new MergeChecker(federation, users, services.ranges(), diffs, collector, cluster::catalog);
    MergeExecutor executor =
        new MergeExecutor(
            store, federation, catalog.catalog(), users, mergeChecker, collector, admission);
    executor.registerHandler();
    merges =
        new MergeService(store, federation, mergeChecker, executor, voteMigration, users, meters);
    autoMergeWorker =
        new AutoMergeWorker(
            cluster,
            federation,
            catalog.catalog(),
            catalog.suspensions(),
            store,
            mergeChecker,
            merges,
            new MergeQueue(
                store,
                federation,
                mergeChecker,
                users,
                federationConfig.mergeQueueTimeout(),
                cluster::getMajorityTime,
                meters),
            admission,
            scheduler,
            meters);
    targetWorker = new TargetWorker(cluster, federation, store, admission, scheduler, meters);
    factsPublisher = new FactsPublisher(cluster, federation, store, admission, scheduler, meters);
    PurgeList purges = new PurgeList(catalog.catalog());
    purgeWorker = new PurgeWorker(cluster, federation, purges, admission, scheduler, meters);
    purgeRoutes = new PurgeRoutes(cluster, federation, catalog.catalog(), purges);
    indexer =
        new SearchIndexer(dataDirectory.resolve("search"), cluster, scheduler, admission, meters);
    search =
        new ReviewSearch(
            cluster,
            federation,
            catalog.unservedProjects(),
            indexer,
            catalog.authenticator(),
            catalog.authorizer(),
            catalog.catalog(),
            mergeChecker,
            admission,
            meters);
    renderers = new PullRenderers(services, mergeChecker, catalog.catalog());
    replays = new ReviewReplayService(federation, catalog.catalog(), services);
    graphServices =
        new GraphServices(
            cluster,
            federation,
            catalog.catalog(),
            catalog.authorizer(),
            catalog.organizations(),
            catalog.projects(),
            catalog.statistics(),
            services,
            replays,
            mergeChecker,
            merges,
            search,
            new RefusedKeys(cluster, federation));
  }

  public ReviewReplayService replays() {
    return replays;
  }

  public ReviewServices services() {
    return services;
  }

  public MergeChecker mergeChecker() {
    return mergeChecker;
  }

  public MergeService merges() {
    return merges;
  }

  public ReviewSearch search() {
    return search;
  }

  public ReviewWebhookEvents webhookEvents() {
    return new ReviewWebhookEvents(renderers);
  }

  public void registerRoutes(Routes routes) {
    new PullRoutes(services, merges, renderers).register(routes);
    new IssueRoutes(graphServices.projects(), services.reviews(), renderers).register(routes);
    new CommentRoutes(services, renderers).register(routes);
    new VoteRoutes(services, renderers).register(routes);
    new StatusRoutes(services, renderers).register(routes);
    new ReviewRoutes(services, merges, renderers).register(routes);
    new ReplayRoutes(replays, renderers).register(routes);
    new DraftRoutes(services, renderers).register(routes);
    new SearchRoutes(search, services.users()).register(routes);
    new GraphRoutes(graphServices).register(routes);
    purgeRoutes.register(routes);
    new GerritRoutes(search).register(routes);
  }

  /** Starts the background work. Call it after the federation has started. */
  public void start() {
    autoMergeWorker.start();
    targetWorker.start();
    voteMigration.start();
    factsPublisher.start();
    purgeWorker.start();
    indexer.start();
  }

  @Override
  public void close() {
    autoMergeWorker.close();
    targetWorker.close();
    voteMigration.close();
    factsPublisher.close();
    purgeWorker.close();
    indexer.close();
  }
}
