package dev.legate.server.web.account;

import dev.legate.core.proto.Account;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.UserService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.FormValues;
import dev.legate.server.web.page.PageRenderer;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The signed-in user's settings for email. */
public record EmailPages(
    Catalog catalog, UserService users, Federation federation, PageRenderer pages) {
  private static final String URL = "/settings/email";

  public void registerRoutes(Routes routes) {
    routes.get(URL, AccessRule.AUTHENTICATED, this::showSettings);
    routes.post(URL, AccessRule.AUTHENTICATED, this::updateSettings);
  }

  private void showSettings(RequestContext request) {
    Account user = catalog.syncView().requireAccount(request.principal().id());
    pages.render(request, "account/email", Map.of("user", user, "sites", listSites()));
  }

  private List<String> listSites() {
    return Stream.concat(Stream.of(federation.primary()), federation.sites().stream())
        .distinct()
        .toList();
  }

  /** Returns the user's home site, or the primary, which is first in {@code sites}. */
  public static String getHomeSite(Account user, List<String> sites) {
    return sites.contains(user.getHomeSite()) ? user.getHomeSite() : sites.getFirst();
  }

  public static FormValues toFormValues(Account user, List<String> sites) {
    return new FormValues()
        .addCheckbox("enabled", !user.getEmailDisabled())
        .add("home_site", getHomeSite(user, sites));
  }

  private void updateSettings(RequestContext request) {
    Account user = catalog.syncView().requireAccount(request.principal().id());
    Form form = toFormValues(user, listSites()).readChanges(request);
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setId(user.getId());
    form.findChange("enabled", form::has).ifPresent(enabled -> update.setEmailDisabled(!enabled));
    form.findChange("home_site", form::get).ifPresent(update::setHomeSite);
    users.editUser(request.principal(), user, update.build(), request.requestId());
    pages.redirect(request, URL);
  }
}
