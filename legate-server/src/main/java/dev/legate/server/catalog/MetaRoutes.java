package dev.legate.server.catalog;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.Map;

/** The routes by which clients recognize a server and learn its API. */
final class MetaRoutes {
  /** The version of GitHub Enterprise Server whose schemas the responses satisfy. */
  private static final String COMPATIBLE_VERSION = "3.19.0";

  /** Requests have no quota. Clients that pace themselves are told that a large one is unused. */
  private static final int REPORTED_QUOTA = 1_000_000;

  private static final ImmutableMap<String, String> ROOT_LINKS =
      ImmutableMap.<String, String>builder()
          .put("authorizations_url", "/authorizations")
          .put("current_user_url", "/user")
          .put("current_user_repositories_url", "/user/repos{?type,page,per_page,sort}")
          .put("issue_search_url", "/search/issues?q={query}{&page,per_page,sort,order}")
          .put("keys_url", "/user/keys")
          .put("organization_url", "/orgs/{org}")
          .put("organization_repositories_url", "/orgs/{org}/repos{?type,page,per_page,sort}")
          .put("organization_teams_url", "/orgs/{org}/teams")
          .put("rate_limit_url", "/rate_limit")
          .put("repository_url", "/repos/{owner}/{repo}")
          .put("repository_search_url", "/search/repositories?q={query}{&page,per_page,sort,order}")
          .put("user_url", "/users/{user}")
          .put("user_organizations_url", "/user/orgs")
          .put("user_repositories_url", "/users/{user}/repos{?type,page,per_page,sort}")
          .buildOrThrow();

  private final Clock clock;

  MetaRoutes(Clock clock) {
    this.clock = clock;
  }

  void register(Routes routes) {
    routes.get("/api/v3", AUTHENTICATED, MetaRoutes::getRoot);
    routes.get("/api/v3/meta", AUTHENTICATED, MetaRoutes::getMeta);
    routes.get("/api/v3/rate_limit", AUTHENTICATED, this::getRateLimit);
    routes.get("/api/legate/v1/openapi.yaml", AUTHENTICATED, MetaRoutes::getOpenApiDocument);
  }

  private static void getRoot(RequestContext request) {
    String apiUrl = GitHubJson.from(request).getApiUrl();
    request.http().header("X-GitHub-Enterprise-Version", COMPATIBLE_VERSION);
    request.respond(Maps.transformValues(ROOT_LINKS, path -> apiUrl + path));
  }

  private static void getMeta(RequestContext request) {
    request.respond(
        Json.object()
            .put("verifiable_password_authentication", false)
            .put("installed_version", COMPATIBLE_VERSION));
  }

  private static void getOpenApiDocument(RequestContext request) throws IOException {
    request
        .http()
        .contentType("application/yaml")
        .result(Resources.toByteArray(Resources.getResource(MetaRoutes.class, "/openapi.yaml")));
  }

  private void getRateLimit(RequestContext request) {
    ObjectNode quota =
        Json.object()
            .put("limit", REPORTED_QUOTA)
            .put("remaining", REPORTED_QUOTA)
            .put("used", 0)
            .put("reset", clock.instant().plus(Duration.ofHours(1)).getEpochSecond());
    request.respond(
        Map.of(
            "rate",
            quota,
            "resources",
            Map.of(
                "core", quota, "search", quota, "graphql", quota, "integration_manifest", quota)));
  }
}
