package dev.legate.server.audit;

import dev.legate.cluster.SiteCluster;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.Routes;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.time.Duration;

/** Serves the audit log, and reports each flagged record when it reaches the primary. */
public final class AuditModule implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final AuditLog log;
  private final PeriodicTask checker;

  public AuditModule(
      SiteCluster cluster,
      Federation federation,
      Catalog catalog,
      Scheduler scheduler,
      Duration retention,
      Admission admission,
      Clock clock,
      MeterRegistry meters) {
    FlaggedWrites flaggedWrites =
        new FlaggedWrites(
            catalog, federation, retention, clock, () -> cluster.getRetentionTime(retention));
    log = new AuditLog(cluster, flaggedWrites);
    checker =
        scheduler.repeat(
            "revocation-checker",
            CHECK_INTERVAL,
            new RevocationChecker(cluster, federation, flaggedWrites, admission, meters)
                ::checkNewRecords);
  }

  public AuditLog log() {
    return log;
  }

  public void registerRoutes(Routes routes) {
    AuditRoutes.register(routes, log);
  }

  @Override
  public void close() {
    checker.close();
  }
}
