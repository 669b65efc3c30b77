package dev.legate.server.catalog;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.http.AccessRule.AUTHENTICATED;
import static dev.legate.server.http.AccessRule.SITE_ADMIN;

import dev.legate.core.proto.SshKey;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.SessionService;
import dev.legate.server.catalog.UserService.CreatedToken;
import dev.legate.server.catalog.UserService.TokenRequest;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import org.jspecify.annotations.Nullable;

/** REST routes for access tokens, SSH keys and sign-in links. */
final class CredentialRoutes {
  private final Catalog catalog;
  private final UserService users;
  private final SessionService sessions;

  private record NewKey(@Nullable String title, @Nullable String key) {}

  CredentialRoutes(Catalog catalog, UserService users, SessionService sessions) {
    this.catalog = catalog;
    this.users = users;
    this.sessions = sessions;
  }

  void register(Routes routes) {
    registerTokens(routes, "/api/v3/authorizations", AUTHENTICATED);
    registerTokens(routes, "/api/v3/admin/users/{username}/authorizations", SITE_ADMIN);
    routes.delete(
        "/api/v3/admin/users/{username}/authorizations", SITE_ADMIN, this::deleteAllTokens);
    routes.get("/api/v3/user/keys", AUTHENTICATED, this::listKeys);
    routes.post("/api/v3/user/keys", AUTHENTICATED, this::addKey);
    routes.get("/api/v3/user/keys/{id}", AUTHENTICATED, this::getKey);
    routes.delete("/api/v3/user/keys/{id}", AUTHENTICATED, this::deleteKey);
    routes.get("/api/v3/users/{username}/keys", AUTHENTICATED, this::listPublicKeys);
    routes.delete("/api/v3/admin/users/{username}/keys/{id}", SITE_ADMIN, this::deleteKey);
    routes.post("/api/legate/v1/user/sign-in-links", AUTHENTICATED, this::createSignInLink);
  }

  private void registerTokens(Routes routes, String path, AccessRule rule) {
    routes.get(path, rule, this::listTokens);
    routes.post(path, rule, this::createToken);
    routes.delete(path + "/{id}", rule, this::deleteToken);
  }

  private void listTokens(RequestContext request) {
    AccountJson json = new AccountJson(request);
    request.respondPage(
        users.listTokens(request.principal(), getUserId(request)),
        token -> json.renderToken(token, ""));
  }

  private void createToken(RequestContext request) {
    CreatedToken created =
        users.createToken(
            request.principal(),
            getUserId(request),
            request.readBody(TokenRequest.class),
            request.requestId());
    request.respond(201, new AccountJson(request).renderToken(created.token(), created.secret()));
  }

  private void deleteToken(RequestContext request) {
    users.deleteToken(
        request.principal(),
        getUserId(request),
        request.pathParamAsLong("id"),
        request.requestId());
    request.respondNoContent();
  }

  private void deleteAllTokens(RequestContext request) {
    users.deleteAllTokens(request.principal(), getUserId(request), request.requestId());
    request.respondNoContent();
  }

  private void listKeys(RequestContext request) {
    request.respondPage(
        users.listSshKeys(request.principal(), getUserId(request)),
        new AccountJson(request)::renderKey);
  }

  private void listPublicKeys(RequestContext request) {
    AccountJson json = new AccountJson(request);
    request.respondPage(
        catalog.syncView().listSshKeys(getUserId(request)),
        key -> json.renderKey(key).retain("id", "key"));
  }

  private void getKey(RequestContext request) {
    SshKey key =
        catalog.syncView().requireSshKey(getUserId(request), request.pathParamAsLong("id"));
    request.respond(new AccountJson(request).renderKey(key));
  }

  private void addKey(RequestContext request) {
    NewKey body = request.readBody(NewKey.class);
    SshKey key =
        users.addSshKey(
            request.principal(),
            nullToEmpty(body.title()),
            nullToEmpty(body.key()),
            request.requestId());
    request.respond(201, new AccountJson(request).renderKey(key));
  }

  private void deleteKey(RequestContext request) {
    users.deleteSshKey(
        request.principal(),
        getUserId(request),
        request.pathParamAsLong("id"),
        request.requestId());
    request.respondNoContent();
  }

  private void createSignInLink(RequestContext request) {
    request.respond(
        201,
        Json.object()
            .put("url", sessions.createSignInLink(request.principal(), request.baseUrl()))
            .put("expires_in", SessionService.LINK_LIFETIME.toSeconds()));
  }

  /** Returns the user that the path names, or else the caller. */
  private long getUserId(RequestContext request) {
    String login = request.http().pathParamMap().get("username");
    return login == null ? request.principal().id() : catalog.syncView().requireUser(login).getId();
  }
}
