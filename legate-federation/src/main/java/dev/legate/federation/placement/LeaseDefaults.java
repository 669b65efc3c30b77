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
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.proto.LeaseDefault;
import dev.legate.federation.proto.LeaseDefaultList;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.CommandRouter;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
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
 */
public final class LeaseDefaults {
  private static final SiteMethod<LeaseDefault, Empty> PUT =
      new SiteMethod<>("PutLeaseDefault", LeaseDefault.parser(), Empty.parser());
  private static final SiteMethod<Int64Value, LeaseDefaultList> LIST =
      new SiteMethod<>("ListLeaseDefaults", Int64Value.parser(), LeaseDefaultList.parser());

  private static final Logger logger = LoggerFactory.getLogger(LeaseDefaults.class);
  private static final String SETTING_PREFIX = "lease_default/";

  /** A local copy of each default with its cursor. Format version 3 stored only these. */
  private static final String CURSOR_PREFIX = "federation/lease-default/";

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
  }

  public void start() {
    cluster.addCatalogListener(worker::signal);
    worker.start();
  }

  /** Sets a default, or removes it if its site is empty. Removal changes no project. */
  public void put(LeaseDefault leaseDefault) {
    calls.call(site.topology().getPrimary(), CATALOG_ID, PUT, leaseDefault);
  }

  public List<LeaseDefault> list(long organizationId) {
    return calls
        .call(site.topology().getPrimary(), CATALOG_ID, LIST, Int64Value.of(organizationId))
        .getDefaultsList();
  }

  private Empty putAtPrimary(LeaseDefault leaseDefault) {
    String scope = leaseDefault.getScope();
    if (!Scopes.isBranchScope(scope)
        || !Repository.isValidRefName(Scopes.getNamePrefix(scope) + "name")) {
      throw new RefusedException(
          Code.INVALID, "scope \"%s\" is not refs/heads or refs/heads/PATH".formatted(scope));
    }
    // A removal is stored too, so that it hides the default's cursor.
    LocalMutation.Builder mutation =
        LocalEntries.putMessage(
            SETTING_PREFIX + toKey(leaseDefault), leaseDefault.toBuilder().clearActor().build());
    if (!leaseDefault.getSite().isEmpty()
        && !site.loadTopology().listActiveSites().contains(leaseDefault.getSite())) {
      throw new RefusedException(
          Code.NOT_FOUND, "site %s is unknown or retired".formatted(leaseDefault.getSite()));
    }
    requireAccepted(
        router.execute(
            site.newCommand(CATALOG_ID)
                .setRequestId(leaseDefault.getRequestId())
                .setActor(leaseDefault.getActor())
                .setWriteSetting(mutation)
                .build()));
    return Empty.getDefaultInstance();
  }

  private LeaseDefaultList listAtPrimary(long organizationId) {
    return LeaseDefaultList.newBuilder()
        .addAllDefaults(readDefaults(cluster.syncCatalog(), organizationId + "/"))
        .build();
  }

  /** Returns whether projects may remain. */
  private boolean applyDefaults() {
    if (!site.isCoordinator() || !site.topology().isPrimary()) {
      return false;
    }
    boolean unfinished = false;
    for (LeaseDefault leaseDefault : readDefaults(cluster.catalog(), "")) {
      unfinished |= applyToNextProjects(leaseDefault);
      publishLegacyDefault(leaseDefault);
    }
    return unfinished;
  }

  /** Gives a default of format version 3 the setting from which a restore can recover it. */
  private void publishLegacyDefault(LeaseDefault cursor) {
    String key = SETTING_PREFIX + toKey(cursor);
    if (new SiteSettings(cluster.catalog()).find(key).isEmpty()) {
      requireAccepted(
          router.execute(
              site.newCommand(CATALOG_ID)
                  .setWriteSetting(
                      LocalEntries.putMessage(key, clearProgress(cursor))
                          .setExpectedValue(ByteString.EMPTY))
                  .build()));
    }
  }

  /** Returns whether any project was due. */
  private boolean applyToNextProjects(LeaseDefault leaseDefault) {
    LeaseDefault.Builder next = leaseDefault.toBuilder().clearInactiveProjectIds();
    List<Project> activeProjects = new ArrayList<>();
    for (Project project : advanceCursor(leaseDefault, next)) {
      if (project.getLifecycle() == Project.Lifecycle.ACTIVE) {
        activeProjects.add(project);
      } else if (!project.getPurged()) {
        next.addInactiveProjectIds(project.getId());
      }
    }
    if (next.build().equals(leaseDefault)) {
      return false;
    }
    if (links.isReachable(leaseDefault.getSite())
        && !Parallel.mapAll(activeProjects, project -> tryApply(leaseDefault, project))
            .contains(false)) {
      site.writeLocal(
          CATALOG_ID, LocalEntries.putMessage(CURSOR_PREFIX + toKey(leaseDefault), next.build()));
    }
    return true;
  }

  /**
   * Returns projects of the organization that lack the default, and moves {@code next} past them.
   */
  private List<Project> advanceCursor(LeaseDefault cursor, LeaseDefault.Builder next) {
    CatalogView catalog = site.catalog();
    next.setLastTransferVersion(catalog.getVersion());
    List<Project> projects = new ArrayList<>();
    cursor
        .getInactiveProjectIdsList()
        .forEach(id -> catalog.findProject(id).ifPresent(projects::add));
    if (cursor.getLastTransferVersion() > 0
        && cursor.getLastTransferVersion() < next.getLastTransferVersion()) {
      catalog
          .streamProjectsById(CATALOG_ID)
          .takeWhile(project -> project.getId() <= cursor.getLastProjectId())
          .filter(project -> project.getTransferVersion() > cursor.getLastTransferVersion())
          .forEach(projects::add);
    }
    catalog
        .streamProjectsById(cursor.getLastProjectId())
        .limit(PROJECTS_PER_BATCH)
        .forEach(project -> {
          projects.add(project);
          next.setLastProjectId(project.getId());
        });
    return projects.stream()
        .filter(project -> project.getOwnerId() == cursor.getOrganizationId())
        .distinct()
        .toList();
  }

  /** Returns false if a later attempt can succeed where this one failed. */
  private boolean tryApply(LeaseDefault leaseDefault, Project project) {
    LeasePin.Builder pin =
        LeasePin.newBuilder()
            .setScope(leaseDefault.getScope())
            .setSite(leaseDefault.getPinned() ? leaseDefault.getSite() : "");
    try {
      requireAccepted(
          router.execute(
              Command.newBuilder()
                  .setProjectId(project.getId())
                  .setActor(Actor.newBuilder().setAdmin(true))
                  .setGrantLease(
                      Lease.newBuilder()
                          .setScope(leaseDefault.getScope())
                          .setSite(leaseDefault.getSite()))
                  .build()));
      requireAccepted(
          router.execute(
              Command.newBuilder().setProjectId(project.getId()).setPinLease(pin).build()));
    } catch (RefusedException e) {
      if (TRANSIENT_CODES.contains(e.getCode())) {
        return false;
      }
      logger.warn(
          "The default owner of {} does not apply to {}/{}: {}",
          leaseDefault.getScope(),
          project.getOwnerLogin(),
          project.getName(),
          e.getMessage());
    }
    return true;
  }

  private static List<LeaseDefault> readDefaults(ProjectView catalog, String keyPrefix) {
    Map<String, LeaseDefault> defaults = new TreeMap<>();
    for (ByteString value :
        Iterables.concat(
            catalog.local().list(CURSOR_PREFIX + keyPrefix).values(),
            new SiteSettings(catalog).list(SETTING_PREFIX + keyPrefix))) {
      LeaseDefault stored = Messages.parse(LeaseDefault.parser(), value);
      // A default that was set again has another request ID, and starts at the first project.
      defaults.merge(
          toKey(stored),
          stored,
          (cursor, setting) -> clearProgress(cursor).equals(setting) ? cursor : setting);
    }
    return defaults.values().stream().filter(stored -> !stored.getSite().isEmpty()).toList();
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
