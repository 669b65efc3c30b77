package dev.legate.server.web.account;

import static dev.legate.server.http.AccessRule.SITE_ADMIN;

import dev.legate.server.auth.Principal;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.catalog.UserService;
import dev.legate.server.catalog.UserService.CreatedToken;
import dev.legate.server.catalog.UserService.TokenRequest;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/** The signed-in user's access tokens and SSH keys. */
public final class CredentialPages {
  private static final String TOKENS_URL = "/settings/tokens";
  private static final String KEYS_URL = "/settings/keys";

  private final UserService users;
  private final Clock clock;
  private final PageRenderer pages;

  public CredentialPages(UserService users, Clock clock, PageRenderer pages) {
    this.users = users;
    this.clock = clock;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    AccessRule rule = AccessRule.AUTHENTICATED;
    routes.get(TOKENS_URL, rule, request -> showTokens(request, "", /* shortened= */ false));
    routes.post(TOKENS_URL, rule, this::createToken);
    routes.post(TOKENS_URL + "/{id}/delete", rule, this::deleteToken);
    routes.get(KEYS_URL, rule, this::showKeys);
    routes.post(KEYS_URL, rule, this::addKey);
    routes.post(KEYS_URL + "/{id}/delete", rule, this::deleteKey);
  }

  public static String describeScope(TokenScope scope) {
    return switch (scope) {
      case READ_ORG -> "Read users, organizations and teams";
      case READ_REPO -> "Read your projects";
      case REPO -> "Use all your permissions in projects";
      case REPO_STATUS -> "Read and report commit statuses";
      case USER -> "Manage your tokens and keys";
      case ADMIN_ORG -> "Manage your organizations";
      case METRICS -> "Read the metrics, if you administer the installation";
      case SCIM -> "Let a directory manage users and teams, if you administer the installation";
      case SITE_ADMIN -> "Administer the installation";
    };
  }

  private void showTokens(RequestContext request, String newSecret, boolean shortened) {
    Principal user = request.principal();
    pages.render(
        request,
        "account/tokens",
        Map.of(
            "tokens",
            Slice.of(request, users.listTokens(user, user.id()).reversed().stream()),
            "newSecret",
            newSecret,
            "shortened",
            shortened));
  }

  private void createToken(RequestContext request) {
    Form form = Form.fromBody(request);
    if (!form.has("scope")) {
      throw HttpError.invalid("Select at least one scope.");
    }
    Principal user = request.principal();
    Instant expiresAt = clock.instant().plus(Duration.ofDays(form.getInt("lifetime_days")));
    TokenRequest token = new TokenRequest(form.getTrimmed("note"), form.getAll("scope"), expiresAt);
    // The secret is stored nowhere, so it cannot be shown after a redirect.
    CreatedToken created = users.createToken(user, user.id(), token, request.requestId());
    showTokens(
        request, created.secret(), created.token().getExpiresAtMillis() < expiresAt.toEpochMilli());
  }

  private void deleteToken(RequestContext request) {
    Principal user = request.principal();
    users.deleteToken(user, user.id(), request.pathParamAsLong("id"), request.requestId());
    pages.redirect(request, TOKENS_URL);
  }

  private void showKeys(RequestContext request) {
    Principal user = request.principal();
    pages.render(
        request,
        "account/keys",
        Map.of("keys", Slice.of(request, users.listSshKeys(user, user.id()).reversed().stream())));
  }

  private void addKey(RequestContext request) {
    Form form = Form.fromBody(request);
    users.addSshKey(
        request.principal(), form.getTrimmed("title"), form.getText("key"), request.requestId());
    pages.redirect(request, KEYS_URL);
  }

  private void deleteKey(RequestContext request) {
    Principal user = request.principal();
    users.deleteSshKey(user, user.id(), request.pathParamAsLong("id"), request.requestId());
    pages.redirect(request, KEYS_URL);
  }
}
