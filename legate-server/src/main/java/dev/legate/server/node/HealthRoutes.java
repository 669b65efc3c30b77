package dev.legate.server.node;

import dev.legate.cluster.witness.DiskStatus;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The endpoints for load balancers and Prometheus. */
final class HealthRoutes {
  static final String LIVENESS_PATH = "/healthz";
  static final String READINESS_PATH = "/readyz";

  private final BooleanSupplier readiness;
  private final Supplier<DiskStatus> diskStatus;
  private final PrometheusMeterRegistry meters;

  HealthRoutes(
      BooleanSupplier readiness, Supplier<DiskStatus> diskStatus, PrometheusMeterRegistry meters) {
    this.readiness = readiness;
    this.diskStatus = diskStatus;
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
      // A site with empty disks knows no token, so only this can say that it needs an operator.
      boolean isDetached = diskStatus.get().state() == DiskStatus.State.OUTDATED;
      request.http().status(503).result(isDetached ? "detached\n" : "not ready\n");
    }
  }

  private void scrapeMetrics(RequestContext request) {
    request.principal().requireSiteAdmin(TokenScope.METRICS);
    request.http().contentType("text/plain; version=0.0.4; charset=utf-8").result(meters.scrape());
  }
}
