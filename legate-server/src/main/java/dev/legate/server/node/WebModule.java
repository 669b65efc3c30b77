package dev.legate.server.node;

import dev.legate.cluster.ClusterNode;
import dev.legate.federation.Federation;
import dev.legate.server.audit.AuditLog;
import dev.legate.server.auth.Catalog;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.catalog.DeployKeyService;
import dev.legate.server.diff.DiffService;
import dev.legate.server.http.Routes;
import dev.legate.server.repository.BranchService;
import dev.legate.server.repository.ReleaseService;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.site.RescueNotices;
import dev.legate.server.web.account.CredentialPages;
import dev.legate.server.web.account.EmailPages;
import dev.legate.server.web.account.OidcPages;
import dev.legate.server.web.account.SignInPages;
import dev.legate.server.web.admin.AuditPages;
import dev.legate.server.web.admin.DeletedProjectPages;
import dev.legate.server.web.admin.SitePages;
import dev.legate.server.web.admin.StatusHistory;
import dev.legate.server.web.admin.UserPages;
import dev.legate.server.web.code.BranchPages;
import dev.legate.server.web.code.CodeRoutes;
import dev.legate.server.web.code.CodeSearchPages;
import dev.legate.server.web.code.CommitPages;
import dev.legate.server.web.code.ReleasePages;
import dev.legate.server.web.code.TreePages;
import dev.legate.server.web.diff.DiffPresenter;
import dev.legate.server.web.organization.OrganizationPages;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.ReplicationState;
import dev.legate.server.web.page.StaticAssets;
import dev.legate.server.web.project.DeployKeyPages;
import dev.legate.server.web.project.DisconnectedMergePages;
import dev.legate.server.web.project.LeasePages;
import dev.legate.server.web.project.ProjectPages;
import dev.legate.server.web.project.SettingsPages;
import dev.legate.server.web.project.WebhookPages;
import dev.legate.server.web.review.CommentActions;
import dev.legate.server.web.review.ConversationPages;
import dev.legate.server.web.review.FilePages;
import dev.legate.server.web.review.ReviewActions;
import dev.legate.server.web.review.ReviewDiffs;
import dev.legate.server.web.review.SearchPages;
import dev.legate.server.web.review.ThreadLoader;
import dev.legate.server.web.review.ViewedFiles;
import dev.legate.server.web.ruleset.RulesetPages;
import dev.legate.server.webhook.WebhookService;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;

/** Wires the web pages to the services of the other modules. */
final class WebModule implements AutoCloseable {
  private final ClusterNode cluster;
  private final Federation federation;
  private final DiffService diffs;
  private final Clock clock;
  private final StaticAssets assets = new StaticAssets();
  private final PageRenderer pages;
  private final DiffPresenter presenter;
  private final StatusHistory history;

  WebModule(
      ClusterNode cluster,
      Federation federation,
      DiffService diffs,
      Scheduler scheduler,
      Clock clock) {
    this.cluster = cluster;
    this.federation = federation;
    this.diffs = diffs;
    this.clock = clock;
    pages = new PageRenderer(federation, assets);
    presenter = new DiffPresenter(diffs, pages);
    history = new StatusHistory(federation, scheduler, clock);
  }

  void registerRoutes(
      Routes allRoutes,
      CatalogModule catalog,
      ReviewModule reviews,
      WebhookService webhooks,
      AuditLog auditLog,
      RescueNotices rescueNotices) {
    assets.registerRoutes(allRoutes);
    Routes routes = allRoutes.forPages(pages::renderError);
    registerCatalogPages(routes, catalog);
    registerCodePages(new CodeRoutes(routes, federation), catalog.catalog());
    registerReviewPages(routes, reviews);
    new SearchPages(reviews.search(), rescueNotices, pages).registerRoutes(routes);
    new ReplicationState(cluster, pages).registerRoutes(routes);
    new WebhookPages(webhooks, pages).registerRoutes(routes);
    new LeasePages(cluster, pages).registerRoutes(routes);
    new AuditPages(auditLog, pages).registerRoutes(routes);
    new SitePages(cluster, federation, catalog.catalog(), history, pages).registerRoutes(routes);
  }

  void start() {
    history.start();
  }

  @Override
  public void close() {
    history.close();
  }

  private void registerCatalogPages(Routes routes, CatalogModule catalog) {
    catalog
        .oidc()
        .ifPresent(oidc -> new OidcPages(oidc, catalog.sessions(), pages).registerRoutes(routes));
    new SignInPages(catalog.sessions(), catalog.oidc().isPresent(), pages).registerRoutes(routes);
    new CredentialPages(catalog.users(), clock, pages).registerRoutes(routes);
    new RulesetPages(catalog.catalog(), catalog.rulesets(), pages).registerRoutes(routes);
    new DeployKeyPages(new DeployKeyService(catalog.catalog()), pages).registerRoutes(routes);
    new EmailPages(catalog.catalog(), catalog.users(), federation, pages).registerRoutes(routes);
    new UserPages(catalog.catalog(), catalog.users(), catalog.suspensions(), clock, pages)
        .registerRoutes(routes);
    new OrganizationPages(
            catalog.catalog(), catalog.organizations(), catalog.disconnectedMerges(), pages)
        .registerRoutes(routes);
    new DisconnectedMergePages(catalog.catalog(), catalog.disconnectedMerges(), pages)
        .registerRoutes(routes);
    new DeletedProjectPages(catalog.projects(), pages).registerRoutes(routes);
    new ProjectPages(catalog.catalog(), catalog.projects(), pages).registerRoutes(routes);
    new SettingsPages(
            catalog.catalog(),
            catalog.projects(),
            catalog.protection(),
            catalog.disconnectedMerges(),
            pages)
        .registerRoutes(routes);
  }

  private void registerCodePages(CodeRoutes routes, Catalog catalog) {
    BrowseService browse = new BrowseService();
    new TreePages(browse, pages).registerRoutes(routes);
    new CommitPages(browse, diffs, presenter, pages).registerRoutes(routes);
    new BranchPages(new BranchService(federation, catalog), browse, pages).registerRoutes(routes);
    new ReleasePages(
            new ReleaseService(federation, catalog, new ReviewStore(cluster, federation)), pages)
        .registerRoutes(routes);
    new CodeSearchPages(browse, pages).registerRoutes(routes);
  }

  private void registerReviewPages(Routes routes, ReviewModule reviews) {
    ReviewServices services = reviews.services();
    ReviewDiffs reviewDiffs = new ReviewDiffs(services.ranges(), diffs);
    ThreadLoader threads = new ThreadLoader(services.anchors(), services.ranges(), diffs);

    new ConversationPages(services.store(), reviews.mergeChecker(), threads, pages)
        .registerRoutes(routes);
    new FilePages(
            services.store(),
            reviews.mergeChecker(),
            reviewDiffs,
            threads,
            new ViewedFiles(federation, reviewDiffs),
            presenter,
            pages)
        .registerRoutes(routes);
    new CommentActions(services.store(), services.comments(), services.drafts(), reviewDiffs, pages)
        .registerRoutes(routes);
    new ReviewActions(services, reviews.merges(), reviews.replays(), pages).registerRoutes(routes);
  }
}
