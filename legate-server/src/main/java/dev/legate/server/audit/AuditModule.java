package dev.legate.server.audit;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.http.Routes;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the audit log, and reports each flagged record when it reaches the primary. */
public final class AuditModule implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(AuditModule.class);

  /** Beyond this, reports are dropped. The audit log still flags the records. */
  private static final int MAX_QUEUED_RECORDS = 10_000;

  private final AuditLog log;
  private final Catalog catalog;
  private final Counter flaggedWrites;
  private final ExecutorService checker =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_RECORDS),
          Thread.ofVirtual().name("audit-checker").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  public AuditModule(
      SiteCluster cluster, Federation federation, Catalog catalog, MeterRegistry meters) {
    this.log = new AuditLog(cluster, catalog);
    this.catalog = catalog;
    this.flaggedWrites = meters.counter("legate.audit.flagged.writes");
    cluster.addRecordListener((shardId, _, records) -> {
      if (federation.isPrimary() && cluster.isLeader(shardId)) {
        records.stream()
            .map(LoggedRecord::record)
            .filter(record -> !record.getOrigin().equals(cluster.site()))
            .forEach(record -> checker.execute(() -> reportIfFlagged(record)));
      }
    });
  }

  public AuditLog log() {
    return log;
  }

  public void registerRoutes(Routes routes) {
    AuditRoutes.register(routes, log);
  }

  @Override
  public void close() {
    checker.shutdownNow();
    checker.close();
  }

  private void reportIfFlagged(ProjectRecord record) {
    try {
      CatalogView view = catalog.view();
      List<Revocation> missed =
          new RevokedWrites(view, record.getProjectId()).listMissedRevocations(record);
      if (!missed.isEmpty()) {
        flaggedWrites.increment();
        logger.warn(
            "Write after revocation: project={}, user={}, site={}, reason={}",
            CatalogNames.formatFullName(view.requireProject(record.getProjectId())),
            record.getActor().getLogin(),
            record.getOrigin(),
            missed.getFirst().getReason());
      }
    } catch (RefusedException e) {
      logger.warn(
          "A record was not checked for revocations: projectId={}, cause={}",
          record.getProjectId(),
          e.getMessage());
    }
  }
}
