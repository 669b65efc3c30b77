package dev.legate.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.server.auth.Authenticator;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.SessionService;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.proto.RelayedUser;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;

/** Establishes the caller of a request and enforces its route's {@link AccessRule}. */
public final class AccessControl {
  public static final String SESSION_COOKIE = "legate_session";
  public static final String CSRF_FIELD = "_csrf";
  public static final String CSRF_HEADER = "X-CSRF-Token";

  private static final char CSRF_SEPARATOR = '.';

  /** What a recovery needs. Its backup holds credentials that may have been revoked since. */
  private static final ImmutableSet<String> RECOVERY_PATHS =
      ImmutableSet.of(
          "/api/legate/v1/status",
          "/api/legate/v1/sites",
          "/metrics",
          "/logout",
          "/api/legate/v1/repos/{owner}/{repo}/outbox/resume",
          "/api/legate/v1/sites/{site}",
          "/api/legate/v1/sites/{site}/retire",
          "/api/legate/v1/sites/{site}/promote",
          "/api/legate/v1/disks/confirmation",
          "/api/legate/v1/nodes",
          "/api/legate/v1/nodes/{node}",
          "/api/legate/v1/nodes/{node}/replacement",
          "/-/sites");

  /** The routes for which the scope {@code repo:status} suffices. */
  private static final ImmutableSet<String> STATUS_PATHS =
      ImmutableSet.of(
          "/api/v3/repos/{owner}/{repo}/statuses/{ref}",
          "/api/v3/repos/{owner}/{repo}/statuses/<ref>",
          "/api/v3/repos/{owner}/{repo}/commits/<ref>/status",
          "/api/v3/repos/{owner}/{repo}/commits/<ref>/statuses");

  private final Authenticator authenticator;
  private final Authorizer authorizer;
  private final SessionService sessions;

  public AccessControl(
      Authenticator authenticator, Authorizer authorizer, SessionService sessions) {
    this.authenticator = authenticator;
    this.authorizer = authorizer;
    this.sessions = sessions;
  }

  void authorize(Route route, RequestContext request) {
    Optional<RelayedUser> relayedUser = request.findRelayedUser();
    if (relayedUser.isPresent()) {
      authenticateRelayedUser(relayedUser.get(), request);
    } else if (route.client() == Route.Client.BROWSER) {
      authenticateCookie(request);
    } else if (!route.rule().equals(AccessRule.PUBLIC)) {
      route
          .credentialScheme()
          .authenticate(request)
          .ifPresentOrElse(request::setPrincipal, () -> authenticateHeader(request));
    }
    switch (route.rule().kind()) {
      case PUBLIC -> {}
      case AUTHENTICATED -> {
        request.principal();
        requireAvailable(route);
      }
      case SITE_ADMIN -> {
        request.principal().requireSiteAdmin();
        requireAvailable(route);
      }
      case PROJECT, PROJECT_METADATA ->
          request.setAccess(
              findRepeatedAccess(route, request).orElseGet(() -> authorizeProject(route, request)));
    }
    if (route.rule().permission() != Permission.NONE) {
      request.setRevalidator(authorizer.createRevalidator(request.access()));
      // Binds the page's forms to the project, whose name another project can take.
      request.setCsrfToken(request.csrfToken() + CSRF_SEPARATOR + request.access().projectId());
    } else if (!route.rule().equals(AccessRule.PUBLIC)) {
      request.setRevalidator(authorizer.createRevalidator(request.principal()));
    }
  }

  /** Refuses a write that another web site made the user's browser send. */
  void checkForgery(Route route, RequestContext request) {
    if (route.client() != Route.Client.BROWSER) {
      return;
    }
    String header = request.http().header(CSRF_HEADER);
    if (!route.isWrite()) {
      requireSameProject(Strings.nullToEmpty(header), request);
      return;
    }
    // The sign-in form has no session to derive a token from, so it relies on this header alone.
    String fetchSite = request.http().header("Sec-Fetch-Site");
    if ("cross-site".equals(fetchSite) || "same-site".equals(fetchSite)) {
      throw HttpError.forbidden("The form was submitted from another web site");
    }
    if (route.rule().equals(AccessRule.PUBLIC)) {
      return;
    }
    String token =
        header != null
            ? header
            : Iterables.getFirst(
                request.readFormFields().getOrDefault(CSRF_FIELD, List.of()), null);
    if (token == null
        || !MessageDigest.isEqual(getSessionPart(token), getSessionPart(request.csrfToken()))) {
      throw HttpError.forbidden("The form's CSRF token is missing or stale; reload the page");
    }
    requireSameProject(token, request);
  }

