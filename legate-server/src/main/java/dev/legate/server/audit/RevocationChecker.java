package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.LogFollower;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Revocation;
import dev.legate.federation.Federation;
import dev.legate.server.audit.proto.FlaggedWrite;
import dev.legate.storage.admission.Admission;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At the primary, checks the logs of the shards that this node leads, and fills {@link
 * FlaggedWrites}.
 */
final class RevocationChecker {
  private static final Logger logger = LoggerFactory.getLogger(RevocationChecker.class);

  /** Without a flagged write, progress is stored this rarely. A new leader repeats the rest. */
  private static final int RECORDS_PER_BATCH = 1000;

  private static final int MAX_WRITES_PER_BATCH = 20;

  /** The project's own log lists all changes. */
  private static final int MAX_CHANGES_PER_WRITE = 20;

  private final SiteCluster cluster;
  private final Federation federation;
  private final FlaggedWrites index;
  private final FailureIsolator isolator;
  private final LogFollower follower;
  private final Counter flaggedCount;
  private final Map<Long, Long> checkedPositions = new HashMap<>();

  private record LogPosition(long projectId, long position) {}

  RevocationChecker(
      SiteCluster cluster,
      Federation federation,
      FlaggedWrites index,
      Admission admission,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.index = index;
    this.isolator = new FailureIsolator("audit", meters);
    this.follower = new LogFollower(cluster, isolator, admission.newJob("audit", Double.MAX_VALUE));
    this.flaggedCount = meters.counter("legate.audit.flagged.writes");
  }

  void checkNewRecords() {
    if (!cluster.isReady() || !federation.isPrimary()) {
      return;
    }
    // A restored primary may lack revocations until it has recovered.
    federation.requireReadable();
    follower.readChangedProjects(this::checkBatch);
    if (cluster.isLeader(SiteCluster.METADATA_SHARD_ID)) {
      // The catalog's log has the replicas' settings, such as webhooks.
      ProjectView catalog = cluster.catalog();
      checkBatch(new CatalogView(catalog), catalog);
      index.trimExpiredWrites();
    }
  }

  /** Returns whether the batch reached the end of the log. */
  @CanIgnoreReturnValue
  private boolean checkBatch(CatalogView catalog, ProjectView project) {
    long projectId = project.projectId();
    LogState log = project.log().state();
    long storedPosition = index.getCheckedPosition(projectId);
    long start =
        Longs.max(
            storedPosition, log.getTrimmedPosition(), checkedPositions.getOrDefault(projectId, 0L));
    ConcurrentWrites concurrentWrites = new ConcurrentWrites(cluster.catalog());
    RevokedWrites revokedWrites = new RevokedWrites(catalog, concurrentWrites);
    Map<String, LocalMutation> boundsByKey = new HashMap<>();
    List<FlaggedWrite> writes = new ArrayList<>();
    AtomicLong position = new AtomicLong(start);
    AtomicInteger revokedCount = new AtomicInteger();
    project
        .log()
        .scan(
            start + 1,
            logged -> {
              FailureIsolator.Result result =
                  isolator.runTask(
                      new LogPosition(projectId, logged.position()),
                      () -> {
                        List<Revocation> missed =
                            revokedWrites.listMissedRevocations(logged.record(), logged.arrival());
                        concurrentWrites
                            .planPublication(logged.record(), logged.arrival(), missed)
                            .ifPresent(bound -> boundsByKey.putIfAbsent(bound.getKey(), bound));
                        if (!AuditEntries.listFlags(logged.record(), missed).isEmpty()) {
                          writes.add(describeWrite(catalog, project, logged.record(), missed));
                        }
                        if (!missed.isEmpty()) {
                          logRevokedWrite(catalog, logged.record(), missed.getFirst());
                          revokedCount.incrementAndGet();
                        }
                      });
              if (result == FailureIsolator.Result.POSTPONED) {
                return false;
              }
              position.set(logged.position());
              return logged.position() < start + RECORDS_PER_BATCH
                  && writes.size() < MAX_WRITES_PER_BATCH;
            });
    boundsByKey.values().forEach(this::publishBound);
    if (!writes.isEmpty() || position.get() >= storedPosition + RECORDS_PER_BATCH) {
      index.appendWrites(projectId, storedPosition, position.get(), writes);
      flaggedCount.increment(revokedCount.get());
    }
    checkedPositions.put(projectId, position.get());
    return position.get() >= log.getPosition();
  }

  private void publishBound(LocalMutation bound) {
    CommandResult result =
        federation.execute(
            Command.newBuilder().setProjectId(CATALOG_ID).setWriteSetting(bound).build());
    // After a conflict, an earlier record is already the bound.
    if (result.getRefusal().getCode() != Code.CONFLICT) {
      requireAccepted(result);
    }
  }

  private static void logRevokedWrite(
      CatalogView catalog, ProjectRecord record, Revocation missed) {
    logger.warn(
        "Write after revocation: project={}, user={}, site={}, reason={}",
        catalog
            .findProject(RevokedWrites.getResourceId(record))
            .map(CatalogNames::formatFullName)
            .orElse("none"),
        record.getActor().getLogin(),
        record.getOrigin(),
        missed.getReason());
  }

  private static FlaggedWrite describeWrite(
      CatalogView catalog, ProjectView project, ProjectRecord record, List<Revocation> missed) {
    List<Change> changes = record.getChangesList().stream().limit(MAX_CHANGES_PER_WRITE).toList();
    ObjectNode entry = new AuditEntries(catalog, project).renderEntry(record, changes, missed);
    return FlaggedWrite.newBuilder()
        .setProjectId(RevokedWrites.getResourceId(record))
        .setActor(record.getActor().getLogin())
        .setEntry(entry.put("truncated", changes.size() < record.getChangesCount()).toString())
        .build();
  }
}
