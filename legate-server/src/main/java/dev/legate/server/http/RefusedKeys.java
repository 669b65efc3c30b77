package dev.legate.server.http;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestView;
import dev.legate.federation.Federation;

/**
 * Makes a refusal, or a success without an effect, hold for every attempt of its {@code
 * Idempotency-Key}, whatever the route.
 */
public record RefusedKeys(SiteCluster cluster, Federation federation) {
  /** Tells a client that another try needs a new key. */
  private static final String RESPONSE_HEADER = "Idempotency-Key-Refused";

  /** Tells a relaying site that a stored success stops other attempts, only at this site. */
  private static final String UNCHANGED_HEADER = "Idempotency-Key-Unchanged";

  private static final int MAX_REASON_LENGTH = 1000;

  /**
   * Covers the routes outside a project, some of which write without a request ID, and a project
   * whose copy was replaced. The project's request table covers the rest.
   */
  void requireNotRefused(Route route, RequestContext request) {
    String requestId = request.requestId();
    if (!request.mayHaveOtherAttempts()) {
      return;
    }
    if (route.rule().kind() != AccessRule.Kind.PROJECT) {
      RequestView requests = cluster.syncCatalog().requests();
      if (!requests.hasEffect(requestId)) {
        requests.requireNotRefused(requestId);
      }
      return;
    }
    RequestView catalog = cluster.catalog().requests();
    if (catalog.isClosed(requestId)
        && !cluster.read(
            request.access().projectId(),
            view -> view.requests().isClosed(requestId) || view.requests().hasEffect(requestId))) {
      requireOpen(catalog, requestId);
    }
  }

  /** Stops a request whose outcome only {@code catalog} has, and which would thus run again. */
  static void requireOpen(RequestView catalog, String requestId) {
    catalog.requireNotRefused(requestId);
    if (catalog.isUnchanged(requestId)) {
      throw new OutcomeUnknownException(
          "an earlier attempt of this request has succeeded without an effect, but this site no longer has the copy that gave that answer; to run it again, send it with a new Idempotency-Key");
    }
  }

  /** Throws {@code OutcomeUnknownException} if {@code error} may not hold for another attempt. */
  void storeRefusal(Route route, RequestContext request, HttpError error) {
    String requestId = request.requestId();
    if (error.isDefiniteRefusal() && request.mayHaveOtherAttempts()) {
      AccessRule.Kind kind = route.rule().kind();
      if (kind == AccessRule.Kind.PROJECT || kind == AccessRule.Kind.PROJECT_METADATA) {
        storeRefusal(request.access().projectId(), requestId, error);
      }
      storeRefusal(CATALOG_ID, requestId, error);
      request.http().header(RESPONSE_HEADER, "true");
    }
  }

  static boolean hasStoredRefusal(RequestContext request) {
    return request.http().res().containsHeader(RESPONSE_HEADER);
  }

  /** Like the other overload, for a write that can change only {@code projectId}. */
  public void storeRefusal(long projectId, String requestId, HttpError error) {
    if (error.isDefiniteRefusal() && RepeatableIds.isRepeatable(requestId)) {
      federation.storeRefusal(
          projectId, requestId, Ascii.truncate(error.getMessage(), MAX_REASON_LENGTH, "..."));
    }
  }

  /** A request with an effect has a record or a row already, which its other attempts find. */
  void storeSuccess(Route route, RequestContext request) {
    String requestId = request.requestId();
    AccessRule.Kind kind = route.rule().kind();
    if (!request.mayHaveOtherAttempts()) {
      return;
    }
    if (request.isCompoundWrite()) {
      storeCompletion(request.access().projectId(), requestId);
      storeCompletion(CATALOG_ID, requestId);
      reportStoredSuccess(request);
      return;
    }
    if (cluster.staleCatalog().requests().hasEffect(requestId)) {
      return;
    }
    if ((kind == AccessRule.Kind.PROJECT || kind == AccessRule.Kind.PROJECT_METADATA)
        && !storeIfUnchanged(request.access().projectId(), requestId)) {
      return;
    }
    // A recovering site has only the operator's routes, whose commands have no request ID.
    if (federation.isReadable()) {
      federation.storeSuccess(CATALOG_ID, requestId);
    }
    reportStoredSuccess(request);
  }

  private static void reportStoredSuccess(RequestContext request) {
    if (request.findRelayedUser().isPresent()) {
      request.http().header(UNCHANGED_HEADER, "true");
    }
  }

  /** Returns whether {@code headerName} marks an outcome that only the answering site stores. */
  static boolean marksStoredOutcome(String headerName) {
    return headerName.equalsIgnoreCase(RESPONSE_HEADER)
        || headerName.equalsIgnoreCase(UNCHANGED_HEADER);
  }

  /** Returns false if the request is known to have had an effect on {@code projectId}. */
  @CanIgnoreReturnValue
  public boolean storeIfUnchanged(long projectId, String requestId) {
    if (!RepeatableIds.isRepeatable(requestId) || hasLocalEffect(projectId, requestId)) {
      return false;
    }
    federation.storeSuccess(projectId, requestId);
    return true;
  }

  /** Like {@link Federation#storeSuccess}, even if some of the request's commands had an effect. */
  private void storeCompletion(long projectId, String requestId) {
    Command.Builder command = Command.newBuilder().setProjectId(projectId).setRequestId(requestId);
    command.getRequestStepBuilder().setCloseAsComplete(true);
    CommandResult result = federation.execute(command.build());
    if (result.hasRefusal()) {
      throw new OutcomeUnknownException(
          "this request succeeded, but another attempt may apply a part of it later: "
              + result.getRefusal().getMessage());
    }
  }

  /** Only saves a commit, because the state machine checks again. */
  private boolean hasLocalEffect(long projectId, String requestId) {
    try {
      return cluster.isLocal(projectId)
          && cluster.read(projectId, view -> view.requests().hasEffect(requestId));
    } catch (RefusedException _) {
      return false;
    }
  }
}
