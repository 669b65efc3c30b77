package dev.legate.server.web.admin;

import dev.legate.core.proto.Account;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.catalog.UserService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The list of users, and what an administrator changes about each. */
public record UserPages(
    Catalog catalog,
    UserService users,
    LocalSuspensions suspensions,
    Clock clock,
    PageRenderer pages) {
  private static final String PATH = "/-/users";

  public record UserRow(Account account, boolean isSuspendedLocally) {}

  public void registerRoutes(Routes routes) {
    AccessRule rule = AccessRule.SITE_ADMIN;
    routes.get(PATH, rule, this::showUsers);
    routes.post(PATH, rule, this::createUser);
    String user = PATH + "/{username}";
    routes.get(user, rule, request -> showUser(request, /* newSecret= */ ""));
    routes.post(user, rule, this::updateUser);
    routes.post(user + "/suspension", rule, this::setSuspension);
    routes.post(user + "/local-suspension", rule, this::setLocalSuspension);
    routes.post(user + "/tokens", rule, this::createToken);
  }

  public static String getUserUrl(Account user) {
    return PATH + "/" + user.getLogin();
  }

  public static FormValues toFormValues(Account user) {
    return new FormValues()
        .add("name", user.getDisplayName())
        .add("email", user.getEmail())
        .addCheckbox("site_admin", user.getSiteAdmin());
  }

  private void createUser(RequestContext request) {
    Form form = Form.fromBody(request);
    Account user =
        Account.newBuilder()
            .setLogin(form.getTrimmed("login"))
            .setDisplayName(form.getTrimmed("name"))
            .setEmail(form.getTrimmed("email"))
            .build();
    pages.redirect(
        request, getUserUrl(users.createUser(request.principal(), user, request.requestId())));
  }

  private void showUser(RequestContext request, String newSecret) {
    Account user = getUser(request);
    pages.render(
        request,
        "admin/user",
        Map.of(
            "user",
            new UserRow(user, suspensions.isSuspended(user.getId())),
            "tokenCount",
            catalog.view().listTokens(user.getId()).size(),
            "keyCount",
            catalog.view().listSshKeys(user.getId()).size(),
            "newSecret",
            newSecret));
  }

  private void updateUser(RequestContext request) {
    Account stored = getUser(request);
    Form form = toFormValues(stored).readChanges(request);
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setId(stored.getId());
    form.findChange("name", form::getTrimmed).ifPresent(update::setDisplayName);
    form.findChange("email", form::getTrimmed).ifPresent(update::setEmail);
    form.findChange("site_admin", form::has).ifPresent(update::setSiteAdmin);
    users.editUser(request.principal(), stored, update.build(), request.requestId());
    pages.redirect(request, getUserUrl(stored));
  }

  private void setSuspension(RequestContext request) {
    Account user = getUser(request);
    UpdateAccount update =
        UpdateAccount.newBuilder()
            .setId(user.getId())
            .setSuspended(Form.fromBody(request).getBoolean("suspended"))
            .build();
    users.updateUser(request.principal(), update, request.requestId());
    pages.redirect(request, getUserUrl(user));
  }

  private void setLocalSuspension(RequestContext request) {
    Account user = getUser(request);
    boolean suspended = Form.fromBody(request).getBoolean("suspended");
    suspensions.setSuspended(request.principal(), user, suspended, request.requestId());
    pages.redirect(request, getUserUrl(user));
  }

  private void createToken(RequestContext request) {
    Duration lifetime = Duration.ofDays(Form.fromBody(request).getInt("lifetime_days"));
    UserService.TokenRequest token =
        new UserService.TokenRequest(
            "From " + request.principal().login(), List.of(), clock.instant().plus(lifetime));
    showUser(
        request,
        users
            .createToken(request.principal(), getUser(request).getId(), token, request.requestId())
            .secret());
  }

  private Account getUser(RequestContext request) {
    return catalog.syncView().requireUser(request.pathParam("username"));
  }

  private void showUsers(RequestContext request) {
    Form query = Form.fromQuery(request);
    Predicate<String> filter = query.getFilter("q");
    Stream<UserRow> rows =
        catalog
            .syncView()
            .streamAccounts(0)
            .filter(account -> account.getType() == Account.Type.USER)
            .filter(user ->
                Stream.of(user.getLogin(), user.getDisplayName(), user.getEmail()).anyMatch(filter))
            .map(user -> new UserRow(user, suspensions.isSuspended(user.getId())))
            .filter(row ->
                !query.has("suspended")
                    || row.account().getSuspended()
                    || row.isSuspendedLocally());
    pages.render(request, "admin/users", Map.of("users", Slice.of(request, rows)));
  }
}
