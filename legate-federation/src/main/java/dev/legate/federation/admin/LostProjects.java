package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Team;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.proto.CreationTimes;
import dev.legate.federation.proto.RescueTargetRequest;
import dev.legate.federation.site.LocalSite;
import java.util.List;
import java.util.Set;

/**
 * The projects of a replica's catalog that a rolled-back primary lacks, although it may use their
 * IDs. They include projects that are deleted only in the primary's catalog, because adopting that
 * catalog erases them.
 */
public final class LostProjects {
  private static final SiteMethod<CreationTimes, CreationTimes> GET_CREATION_TIMES =
      new SiteMethod<>("GetCreationTimes", CreationTimes.parser(), CreationTimes.parser());
  private static final SiteMethod<RescueTargetRequest, Int64Value> GET_RESCUE_TARGET =
      new SiteMethod<>("GetRescueTarget", RescueTargetRequest.parser(), Int64Value.parser());
  private static final int IDS_PER_REQUEST = 2500;

  /** Leaves room for the suffix in a project name of 100 characters. */
  static final int MAX_NAME_PREFIX_LENGTH = 50;

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteTransport transport;
  private final ProjectReconciler reconciler;

  public LostProjects(
      LocalSite site, SiteLog cluster, SiteTransport transport, ProjectReconciler reconciler) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.reconciler = reconciler;
    transport.register(GET_CREATION_TIMES, Callers.PEERS, (_, _, ids) -> getCreationTimes(ids));
    transport.register(
        GET_RESCUE_TARGET,
        Callers.PEERS,
        (_, _, request) -> Int64Value.of(findOrCreateTarget(request)));
  }

  static long getCreationMillis(CatalogView catalog, long entityId) {
    return catalog
        .findProject(entityId)
        .map(Project::getCreatedAtMillis)
        .or(() -> catalog.findAccount(entityId).map(Account::getCreatedAtMillis))
        .or(() -> catalog.findTeam(entityId).map(Team::getCreatedAtMillis))
        .orElse(0L);
  }

  boolean isLost(long entityId) {
    return !selectLostIds(List.of(entityId)).isEmpty();
  }

  List<Project> listProjects() {
    List<Long> projectIds =
        new CatalogView(cluster.syncCatalog())
            .streamProjectsById(CATALOG_ID)
            .filter(project -> !project.getPurged())
            .map(Project::getId)
            .toList();
    return Lists.partition(projectIds, IDS_PER_REQUEST).stream()
        .flatMap(page -> selectLostIds(page).stream())
        .map(id -> site.catalog().requireProject(id))
        .toList();
  }

  /**
   * Returns the ID of a private project of {@code actor} at the primary, which is the same for each
   * repeat and each replica.
   */
  long requestRescueTarget(Actor actor, long projectId) {
    if (isLost(actor.getUserId())) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "the primary's catalog lacks the account %s; use a site administrator that both sites have"
              .formatted(actor.getLogin()));
    }
    RescueTargetRequest request =
        RescueTargetRequest.newBuilder()
            .setLostProject(site.catalog().requireProject(projectId))
            .setActor(Actor.newBuilder().setUserId(actor.getUserId()).setLogin(actor.getLogin()))
            .build();
    return transport
        .openRoute(site.topology().getPrimary(), CATALOG_ID)
        .send(GET_RESCUE_TARGET, request)
        .getValue();
  }

  private List<Long> selectLostIds(List<Long> entityIds) {
    CreationTimes.Builder request = CreationTimes.newBuilder();
    entityIds.forEach(id -> request.putMillisById(id, 0));
    CreationTimes times =
        transport
            .openRoute(site.topology().getPrimary(), CATALOG_ID)
            .send(GET_CREATION_TIMES, request.build());
    CatalogView catalog = new CatalogView(cluster.syncCatalog());
    Set<Long> deletedAtPrimary = Set.copyOf(times.getDeletedProjectIdsList());
    return entityIds.stream()
        .filter(id ->
            times.getMillisByIdOrThrow(id) != getCreationMillis(catalog, id)
                || (deletedAtPrimary.contains(id) && !isDeleted(catalog, id)))
        .toList();
  }

  private static boolean isDeleted(CatalogView catalog, long entityId) {
    return catalog
        .findProject(entityId)
        .map(Project::getLifecycle)
        .filter(lifecycle -> lifecycle == Lifecycle.DELETING || lifecycle == Lifecycle.DELETED)
        .isPresent();
  }

  private CreationTimes getCreationTimes(CreationTimes ids) {
    site.requireWritable();
    CatalogView catalog = new CatalogView(cluster.syncCatalog());
    CreationTimes.Builder times = CreationTimes.newBuilder();
    for (long id : ids.getMillisByIdMap().keySet()) {
      times.putMillisById(id, getCreationMillis(catalog, id));
      if (isDeleted(catalog, id)) {
        times.addDeletedProjectIds(id);
      }
    }
    return times.build();
  }

  private long findOrCreateTarget(RescueTargetRequest request) {
    site.requireWritable();
    Project lost = request.getLostProject();
    String name =
        "%s-rescued-%d-%d"
            .formatted(
                Ascii.truncate(lost.getName(), MAX_NAME_PREFIX_LENGTH, ""),
                lost.getId(),
                lost.getCreatedAtMillis());
    long targetId =
        new CatalogView(cluster.syncCatalog())
            .findProject(request.getActor().getLogin(), name)
            .map(Project::getId)
            .orElseGet(() -> createTarget(request, name));
    reconciler.reconcileProject(targetId);
    return targetId;
  }

  /** The catalog stops again at the next comparison with a replica that has its other history. */
  private long createTarget(RescueTargetRequest request, String name) {
    Project.Builder target =
        Project.newBuilder()
            .setOwnerId(request.getActor().getUserId())
            .setName(name)
            .setDescription("Rescued from " + CatalogNames.formatFullName(request.getLostProject()))
            .setDefaultBranch(request.getLostProject().getDefaultBranch());
    List<CommandResult> results =
        cluster.submitAll(
            List.of(
                site.newCommand(CATALOG_ID).setClearStreamFault(true).build(),
                site.newCommand(CATALOG_ID)
                    .setActor(request.getActor())
                    .setCatalog(CatalogCommand.newBuilder().setCreateProject(target))
                    .build()));
    return requireAccepted(results.getLast()).getCatalog().getId();
  }
}
