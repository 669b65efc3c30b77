package dev.legate.server.catalog;

import static com.google.common.base.Strings.nullToEmpty;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.SshKey;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import org.jspecify.annotations.Nullable;

/** GitHub's endpoints for deploy keys. */
record DeployKeyRoutes(DeployKeyService keys) {
  private static final String PATH = "/api/v3/repos/{owner}/{repo}/keys";

  private record NewKey(@Nullable String title, @Nullable String key, boolean readOnly) {}

  void register(Routes routes) {
    AccessRule rule = AccessRule.projectMetadata(Permission.ADMIN);
    routes.get(
        PATH,
        rule,
        request ->
            request.respondPage(keys.listKeys(request.access()), key -> renderKey(request, key)));
    routes.get(
        PATH + "/{id}",
        rule,
        request ->
            request.respond(
                renderKey(request, keys.getKey(request.access(), request.pathParamAsLong("id")))));
    routes.post(PATH, rule, this::addKey);
    routes.delete(PATH + "/{id}", rule, this::deleteKey);
  }

  private void addKey(RequestContext request) {
    NewKey body = request.readBody(NewKey.class);
    SshKey key =
        keys.addKey(
            request.access(),
            nullToEmpty(body.title()),
            nullToEmpty(body.key()),
            body.readOnly(),
            request.requestId());
    request.respond(201, renderKey(request, key));
  }

  private void deleteKey(RequestContext request) {
    keys.deleteKey(request.access(), request.pathParamAsLong("id"), request.requestId());
    request.respondNoContent();
  }

  private static ObjectNode renderKey(RequestContext request, SshKey key) {
    return new AccountJson(request)
        .renderKey(key)
        .put(
            "url",
            "%s/repos/%s/keys/%d"
                .formatted(
                    GitHubJson.from(request).getApiUrl(),
                    request.access().fullName(),
                    key.getId()));
  }
}
