package dev.legate.server.node;

import dev.legate.cluster.SiteLog;
import dev.legate.server.auth.Authenticator;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.CredentialScheme;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.BooleanSupplier;

/** The endpoints for load balancers and Prometheus. */
final class HealthRoutes {
  static final String LIVENESS_PATH = "/healthz";
  static final String READINESS_PATH = "/readyz";

  private final CredentialScheme staleTokens;
  private final BooleanSupplier readiness;
  private final PrometheusMeterRegistry meters;

  HealthRoutes(
      BooleanSupplier readiness,
      SiteLog cluster,
      Authenticator authenticator,
      PrometheusMeterRegistry meters) {
    // Operators need metrics most when the node cannot confirm that its catalog is current.
    this.staleTokens =
        request ->
            authenticator.authenticateHeaderInCopy(
                request.http().header("Authorization"), cluster.staleCatalog());
    this.readiness = readiness;
    this.meters = meters;
  }

  void register(Routes routes) {
    routes.get(LIVENESS_PATH, AccessRule.PUBLIC, request -> request.http().result("ok\n"));
    routes.get(READINESS_PATH, AccessRule.PUBLIC, this::reportReadiness);
    routes
        .withCredentialScheme(staleTokens)
        .get("/metrics", AccessRule.AUTHENTICATED, this::scrapeMetrics);
  }

  private void reportReadiness(RequestContext request) {
    if (readiness.getAsBoolean()) {
      request.http().result("ready\n");
    } else {
      request.http().status(503).result("not ready\n");
    }
  }

  private void scrapeMetrics(RequestContext request) {
    request.principal().requireSiteAdmin(TokenScope.METRICS);
    request.http().contentType("text/plain; version=0.0.4; charset=utf-8").result(meters.scrape());
  }
}