  private static void requireSameProject(String pageToken, RequestContext request) {
    String pageProject = getProjectPart(pageToken);
    String currentProject = getProjectPart(request.csrfToken());
    if (!pageProject.isEmpty()
        && !currentProject.isEmpty()
        && !pageProject.equals(currentProject)) {
      throw new RefusedException(
          Refusal.Code.CONFLICT,
          "the page shows another project than the one that now has this name; reload the page");
    }
  }

  private static byte[] getSessionPart(String csrfToken) {
    return Splitter.on(CSRF_SEPARATOR).splitToList(csrfToken).getFirst().getBytes(UTF_8);
  }

  private ProjectAccess authorizeProject(Route route, RequestContext request) {
    Principal principal = request.principal();
    requireAvailable(route);
    return authorizer.authorizeInAnySiteState(
        STATUS_PATHS.contains(route.path()) ? principal.forStatusRequest() : principal,
        request.pathParam("owner"),
        request.pathParam("repo"),
        route.rule().permission());
  }

  private static String getProjectPart(String csrfToken) {
    int separatorIndex = csrfToken.indexOf(CSRF_SEPARATOR);
    return separatorIndex < 0 ? "" : csrfToken.substring(separatorIndex + 1);
  }

  private void requireAvailable(Route route) {
    if (!RECOVERY_PATHS.contains(route.path())) {
      authorizer.requireSiteReadable();
    }
  }

  private Optional<ProjectAccess> findRepeatedAccess(Route route, RequestContext request) {
    if (route.rule().kind() != AccessRule.Kind.PROJECT_METADATA
        || !route.isWrite()
        || request.http().header("Idempotency-Key") == null) {
      return Optional.empty();
    }
    return authorizer
        .findRepeatedAccess(
            request.principal(),
            request.requestId(),
            request.http().req().getMethod().equals("DELETE"))
        .filter(access -> access.has(route.rule().permission()));
  }

  private void authenticateHeader(RequestContext request) {
    String header = request.http().header("Authorization");
    if (header != null) {
      request.setPrincipal(
          authenticator
              .authenticateHeader(header, request.clientAddress())
              .orElseThrow(this::refuseUnknownCredential));
    }
  }

  /** An outdated catalog can lack a valid token, and Git erases a stored one that gets a 401. */
  private RuntimeException refuseUnknownCredential() {
    try {
      authorizer.requireSiteReadable();
      return HttpError.unauthorized("Bad credentials");
    } catch (RefusedException _) {
      // The refusal's reason is only for authenticated users.
      return new RefusedException(
          Refusal.Code.UNAVAILABLE, "this site is not serving, and does not know the credential");
    }
  }

  /** The credential must also be valid here, and keeps only the scopes that both sites give it. */
  private void authenticateRelayedUser(RelayedUser user, RequestContext request) {
    Principal principal =
        authenticator
            .authenticateCredential(user.getCredential())
            .filter(current -> current.id() == user.getId())
            .orElseThrow(() -> HttpError.unauthorized("Bad credentials"));
    request.setPrincipal(
        new Principal(
            principal.user(),
            Sets.intersection(principal.scopes(), TokenScope.expandNames(user.getScopesList()))
                .immutableCopy(),
            principal.credential()));
    String cookie = request.http().cookie(SESSION_COOKIE);
    if (cookie != null) {
      request.setCsrfToken(sessions.getCsrfToken(cookie));
    }
  }

  private void authenticateCookie(RequestContext request) {
    String cookie = request.http().cookie(SESSION_COOKIE);
    if (cookie != null) {
      sessions
          .authenticate(cookie)
          .ifPresent(principal -> {
            request.setPrincipal(principal);
            request.setCsrfToken(sessions.getCsrfToken(cookie));
          });
    }
  }
}
