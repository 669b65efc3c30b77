package dev.legate.federation.write;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.ProjectWatcher;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for the records that the reply of another site names. */
final class ReplyRecords {
  private static final SiteMethod<Empty, Int64Value> READ_PROGRESS =
      new SiteMethod<>("ReadStreamProgress", Empty.parser(), Int64Value.parser());

  private static final Logger logger = LoggerFactory.getLogger(ReplyRecords.class);

  private final Duration progressTimeout;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final ProjectWatcher watcher;

  ReplyRecords(
      FederationConfig config,
      Scheduler scheduler,
      SiteTransport transport,
      CallOrdering ordering,
      ProjectWatcher watcher) {
    this.progressTimeout = config.progressTimeout();
    this.scheduler = scheduler;
    this.transport = transport;
    this.watcher = watcher;
    transport.register(
        READ_PROGRESS,
        SiteTransport.Callers.PEERS,
        (sender, projectId, _) -> Int64Value.of(ordering.readProgressCount(projectId, sender)));
  }

  /**
   * Waits for all records of {@code target} for as long as they or their files keep arriving.
   *
   * @param progressListener gets the count of the callee's stream whenever it has grown
   * @return false if neither did for the progress timeout, or if {@code connected} became false
   */
  boolean awaitRecords(
      String callee,
      long projectId,
      VersionVector target,
      BooleanSupplier connected,
      LongConsumer progressListener) {
    AtomicLong lastProgressCount = new AtomicLong(Long.MAX_VALUE);
    AtomicBoolean hasStreamAdvanced = new AtomicBoolean();
    LongConsumer observer =
        count -> {
          if (lastProgressCount.getAndSet(count) < count) {
            hasStreamAdvanced.set(true);
            progressListener.accept(count);
          }
        };
    Deadline deadline = Deadline.after(progressTimeout);
    long missingCount = watcher.countMissing(projectId, target);
    while (missingCount > 0) {
      long previousCount = missingCount;
      watcher.awaitCondition(
          projectId,
          Comparators.min(progressTimeout.dividedBy(4), deadline.getRemaining()),
          view ->
              ProjectWatcher.countMissing(view, target) < previousCount
                  || !connected.getAsBoolean());
      missingCount = watcher.countMissing(projectId, target);
      if (missingCount >= previousCount && !connected.getAsBoolean()) {
        return false;
      }
      if (hasStreamAdvanced.getAndSet(false) || missingCount < previousCount) {
        deadline = Deadline.after(progressTimeout);
      } else if (deadline.isExpired()) {
        return false;
      }
      if (missingCount >= previousCount) {
        // In the background, so that a node that does not answer cannot prolong the wait.
        scheduler.start(
            "read a stream's progress", () -> pollProgress(callee, projectId, observer));
      }
    }
    return true;
  }

  /** Gives the records of {@code target} a limited time, however much else is ahead of them. */
  void awaitBriefly(long projectId, VersionVector target, BooleanSupplier connected) {
    watcher.awaitCondition(
        projectId,
        progressTimeout.dividedBy(2),
        view -> ProjectWatcher.countMissing(view, target) == 0 || !connected.getAsBoolean());
  }

  private void pollProgress(String callee, long projectId, LongConsumer observer) {
    try {
      long count =
          transport
              .openRoute(callee, projectId)
              .send(READ_PROGRESS, Empty.getDefaultInstance())
              .getValue();
      observer.accept(count);
    } catch (RpcException | RefusedException | OutcomeUnknownException e) {
      logger.debug("{} did not report the stream's progress: projectId={}", callee, projectId, e);
    }
  }
}
