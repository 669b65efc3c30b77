package dev.legate.server.node;

import dev.legate.server.auth.TokenScope;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.BooleanSupplier;

/** The endpoints for load balancers and Prometheus. */
final class HealthRoutes {
  static final String LIVENESS_PATH = "/healthz";
  static final String READINESS_PATH = "/readyz";

  private final BooleanSupplier readiness;
  private final PrometheusMeterRegistry meters;

  HealthRoutes(BooleanSupplier readiness, PrometheusMeterRegistry meters) {
    this.readiness = readiness;
    this.meters = meters;
  }

  void register(Routes routes) {
    routes.get(LIVENESS_PATH, AccessRule.PUBLIC, request -> request.http().result("ok\n"));
    routes.get(READINESS_PATH, AccessRule.PUBLIC, this::reportReadiness);
    routes.get("/metrics", AccessRule.AUTHENTICATED, this::scrapeMetrics);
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
