package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.Int32Value;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.LocalMutation;
import dev.legate.federation.proto.DiscardedHistory;
import dev.legate.federation.site.LocalSite;
import java.util.List;

/**
 * Records each discarded history twice: in a setting of the primary, which a restored replica
 * recovers, and in a local entry of the replica, which is only as new as its backup.
 */
final class DiscardedHistories {
  private static final String LOCAL_PREFIX = "federation/discarded-history/";

  private final LocalSite site;
  private final SiteLog cluster;

  DiscardedHistories(LocalSite site, SiteLog cluster) {
    this.site = site;
    this.cluster = cluster;
  }

  void recordAtPrimary(String replica, long projectId) {
    ProjectView catalog = cluster.syncCatalog();
    // Another replica can have stopped the catalog, which must not block this one's recovery.
    if (!catalog.log().state().getStreamFault().isEmpty()
        || site.catalog().findProject(projectId).isEmpty()) {
      return;
    }
    DiscardedHistory history =
        DiscardedHistory.newBuilder()
            .setProjectId(projectId)
            .setSite(replica)
            .setIncarnation(LocalSite.readIncarnation(catalog, replica))
            .build();
    String key = "discarded_history/%d/%s".formatted(projectId, replica);
    requireAccepted(
        cluster.submit(
            site.newCommand(CATALOG_ID)
                .setWriteSetting(LocalEntries.putMessage(key, history))
                .build()));
  }

  LocalMutation.Builder planLocalEntry(long projectId) {
    return LocalEntries.putMessage(
        LOCAL_PREFIX + projectId, Int32Value.of(site.getIncarnation(site.name())));
  }

  /** Returns the projects whose copy at this site precedes the discarding of its history. */
  List<Long> listUndoneProjectIds() {
    ProjectView catalog = cluster.syncCatalog();
    return new SiteSettings(catalog)
        .listAtAllSites("discarded_history/").stream()
            .map(value -> Messages.parse(DiscardedHistory.parser(), value))
            .filter(history -> history.getSite().equals(site.name()))
            .filter(history ->
                history.getIncarnation() > readLocalIncarnation(catalog, history.getProjectId()))
            .map(DiscardedHistory::getProjectId)
            .toList();
  }

  private static int readLocalIncarnation(ProjectView catalog, long projectId) {
    return Messages.readLocal(catalog, LOCAL_PREFIX + projectId, Int32Value.parser()).getValue();
  }
}
