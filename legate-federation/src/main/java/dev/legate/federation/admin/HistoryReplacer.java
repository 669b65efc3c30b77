package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.HistoryUploader;
import java.util.List;

/**
 * Ends a project's two histories in favor of the primary's. A replica first has its own rescued.
 * Its next recovery then replaces the copy, and voids the numbers that it may have used in that
 * history.
 */
public final class HistoryReplacer {
  private static final SiteMethod<Empty, Empty> RESUME =
      new SiteMethod<>("ResumeProject", Empty.parser(), Empty.parser());
  private static final String RESCUED_PREFIX = "federation/rescued-history/";

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private final HistoryUploader uploader;

  public HistoryReplacer(
      LocalSite site,
      SiteLog cluster,
      SiteTransport transport,
      DigestExchange digests,
      HistoryUploader uploader) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.digests = digests;
    this.uploader = uploader;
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

  /** Runs on a node of a replica that holds the project, which stays read-only afterwards. */
  public void rescueHistory(long projectId) {
    site.requireWritable();
    if (site.topology().isPrimary()) {
      throw new RefusedException(
          Code.INVALID,
          "use the primary's history at each replica that has another, not at the primary");
    }
    List<DigestPair> pairs =
        digests.compare(site.topology().getPrimary(), List.of(CATALOG_ID, projectId), false);
    if (!pairs.getFirst().getStreamFault().isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT,
          "the catalog is stopped, so project %d may be another project at the primary: %s"
              .formatted(projectId, pairs.getFirst().getStreamFault()));
    }
    if (pairs.getLast().getStreamFault().isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT, "the project is not stopped here or at the primary");
    }
    requireAccepted(cluster.submit(site.newCommand(projectId).setFreezeHistory(true).build()));
    try (ProjectHandle project = cluster.read(projectId)) {
      uploader.uploadHistory(project);
      site.writeLocal(
          CATALOG_ID,
          LocalEntries.putMessage(RESCUED_PREFIX + projectId, project.view().log().getApplied()));
    }
  }

  boolean hasRescuedHistories() {
    return !cluster.syncCatalog().local().list(RESCUED_PREFIX).isEmpty();
  }

  /** Erases the rescued copies, so that the recovery in progress receives the primary's. */
  void discardRescuedHistories() {
    cluster
        .syncCatalog()
        .local()
        .list(RESCUED_PREFIX)
        .forEach((key, value) -> {
          long projectId = Long.parseLong(key.substring(key.lastIndexOf('/') + 1));
          Command step =
              site.newCommand(projectId)
                  .setDiscardHistory(Messages.parse(VersionVector.parser(), value))
                  .build();
          for (CommandResult result = cluster.submit(step);
              result.getRefusal().getCode() != Code.CONFLICT;
              result = cluster.submit(step)) {
            requireAccepted(result);
          }
          transport
              .openRoute(site.topology().getPrimary(), projectId)
              .send(RESUME, Empty.getDefaultInstance());
          site.writeLocal(
              CATALOG_ID, LocalEntries.deleteKey(RESCUED_PREFIX + projectId).toBuilder());
        });
  }
}
