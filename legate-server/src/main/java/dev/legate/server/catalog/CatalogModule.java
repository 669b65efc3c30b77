package dev.legate.server.catalog;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Authenticator;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.auth.OidcService;
import dev.legate.server.auth.SessionService;
import dev.legate.server.auth.TeamMirror;
import dev.legate.server.http.Routes;
import dev.legate.server.ruleset.RulesetRoutes;
import dev.legate.server.ruleset.RulesetService;
import dev.legate.server.scim.ScimRoutes;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.time.Duration;
import java.util.Optional;

/** Wires authentication, authorization and the catalog's services. */
public final class CatalogModule implements AutoCloseable {
  private final Catalog catalog;
  private final LocalSuspensions suspensions;
  private final Authenticator authenticator;
  private final Authorizer authorizer;
  private final SessionService sessions;
  private final Optional<OidcService> oidc;
  private final UserService users;
  private final OrganizationService organizations;
  private final DefaultBranches defaultBranches;
  private final ProjectService projects;
  private final ProjectStatisticsReader statistics;
  private final UnservedProjects unservedProjects;
  private final ProtectionService protection;
  private final DisconnectedMergeService disconnectedMerges;
  private final RulesetService rulesets;
  private final CatalogMaintenance maintenance;
  private final PeriodicTask groupDelivery;
  private final Federation federation;
  private final Clock clock;

  public CatalogModule(
      CatalogConfig config,
      SiteCluster cluster,
      Federation federation,
      Scheduler scheduler,
      MeterRegistry meters,
      Clock clock) {
    this.federation = federation;
    this.clock = clock;
    catalog = new Catalog(cluster, federation);
    suspensions = new LocalSuspensions(catalog, federation);
    authenticator = new Authenticator(catalog, suspensions, meters, clock);
    authorizer = new Authorizer(catalog, authenticator);
    sessions = new SessionService(catalog, authenticator, clock);
    users = new UserService(catalog, clock);
    AdminRecovery recovery = new AdminRecovery(catalog, federation, users, suspensions, clock);
    cluster.rpcServer().register(AdminRecovery.CREATE_TOKEN, recovery::createToken);
    cluster
        .rpcServer()
        .register(AdminRecovery.PROMOTE_SITE, (_, request) -> recovery.promoteSite(request));
    organizations = new OrganizationService(catalog);
    defaultBranches = new DefaultBranches(catalog, cluster, federation);
    projects = new ProjectService(catalog, cluster, federation, defaultBranches);
    statistics = new ProjectStatisticsReader(cluster, federation);
    unservedProjects = new UnservedProjects(catalog, federation, statistics);
    protection = new ProtectionService(catalog, cluster, federation);
    disconnectedMerges = new DisconnectedMergeService(catalog, projects, organizations, clock);
    rulesets = new RulesetService(catalog, cluster);
    maintenance = new CatalogMaintenance(catalog, cluster, federation, config, scheduler);
    TeamMirror teams = new TeamMirror(catalog, federation);
    groupDelivery =
        scheduler.createTask(
            "deliver-groups",
            Duration.ofSeconds(2),
            () -> {
              if (cluster.isLeader(SiteCluster.METADATA_SHARD_ID) && cluster.isReady()) {
                teams.deliverPendingReports();
              }
            });
    oidc =
        Optional.ofNullable(config.oidc())
            .map(provider -> new OidcService(provider, catalog, authenticator, teams, clock));
  }

  public Catalog catalog() {
    return catalog;
  }

  public LocalSuspensions suspensions() {
    return suspensions;
  }

  public Authenticator authenticator() {
    return authenticator;
  }

  public Authorizer authorizer() {
    return authorizer;
  }

  public SessionService sessions() {
    return sessions;
  }

  /** Returns single sign-on, if a provider is configured. */
  public Optional<OidcService> oidc() {
    return oidc;
  }

  public UserService users() {
    return users;
  }

  public ProjectStatisticsReader statistics() {
    return statistics;
  }

  public OrganizationService organizations() {
    return organizations;
  }

  public ProjectService projects() {
    return projects;
  }

  public DefaultBranches defaultBranches() {
    return defaultBranches;
  }

  public ProtectionService protection() {
    return protection;
  }

  public DisconnectedMergeService disconnectedMerges() {
    return disconnectedMerges;
  }

  public RulesetService rulesets() {
    return rulesets;
  }

  public UnservedProjects unservedProjects() {
    return unservedProjects;
  }

  public void registerRoutes(Routes routes) {
    new MetaRoutes(clock).register(routes);
    new UserRoutes(catalog, users, suspensions).register(routes);
    new CredentialRoutes(catalog, users, sessions).register(routes);
    new DeployKeyRoutes(new DeployKeyService(catalog)).register(routes);
    new OrganizationRoutes(catalog, organizations).register(routes);
    new RulesetRoutes(catalog, rulesets).register(routes);
    ScimRoutes.register(routes, catalog, federation);
    ProjectResponses responses = new ProjectResponses(catalog, statistics);
    new TeamRoutes(catalog, organizations, projects, responses).register(routes);
    new ProjectRoutes(catalog, projects, responses).register(routes);
    new ProjectListRoutes(catalog, projects, statistics, responses).register(routes);
    new DisconnectedMergeRoutes(catalog, disconnectedMerges).register(routes);
    new CollaboratorRoutes(catalog, projects).register(routes);
  }

  /** Starts the background work. Call it after the federation has started. */
  public void start() {
    maintenance.start();
    groupDelivery.start();
  }

  @Override
  public void close() {
    groupDelivery.close();
    maintenance.close();
  }
}
