package dev.legate.server.catalog;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.http.AccessRule.AUTHENTICATED;
import static dev.legate.server.http.AccessRule.SITE_ADMIN;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.RouteHandler;
import dev.legate.server.http.Routes;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** REST routes for user accounts. */
final class UserRoutes {
  private final Catalog catalog;
  private final UserService users;
  private final LocalSuspensions suspensions;

  private record NewUser(
      @Nullable String login, @Nullable String email, @Nullable String name, boolean suspended) {}

  private record Rename(@Nullable String login) {}

  private record ProfileUpdate(
      @Nullable String name,
      @Nullable String email,
      @Nullable String externalId,
      @Nullable String homeSite,
      @Nullable Boolean emailDisabled) {}

  UserRoutes(Catalog catalog, UserService users, LocalSuspensions suspensions) {
    this.catalog = catalog;
    this.users = users;
    this.suspensions = suspensions;
  }

  void register(Routes routes) {
    routes.get(
        "/api/v3/user", AUTHENTICATED, request -> getProfile(request, request.principal().login()));
    routes.patch(
        "/api/v3/user",
        AUTHENTICATED,
        request -> updateProfile(request, request.principal().user()));
    routes.get("/api/v3/users", AUTHENTICATED, this::listUsers);
    routes.post("/api/v3/admin/users", SITE_ADMIN, this::createUser);
    routes.patch("/api/v3/admin/users/{username}", SITE_ADMIN, this::renameUser);
    routes.patch(
        "/api/legate/v1/users/{username}",
        SITE_ADMIN,
        request -> updateProfile(request, getUser(request)));

    String user = "/api/v3/users/{username}";
    routes.get(user, AUTHENTICATED, request -> getProfile(request, request.pathParam("username")));
    routes.put(user + "/site_admin", SITE_ADMIN, applyUpdate(update -> update.setSiteAdmin(true)));
    routes.delete(
        user + "/site_admin", SITE_ADMIN, applyUpdate(update -> update.setSiteAdmin(false)));
    routes.put(user + "/suspended", SITE_ADMIN, applyUpdate(update -> update.setSuspended(true)));
    routes.delete(
        user + "/suspended", SITE_ADMIN, applyUpdate(update -> update.setSuspended(false)));

    routes.get("/api/legate/v1/users/{username}/suspensions", SITE_ADMIN, this::getSuspensions);
    String local = "/api/legate/v1/local-suspensions";
    routes.get(local, SITE_ADMIN, this::listLocalSuspensions);
    routes.put(local + "/{username}", SITE_ADMIN, request -> setLocalSuspension(request, true));
    routes.delete(local + "/{username}", SITE_ADMIN, request -> setLocalSuspension(request, false));
  }

  private void getProfile(RequestContext request, String login) {
    if (!Ascii.equalsIgnoreCase(login, request.principal().login())) {
      request.principal().requireScope(TokenScope.READ_ORG);
    }
    request.respond(
        new AccountJson(request).renderProfile(catalog.syncView().requireAccount(login)));
  }

  private void listUsers(RequestContext request) {
    request.principal().requireScope(TokenScope.READ_ORG);
    request.respondPage(
        catalog
            .syncView()
            .streamAccounts(Parameters.readSinceId(request))
            .filter(account -> account.getType() == Account.Type.USER),
        GitHubJson.from(request)::renderUser);
  }

  private void createUser(RequestContext request) {
    NewUser body = request.readBody(NewUser.class);
    Account user =
        Account.newBuilder()
            .setLogin(nullToEmpty(body.login()))
            .setEmail(nullToEmpty(body.email()).strip())
            .setDisplayName(nullToEmpty(body.name()))
            .setSuspended(body.suspended())
            .build();
    Account created = users.createUser(request.principal(), user, request.requestId());
    request.respond(201, new AccountJson(request).renderProfile(created));
  }

  /** GitHub queues a job, and so answers 202. Here the rename is complete by then. */
  private void renameUser(RequestContext request) {
    UpdateAccount update =
        UpdateAccount.newBuilder()
            .setId(getUser(request).getId())
            .setLogin(nullToEmpty(request.readBody(Rename.class).login()))
            .build();
    Account renamed = users.updateUser(request.principal(), update, request.requestId());
    request.respond(
        202,
        new AccountJson(request)
            .renderProfile(renamed)
            .put("message", "The user has been renamed."));
  }

  private void updateProfile(RequestContext request, Account user) {
    ProfileUpdate body = request.readBody(ProfileUpdate.class);
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setId(user.getId());
    Optional.ofNullable(body.name()).ifPresent(update::setDisplayName);
    Optional.ofNullable(body.email()).map(String::strip).ifPresent(update::setEmail);
    Optional.ofNullable(body.externalId()).ifPresent(update::setExternalId);
    Optional.ofNullable(body.homeSite()).ifPresent(update::setHomeSite);
    Optional.ofNullable(body.emailDisabled()).ifPresent(update::setEmailDisabled);
    Account updated = users.updateUser(request.principal(), update.build(), request.requestId());
    request.respond(new AccountJson(request).renderProfile(updated));
  }

  private RouteHandler applyUpdate(UnaryOperator<UpdateAccount.Builder> change) {
    return request -> {
      UpdateAccount.Builder update = UpdateAccount.newBuilder().setId(getUser(request).getId());
      users.updateUser(request.principal(), change.apply(update).build(), request.requestId());
      request.respondNoContent();
    };
  }

  private void getSuspensions(RequestContext request) {
    long userId = getUser(request).getId();
    LocalSuspensions.SiteReport report = suspensions.querySites(request.principal(), userId);
    // Read after the query, which has brought the catalog up to date with the primary.
    ObjectNode json =
        Json.object().put("global", catalog.syncView().requireAccount(userId).getSuspended());
    report.suspendingSites().forEach(json.putArray("sites")::add);
    report.unreachableSites().forEach(json.putArray("unreachable_sites")::add);
    request.respond(json);
  }

  private void listLocalSuspensions(RequestContext request) {
    request.respondPage(
        suspensions.listLogins(request.principal()), login -> Json.object().put("login", login));
  }

  private void setLocalSuspension(RequestContext request, boolean suspended) {
    suspensions.setSuspended(request.principal(), getUser(request), suspended, request.requestId());
    request.respondNoContent();
  }

  private Account getUser(RequestContext request) {
    return catalog.syncView().requireUser(request.pathParam("username"));
  }
}
