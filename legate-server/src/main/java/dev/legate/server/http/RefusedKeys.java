package dev.legate.server.http;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.base.Ascii;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestView;
import dev.legate.federation.Federation;

/** Makes a refusal hold for every attempt of its {@code Idempotency-Key}, whatever the route. */
public record RefusedKeys(SiteCluster cluster, Federation federation) {
  /** Tells a client that another try needs a new key. */
  private static final String RESPONSE_HEADER = "Idempotency-Key-Refused";

  private static final int MAX_REASON_LENGTH = 1000;

  /** Covers the routes outside a project, some of which write without a request ID. */
  void requireNotRefused(Route route, RequestContext request) {
    String requestId = request.requestId();
    if (route.rule().kind() != AccessRule.Kind.PROJECT && RepeatableIds.isRepeatable(requestId)) {
      RequestView requests = cluster.syncCatalog().requests();
      if (!requests.hasEffect(requestId)) {
        requests.requireNotRefused(requestId);
      }
    }
  }

  /** Throws {@code OutcomeUnknownException} if {@code error} may not hold for another attempt. */
  void storeRefusal(Route route, RequestContext request, HttpError error) {
    String requestId = request.requestId();
    if (error.isDefiniteRefusal() && RepeatableIds.isRepeatable(requestId)) {
      AccessRule.Kind kind = route.rule().kind();
      if (kind == AccessRule.Kind.PROJECT || kind == AccessRule.Kind.PROJECT_METADATA) {
        storeRefusal(request.access().projectId(), requestId, error);
      }
      storeRefusal(CATALOG_ID, requestId, error);
      request.http().header(RESPONSE_HEADER, "true");
    }
  }

  /** Like the other overload, for a write that can change only {@code projectId}. */
  public void storeRefusal(long projectId, String requestId, HttpError error) {
    if (error.isDefiniteRefusal() && RepeatableIds.isRepeatable(requestId)) {
      federation.storeRefusal(
          projectId, requestId, Ascii.truncate(error.getMessage(), MAX_REASON_LENGTH, "..."));
    }
  }
}
