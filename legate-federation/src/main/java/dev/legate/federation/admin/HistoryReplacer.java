package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.rescue.OrphanUploader;
import dev.legate.federation.site.LocalSite;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Ends a project's two histories in favor of the primary's. A replica first has its own rescued.
 * Its next recovery then replaces the copy, and voids the numbers that it may have used in that
 * history.
 */
public final class HistoryReplacer {
  private static final SiteMethod<Empty, Empty> RESUME =
      new SiteMethod<>("ResumeProject", Empty.parser(), Empty.parser());
  private static final String RESCUED_PREFIX = "federation/rescued-history/";
  private static final String LOST_PREFIX = "federation/rescued-lost-project/";

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private final OrphanUploader uploader;
  private final LostProjects lostProjects;

  public HistoryReplacer(
      LocalSite site,
      SiteLog cluster,
      SiteTransport transport,
      DigestExchange digests,
      OrphanUploader uploader,
      LostProjects lostProjects) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.digests = digests;
    this.uploader = uploader;
    this.lostProjects = lostProjects;
    transport.register(
        RESUME,
        SiteTransport.Callers.PEERS,
        (replica, projectId, request) -> {
          // A rolled-back primary must take its new incarnation before it writes the project.
          site.requireWritable();
          // Together, because another replica can stop the project before the recovery rewinds it.
          cluster
              .submitAll(
                  List.of(
                      site.newCommand(projectId).setClearStreamFault(true).build(),
                      site.newCommand(projectId)
                          .setAcknowledge(Acknowledge.newBuilder().setPeer(replica).setRewind(true))
                          .build()))
              .forEach(RefusedException::requireAccepted);
          return request;
        });
  }

  /** Runs on a node of a replica that holds the project, which a rescue leaves read-only. */
  public void rescueHistory(Actor actor, long projectId) {
    DigestPair catalog = compareWithPrimary(CATALOG_ID);
    if (catalog.getStreamFault().isEmpty()) {
      // With a stopped catalog, a recovery can depend on this rescue.
      site.requireWritable();
    }
    // With one history of the catalog, a difference is only an undelivered change.
    boolean lost = catalog.hasDiverged() && lostProjects.isLost(projectId);
    if (!lost && compareWithPrimary(projectId).getStreamFault().isEmpty()) {
      if (catalog.hasDiverged()) {
        // The project has the primary's history, and resumes with the catalog.
        return;
      }
      throw new RefusedException(
          Code.CONFLICT, "the project is not stopped here or at the primary");
    }
    long targetId = lost ? lostProjects.requestRescueTarget(actor, projectId) : projectId;
    freezeHistory(projectId);
    uploader.rescueProject(targetId, site.topology().getPrimary());
    try (ProjectHandle project = cluster.read(projectId)) {
      site.writeLocal(
          CATALOG_ID,
          LocalEntries.putMessage(
              (lost ? LOST_PREFIX : RESCUED_PREFIX) + projectId,
              project.view().log().getApplied()));
    }
  }

  /**
   * Refuses until a rolled-back primary has started its recovery, which needs the evidence and a
   * peer that is not recovering.
   */
  DigestPair compareWithPrimary(long projectId) {
    if (site.topology().isPrimary()) {
      throw new RefusedException(
          Code.INVALID,
          "use the primary's history at each replica that has another, not at the primary");
    }
    String primary = site.topology().getPrimary();
    DigestPair pair = digests.compare(primary, List.of(projectId), false).getFirst();
    if (projectId == CATALOG_ID
        && pair.remote().getRolledBack()
        && cluster.syncCatalog().findSite(primary).orElseThrow().getIncarnation()
            == site.getIncarnation(primary)) {
      throw new RefusedException(
          Code.UNAVAILABLE, primary + " was rolled back and has yet to recover; try again");
    }
    return pair;
  }

  /** Freezes the projects that the primary lacks, and refuses unless each is rescued or deleted. */
  void requireLostProjectsRescued() {
    List<String> remainingNames = new ArrayList<>();
    for (Project project : lostProjects.listProjects()) {
      String key = LOST_PREFIX + project.getId();
      Optional<VersionVector> rescued =
          cluster
              .syncCatalog()
              .local()
              .find(key)
              .map(value -> Messages.parse(VersionVector.parser(), value));
      if (project.getLifecycle() == Lifecycle.DELETED
          || project.getLifecycle() == Lifecycle.DELETING) {
        site.writeLocal(
            CATALOG_ID, LocalEntries.putMessage(key, freezeAndGetApplied(project.getId())));
      } else if (rescued.isEmpty() || !rescued.get().equals(freezeAndGetApplied(project.getId()))) {
        remainingNames.add(CatalogNames.formatFullName(project));
      }
    }
    if (!remainingNames.isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT,
          "first run `legate site resume OWNER/NAME --use-primary-history` here for each project that the primary's catalog lacks: "
              + String.join(", ", remainingNames));
    }
  }

  boolean hasRescuedHistories() {
    return !cluster.syncCatalog().local().list(RESCUED_PREFIX).isEmpty();
  }

  /** Erases the rescued copies, so that the recovery in progress receives the primary's. */
  void discardRescuedHistories() {
    discardProjects(RESCUED_PREFIX);
  }

  /** Needs the primary's catalog, or a project would arrive under the name that its ID had here. */
  void discardLostProjects() {
    discardProjects(LOST_PREFIX);
  }

  /** Erases this site's copy, unless it has other records than those of {@code applied}. */
  void discardHistory(long projectId, VersionVector applied) {
    Command step = site.newCommand(projectId).setDiscardHistory(applied).build();
    for (CommandResult result = cluster.submit(step);
        result.getRefusal().getCode() != Code.CONFLICT;
        result = cluster.submit(step)) {
      requireAccepted(result);
    }
  }

  private void discardProjects(String keyPrefix) {
    cluster
        .syncCatalog()
        .local()
        .list(keyPrefix)
        .forEach((key, value) -> {
          long projectId = Long.parseLong(key.substring(key.lastIndexOf('/') + 1));
          discardHistory(projectId, Messages.parse(VersionVector.parser(), value));
          transport
              .openRoute(site.topology().getPrimary(), projectId)
              .send(RESUME, Empty.getDefaultInstance());
          site.writeLocal(CATALOG_ID, LocalEntries.deleteKey(keyPrefix + projectId).toBuilder());
        });
  }

  private VersionVector freezeAndGetApplied(long projectId) {
    freezeHistory(projectId);
    return compareWithPrimary(projectId).local().getApplied();
  }

  private void freezeHistory(long projectId) {
    requireAccepted(cluster.submit(site.newCommand(projectId).setFreezeHistory(true).build()));
  }
}
