package dev.legate.server.http;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.SiteState;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestTable;
import dev.legate.federation.failover.PrimaryRelay;
import java.util.List;

/**
 * Remembers the {@code Idempotency-Key} of each write that this site has passed to a primary. Only
 * that site can answer a repeat, because this one may have no record of the first attempt.
 */
record RelayedKeys(SiteCluster cluster) {
  /** Precedes the first byte of an attempt. The row expires like that of any other key. */
  void storeKey(RequestContext request, String primary) {
    requireAccepted(
        cluster.submit(
            Command.newBuilder()
                .setProjectId(CATALOG_ID)
                .setRequestId(getRowId(request, primary))
                .setTimeMillis(System.currentTimeMillis())
                .setLocalWrite(LocalWrite.getDefaultInstance())
                .build()));
  }

  /**
   * Returns whether an attempt was relayed before the call. Throws if the primary would run the
   * request although it has an outcome at this site, or may have one at a sealed site.
   */
  boolean admitAttempt(RequestContext request, PrimaryRelay relay) {
    ProjectView catalog = cluster.syncCatalog();
    RefusedKeys.requireOpen(catalog.requests(), request.requestId());
    List<SiteState> callees = listCallees(catalog, request);
    if (callees.stream().anyMatch(relay::awaitsRescue)) {
      throw new OutcomeUnknownException(RequestTable.AWAITING_RESCUE_MESSAGE);
    }
    return !callees.isEmpty();
  }

  /** Returns whether the request was relayed, and this site's copy has no record of it. */
  boolean needsPrimary(RequestContext request) {
    return !listCallees(cluster.catalog(), request).isEmpty()
        && !cluster.read(
            request.access().projectId(), view -> view.requests().hasEffect(request.requestId()));
  }

  private static List<SiteState> listCallees(ProjectView catalog, RequestContext request) {
    return catalog.state().getSitesList().stream()
        .filter(site -> catalog.requests().hasLocalWrite(getRowId(request, site.getName())))
        .toList();
  }

  private static String getRowId(RequestContext request, String callee) {
    return RepeatableIds.deriveId(String.join("\n", "relayed", callee, request.requestId()));
  }
}
