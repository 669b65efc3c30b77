package dev.legate.server.http;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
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
    storeRow(getRowId(request, primary));
  }

  /** Precedes the report of a refusal, or of a success without an effect, which has no record. */
  void storeClosedKey(RequestContext request, String callee) {
    try {
      storeRow(getClosedRowId(request, callee));
    } catch (RefusedException e) {
      throw new OutcomeUnknownException(
          "outcome unknown: the answer of %s could not be stored".formatted(callee), e);
    }
  }

  /** Throws if a site other than {@code primary} has closed the key, which would thus run again. */
  void requireOpenElsewhere(RequestContext request, String primary) {
    requireOpenElsewhere(cluster.catalog(), request, primary);
  }

  private static void requireOpenElsewhere(
      ProjectView catalog, RequestContext request, String primary) {
    for (SiteState site : catalog.state().getSitesList()) {
      if (!site.getName().equals(primary)
          && catalog.requests().hasLocalWrite(getClosedRowId(request, site.getName()))) {
        throw new OutcomeUnknownException(
            "only the former primary %s has the outcome of an earlier attempt of this request; to run it again, send it with a new Idempotency-Key"
                .formatted(site.getName()));
      }
    }
  }

  private void storeRow(String rowId) {
    requireAccepted(
        cluster.submit(
            Command.newBuilder()
                .setProjectId(CATALOG_ID)
                .setRequestId(rowId)
                .setTimeMillis(System.currentTimeMillis())
                .setLocalWrite(LocalWrite.getDefaultInstance())
                .build()));
  }

  /**
   * Returns whether an attempt was relayed before the call. Throws if the primary would run the
   * request although it has an outcome at this site, or may have one at a sealed site.
   */
  boolean admitAttempt(RequestContext request, PrimaryRelay relay, String primary) {
    ProjectView catalog = cluster.syncCatalog();
    RefusedKeys.requireOpen(catalog.requests(), request.requestId());
    requireOpenElsewhere(catalog, request, primary);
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

  private static String getClosedRowId(RequestContext request, String callee) {
    return RepeatableIds.deriveId(String.join("\n", "closed", callee, request.requestId()));
  }

  private static String getRowId(RequestContext request, String callee) {
    return RepeatableIds.deriveId(String.join("\n", "relayed", callee, request.requestId()));
  }
}
