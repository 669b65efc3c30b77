package dev.legate.server.web.admin;

import dev.legate.core.proto.Account;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The list of users, with their suspensions. */
public record UserPages(Catalog catalog, LocalSuspensions suspensions, PageRenderer pages) {
  public record UserRow(Account account, boolean isSuspendedLocally) {}

  public void registerRoutes(Routes routes) {
    routes.get("/-/users", AccessRule.SITE_ADMIN, this::showUsers);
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
