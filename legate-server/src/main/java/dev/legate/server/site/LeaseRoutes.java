package dev.legate.server.site;

import static dev.legate.core.RefusedException.requireAccepted;
import static dev.legate.server.site.SiteModule.PROJECT_PATH;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.DelegationView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.FederationNode;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.Repository;
import org.jspecify.annotations.Nullable;

/** Lists, explains, moves and pins the leases of a project. */
final class LeaseRoutes {
  private static final String LEASES_PATH = PROJECT_PATH + "/leases";

  private record LeaseBody(@Nullable String scope, @Nullable String site) {
    String requireSite() {
      if (site == null || site.isEmpty()) {
        throw HttpError.invalid("site is required");
      }
      return site;
    }
  }

  private final SiteLog cluster;
  private final FederationNode federation;

  LeaseRoutes(SiteLog cluster, FederationNode federation) {
    this.cluster = cluster;
    this.federation = federation;
  }

  void register(Routes routes) {
    AccessRule reader = AccessRule.project(Permission.READ);
    AccessRule administrator = AccessRule.project(Permission.ADMIN);
    routes.get(LEASES_PATH, reader, this::listLeases);
    routes.get(
        LEASES_PATH + "/explain", reader, request -> explain(request, readScopeParam(request)));
    routes.post(LEASES_PATH + "/grant", administrator, this::grantLease);
    routes.post(LEASES_PATH + "/recall", administrator, this::recallLease);
    routes.post(LEASES_PATH + "/pin", administrator, this::pinLease);
    routes.post(LEASES_PATH + "/unpin", administrator, this::unpinLease);
  }

  /**
   * Accepts {@code refs/heads/a}, {@code a}, {@code a/}, and for a prefix {@code a-} or {@code
   * a-*}.
   */
  static String parseScope(@Nullable String name) {
    if (name == null || name.isEmpty()) {
      throw HttpError.invalid("scope is required");
    }
    boolean prefix = name.matches(".*[-_]\\*?");
    String trimmed = CharMatcher.is(prefix ? '*' : '/').trimTrailingFrom(name);
    // A file's path need not be a valid ref name.
    if (Scopes.isLockScope(trimmed)) {
      return prefix ? trimmed + "*" : trimmed;
    }
    String scope =
        trimmed.startsWith("refs/") || trimmed.matches("reviews/\\d+")
            ? trimmed
            : RefNames.BRANCH_PREFIX + trimmed;
    if (scope.length() > RefNames.MAX_LENGTH || !Repository.isValidRefName(scope)) {
      throw HttpError.invalid("scope \"%s\" is not a valid ref name or prefix".formatted(name));
    }
    return prefix ? scope + "*" : scope;
  }

  static String readScopeParam(RequestContext request) {
    return parseScope(request.queryParam("scope").orElse(null));
  }

  private void listLeases(RequestContext request) {
    Optional<String> site = request.queryParam("site");
    int rowLimit = request.page().offset() + request.page().size() + 1;
    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      List<Lease> rows = new ArrayList<>();
      project
          .view()
          .leases()
          .scanRows(
              "",
              row -> {
                if (site.map(row.getSite()::equals).orElse(true)) {
                  rows.add(row);
                }
                return rows.size() < rowLimit;
              });
      request.respondPage(rows.stream(), row -> LeaseJson.describe(project.view(), row.getScope()));
    }
  }

  private void grantLease(RequestContext request) {
    LeaseBody body = request.readBody(LeaseBody.class);
    String scope = parseScope(body.scope());
    moveLease(request, scope, body.requireSite());
    explain(request, scope);
  }

  private void recallLease(RequestContext request) {
    String scope = parseScope(request.readBody(LeaseBody.class).scope());
    moveLease(request, scope, federation.primary());
    explain(request, scope);
  }

  private void pinLease(RequestContext request) {
    LeaseBody body = request.readBody(LeaseBody.class);
    String scope = parseScope(body.scope());
    request.markCompoundWrite();
    // The move goes first: if it is refused, the request has changed nothing.
    moveLease(request, scope, body.requireSite());
    try {
      setPin(request, scope, body.requireSite());
    } catch (RefusedException e) {
      throw new OutcomeUnknownException(
          "%s was moved, but not pinned: %s".formatted(scope, e.getMessage()), e);
    }
    explain(request, scope);
  }

  private void unpinLease(RequestContext request) {
    String scope = parseScope(request.readBody(LeaseBody.class).scope());
    setPin(request, scope, "");
    explain(request, scope);
  }

  /** Succeeds only once {@code site} can write: a grant into an undetected cut has no writer. */
  private void moveLease(RequestContext request, String scope, String site) {
    Lease.Builder grant = Lease.newBuilder().setScope(scope).setSite(site);
    CommandResult result =
        requireAccepted(
            federation.execute(
                request.access().newCommand(request.requestId()).setGrantLease(grant).build()));
    if (site.equals(result.getSite())) {
      return;
    }
    try {
      federation.synchronize(site, request.access().projectId(), grant.getScope());
    } catch (RefusedException e) {
      if (result.getSequence() == 0) {
        throw e;
      }
      throw new OutcomeUnknownException(
          "%s was granted, but %s has not confirmed it: %s".formatted(scope, site, e.getMessage()),
          e);
    }
  }

  private void setPin(RequestContext request, String scope, String site) {
    LeasePin.Builder pin = LeasePin.newBuilder().setScope(scope).setSite(site);
    requireAccepted(
        federation.execute(
            request.access().newCommand(request.requestId() + "/pin").setPinLease(pin).build()));
  }

  private void explain(RequestContext request, String scope) {
    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      ObjectNode lease = LeaseJson.describe(project.view(), scope);
      new DelegationView(cluster.catalog().tables())
          .findUnclaimed(project.view(), scope)
          .filter(delegation -> federation.sites().contains(delegation.getSite()))
          .ifPresent(delegation ->
              lease
                  .put("site", delegation.getSite())
                  .put("matchedScope", delegation.getScope())
                  .put(
                      "reason",
                      "%s is delegated to that site in all projects"
                          .formatted(delegation.getScope())));
      String owner = lease.path("site").asText();
      String remoteWrites = federation.isConnected(owner) ? "forwarded" : "refused";
      boolean isLocal = owner.equals(federation.site());
      request.respond(
          lease
              .put("writesHere", isLocal ? "local" : remoteWrites)
              .put(
                  "provisionalHere",
                  !isLocal && LeaseJson.canBeProvisional(project.view(), scope)));
    }
  }
}
