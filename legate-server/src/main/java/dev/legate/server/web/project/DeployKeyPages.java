package dev.legate.server.web.project;

import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.DeployKeyService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.util.Map;

/** A project's deploy keys. */
public record DeployKeyPages(DeployKeyService keys, PageRenderer pages) {
  private static final String SUFFIX = "/settings/keys";
  private static final String PATH = "/{owner}/{repo}" + SUFFIX;

  public void registerRoutes(Routes routes) {
    AccessRule rule = AccessRule.projectMetadata(Permission.ADMIN);
    routes.get(PATH, rule, this::showKeys);
    routes.post(PATH, rule, this::addKey);
    routes.post(PATH + "/{id}/delete", rule, this::deleteKey);
  }

  private void showKeys(RequestContext request) {
    pages.render(
        request,
        "project/keys",
        Map.of("keys", Slice.of(request, keys.listKeys(request.access()).stream())));
  }

  private void addKey(RequestContext request) {
    Form form = Form.fromBody(request);
    keys.addKey(
        request.access(),
        form.getTrimmed("title"),
        form.getText("key"),
        /* readOnly= */ !form.has("allow_push"),
        request.requestId());
    pages.redirect(request, Urls.toProject(request.access().project()) + SUFFIX);
  }

  private void deleteKey(RequestContext request) {
    keys.deleteKey(request.access(), request.pathParamAsLong("id"), request.requestId());
    pages.redirect(request, Urls.toProject(request.access().project()) + SUFFIX);
  }
}
