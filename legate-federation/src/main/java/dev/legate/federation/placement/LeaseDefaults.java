package dev.legate.federation.placement;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.SubscriptionView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.project.ProjectBatch;
import dev.legate.federation.proto.LeaseDefault;
import dev.legate.federation.proto.LeaseDefaultCursor;
import dev.legate.federation.proto.LeaseDefaultList;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.CommandRouter;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Repository;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owners that administrators chose for scopes in all projects of an organization. The primary
 * applies each default once to each project, existing or new, so a later change in a project stays.
 *
 * <p>A grant can need a recall and a round trip, so the command that applies a project's
 * specification cannot make it. Each default has its own cursor instead, and a disconnected site
 * delays only its own defaults.
 */
public final class LeaseDefaults {
  private static final SiteMethod<LeaseDefault, CommandResult> PUT =
      new SiteMethod<>("PutLeaseDefault", LeaseDefault.parser(), CommandResult.parser());
  private static final SiteMethod<Int64Value, LeaseDefaultList> LIST =
      new SiteMethod<>("ListLeaseDefaults", Int64Value.parser(), LeaseDefaultList.parser());
  private static final SiteMethod<LeaseDefault, Empty> APPLY =
      new SiteMethod<>("ApplyLeaseDefault", LeaseDefault.parser(), Empty.parser());

  private static final Logger logger = LoggerFactory.getLogger(LeaseDefaults.class);

  /** In the catalog, a default. In a project, the default that it last received. */
  private static final String SETTING_PREFIX = "lease_default/";

  private static final String CURSOR_PREFIX = "federation/lease-default-cursor/";

  /** The cursors of format versions up to 5, which version 3 stored instead of the settings. */
  private static final String LEGACY_CURSOR_PREFIX = "federation/lease-default/";

  private static final Duration APPLY_INTERVAL = Duration.ofMillis(500);
  private static final int PROJECTS_PER_BATCH = 128;
  private static final Set<Code> TRANSIENT_CODES =
      Sets.immutableEnumSet(Code.SITE_DISCONNECTED, Code.OVERLOADED, Code.UNAVAILABLE);

  private final LocalSite site;
  private final SiteLog cluster;
  private final PeriodicTask worker;
  private final Links links;
  private final SiteCalls calls;
  private final CommandRouter router;

  public LeaseDefaults(
      LocalSite site,
      SiteLog cluster,
      Scheduler scheduler,
      Links links,
      SiteCalls calls,
      CommandRouter router) {
    this.site = site;
    this.cluster = cluster;
    this.worker =
        scheduler.createWorker("apply-lease-defaults", APPLY_INTERVAL, this::applyDefaults);
    this.links = links;
    this.calls = calls;
    this.router = router;
    calls.register(PUT, (_, _, leaseDefault) -> putAtPrimary(leaseDefault));
    calls.register(LIST, (_, _, organizationId) -> listAtPrimary(organizationId.getValue()));
    calls.register(APPLY, (_, projectId, leaseDefault) -> applyOnce(projectId, leaseDefault));
  }

  public void start() {
    cluster.addCatalogListener(worker::signal);
    worker.start();
  }

  /** Sets a default, or removes it if its site is empty. Removal changes no project. */
  public void put(LeaseDefault leaseDefault) {
    long version = readDefault(toKey(leaseDefault)).getVersion();
    LeaseDefault request = leaseDefault.toBuilder().setVersion(version).build();
    String primary = site.topology().getPrimary();
    requireAccepted(
        primary.equals(site.name())
            ? calls.call(primary, CATALOG_ID, PUT, request)
            : router.callSite(
                primary,
                CATALOG_ID,
                request.getRequestId(),
                attempt -> calls.call(primary, CATALOG_ID, attempt, PUT, request)));
  }

  public List<LeaseDefault> list(long organizationId) {
    return calls.callPrimary(CATALOG_ID, LIST, Int64Value.of(organizationId)).getDefaultsList();
  }

  private CommandResult putAtPrimary(LeaseDefault leaseDefault) {
    String scope = leaseDefault.getScope();
    if (!Scopes.isBranchScope(scope)
        || !Repository.isValidRefName(Scopes.getNamePrefix(scope) + "name")) {
      throw new RefusedException(
          Code.INVALID, "scope \"%s\" is not refs/heads or refs/heads/PATH".formatted(scope));
    }
    LeaseDefault stored = readDefault(toKey(leaseDefault));
    if (stored.getVersion() != leaseDefault.getVersion()
        && !(stored.getSite().equals(leaseDefault.getSite())
            && stored.getPinned() == leaseDefault.getPinned())
        && cluster.catalog().log().findRecord(leaseDefault.getRequestId()).isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT,
          "someone else has just changed the default of %s; nothing was saved".formatted(scope));
    }
    // A removal is stored too, so that it hides the setting of an earlier primary.
    LocalMutation.Builder mutation =
        LocalEntries.putMessage(
            SETTING_PREFIX + toKey(leaseDefault),
            leaseDefault.toBuilder().clearActor().setVersion(stored.getVersion() + 1).build());
    if (!leaseDefault.getSite().isEmpty()
        && !site.loadTopology().listActiveSites().contains(leaseDefault.getSite())) {
      throw new RefusedException(
          Code.NOT_FOUND, "site %s is unknown or retired".formatted(leaseDefault.getSite()));
    }
    return requireAccepted(
        router.execute(
            site.newCommand(CATALOG_ID)
                .setRequestId(leaseDefault.getRequestId())
                .setActor(leaseDefault.getActor())
                .setWriteSetting(mutation)
                .build()));
  }

  private LeaseDefaultList listAtPrimary(long organizationId) {
    return LeaseDefaultList.newBuilder()
        .addAllDefaults(listDefaults(cluster.syncCatalog(), organizationId + "/"))
        .build();
  }

  /** Returns whether projects may remain. */
  private boolean applyDefaults() {
    if (!site.isCoordinator() || !site.topology().isPrimary() || !site.isSettled()) {
      return false;
    }
    boolean unfinished = false;
    for (LeaseDefault leaseDefault : listDefaults(cluster.catalog(), "")) {
      publishLegacyDefault(leaseDefault);
      unfinished |= applyToNextProjects(leaseDefault);
    }
    return unfinished;
  }

  /** Gives a default of format version 3 the setting from which a restore can recover it. */
  private void publishLegacyDefault(LeaseDefault leaseDefault) {
    String key = SETTING_PREFIX + toKey(leaseDefault);
    if (leaseDefault.getVersion() == 0 && new SiteSettings(cluster.catalog()).find(key).isEmpty()) {
      executeCommand(
          site.newCommand(CATALOG_ID)
              .setWriteSetting(
                  LocalEntries.putMessage(key, leaseDefault).setExpectedValue(ByteString.EMPTY)));
    }
  }

  /** Returns whether any project was due. */
  private boolean applyToNextProjects(LeaseDefault leaseDefault) {
    String key = CURSOR_PREFIX + toKey(leaseDefault);
    int incarnation = site.getIncarnation(site.name());
    LeaseDefaultCursor.Builder cursor =
        Messages.readLocal(cluster.catalog(), key, LeaseDefaultCursor.parser()).toBuilder();
    SubscriptionView subscriptions = site.catalog().subscriptions();
    long subscriptionVersion = subscriptions.getVersion(leaseDefault.getSite());
    if (!cursor.getLeaseDefault().equals(leaseDefault)
        || cursor.getIncarnation() != incarnation
        || cursor.getSubscriptionVersion() != subscriptionVersion) {
      cursor
          .setSubscriptionVersion(subscriptionVersion)
          .setLeaseDefault(leaseDefault)
          .setIncarnation(incarnation)
          .setPosition(ProjectBatch.createCursor(site.catalog()));
    }
    ProjectBatch batch =
        ProjectBatch.findNext(site.catalog(), cursor.getPosition(), PROJECTS_PER_BATCH)
            .orElse(null);
    if (batch == null) {
      return false;
    }
    List<Project> projects =
        batch.projects().stream()
            .filter(project -> project.getOwnerId() == leaseDefault.getOrganizationId())
            .filter(project -> project.getLifecycle() == Project.Lifecycle.ACTIVE)
            .filter(project ->
                subscriptions.getMode(leaseDefault.getSite(), project)
                    == SubscriptionMode.READ_WRITE)
            .toList();
    if (links.isReachable(leaseDefault.getSite())
        && !Parallel.mapAll(projects, project -> tryApply(leaseDefault, project)).contains(false)) {
      site.writeLocal(
          CATALOG_ID, LocalEntries.putMessage(key, cursor.setPosition(batch.next()).build()));
    }
    return true;
  }

  /** Returns false if a later attempt can succeed where this one failed. */
  private boolean tryApply(LeaseDefault leaseDefault, Project project) {
    try {
      calls.call(site.name(), project.getId(), APPLY, leaseDefault);
      return true;
    } catch (RefusedException e) {
      return !TRANSIENT_CODES.contains(e.getCode());
    }
  }

  /** Runs on a node that holds the project. */
  private Empty applyOnce(long projectId, LeaseDefault leaseDefault) {
    Project project = new CatalogView(cluster.syncCatalog()).requireProject(projectId);
    String key = SETTING_PREFIX + toKey(leaseDefault);
    ByteString copy =
        leaseDefault.toBuilder()
            .setTransferVersion(project.getTransferVersion())
            .build()
            .toByteString();
    if (project.getOwnerId() != leaseDefault.getOrganizationId()
        || cluster.read(
            projectId, view -> new SiteSettings(view).listAtAllSites(key).contains(copy))) {
      return Empty.getDefaultInstance();
    }
    if (!cluster.read(
        projectId, view -> !view.exists() || view.isCurrent(leaseDefault.getSite()))) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s is not admitted in project %d yet".formatted(leaseDefault.getSite(), projectId));
    }
    try {
      if (!isBehindLegacyCursor(project, leaseDefault)) {
        moveScope(projectId, leaseDefault);
      }
    } catch (RefusedException e) {
      // The cursor returns to a closed project when it is unarchived.
      if (TRANSIENT_CODES.contains(e.getCode()) || e.getCode() == Code.PROJECT_CLOSED) {
        throw e;
      }
      logger.warn(
          "The default owner of {} does not apply to {}: {}",
          leaseDefault.getScope(),
          CatalogNames.formatFullName(project),
          e.getMessage());
    }
    executeCommand(
        Command.newBuilder()
            .setProjectId(projectId)
            .setWriteSetting(LocalEntries.putValue(key, copy)));
    return Empty.getDefaultInstance();
  }

  private void moveScope(long projectId, LeaseDefault leaseDefault) {
    String scope = leaseDefault.getScope();
    executeCommand(
        Command.newBuilder()
            .setProjectId(projectId)
            .setActor(Actor.newBuilder().setAdmin(true))
            .setGrantLease(Lease.newBuilder().setScope(scope).setSite(leaseDefault.getSite())));
    String pinnedSite = leaseDefault.getPinned() ? leaseDefault.getSite() : "";
    executeCommand(
        Command.newBuilder()
            .setProjectId(projectId)
            .setPinLease(LeasePin.newBuilder().setScope(scope).setSite(pinnedSite)));
  }

  private void executeCommand(Command.Builder command) {
    requireAccepted(router.execute(command.build()));
  }

  /** Returns whether an earlier format, which left no copy in the project, applied the default. */
  private boolean isBehindLegacyCursor(Project project, LeaseDefault leaseDefault) {
    LeaseDefault cursor =
        Messages.readLocal(
            cluster.catalog(), LEGACY_CURSOR_PREFIX + toKey(leaseDefault), LeaseDefault.parser());
    // The cursors before format 5 did not follow transfers.
    boolean transferredSince =
        cursor.getLastTransferVersion() == 0
            ? project.getTransferVersion() > 0 && project.getSpecVersion() > 0
            : project.getTransferVersion() > cursor.getLastTransferVersion();
    return clearProgress(cursor).equals(leaseDefault)
        && project.getId() <= cursor.getLastProjectId()
        && !transferredSince
        && !cursor.getInactiveProjectIdsList().contains(project.getId());
  }

  private LeaseDefault readDefault(String key) {
    return readSettings(cluster.syncCatalog(), key)
        .getOrDefault(key, LeaseDefault.getDefaultInstance());
  }

  private static List<LeaseDefault> listDefaults(ProjectView catalog, String keyPrefix) {
    return readSettings(catalog, keyPrefix).values().stream()
        .filter(stored -> !stored.getSite().isEmpty())
        .toList();
  }

  /** Each site that has been the primary can have a setting. The latest version counts. */
  private static Map<String, LeaseDefault> readSettings(ProjectView catalog, String keyPrefix) {
    Map<String, LeaseDefault> settings = new TreeMap<>();
    for (ByteString value :
        Iterables.concat(
            catalog.local().list(LEGACY_CURSOR_PREFIX + keyPrefix).values(),
            new SiteSettings(catalog).listAtAllSites(SETTING_PREFIX + keyPrefix))) {
      LeaseDefault stored = clearProgress(Messages.parse(LeaseDefault.parser(), value));
      settings.merge(
          toKey(stored),
          stored,
          (first, second) -> first.getVersion() > second.getVersion() ? first : second);
    }
    return settings;
  }

  private static LeaseDefault clearProgress(LeaseDefault cursor) {
    return cursor.toBuilder()
        .clearLastProjectId()
        .clearLastTransferVersion()
        .clearInactiveProjectIds()
        .build();
  }

  private static String toKey(LeaseDefault leaseDefault) {
    return leaseDefault.getOrganizationId() + "/" + leaseDefault.getScope();
  }
}
