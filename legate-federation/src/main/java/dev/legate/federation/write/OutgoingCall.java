package dev.legate.federation.write;

import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.CallRequest;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.ProjectWatcher;
import dev.legate.federation.stream.EarlyDelivery;
import dev.legate.federation.stream.FileTransfer;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * One call to another site, sent until it is answered. After a send without an answer, every
 * failure is an unknown outcome.
 */
final class OutgoingCall {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** What a request needs besides its body. */
  interface Content {
    Content NONE = new Content() {};

    default List<StoredFile> listFiles() {
      return List.of();
    }

    /** Returns the request to send instead, if {@code responseBody} asks for more content. */
    default Optional<CallRequest> amendRequest(ByteString responseBody) {
      return Optional.empty();
    }
  }

  private final LocalSite site;
  private final SiteLog cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final CallOrdering ordering;
  private final ProjectWatcher watcher;
  private final String callee;
  private final long projectId;
  private final AtomicLong streamProgressCount = new AtomicLong();

  private BooleanSupplier connected = () -> false;
  private volatile Deadline progressDeadline;
  private long missingRecordCount = Long.MAX_VALUE;
  private long mostSentFileBytes;
  private int earlyRecordCount;
  private boolean possiblyExecuted;

  OutgoingCall(
      LocalSite site,
      SiteLog cluster,
      FederationConfig config,
      Scheduler scheduler,
      SiteTransport transport,
      CallOrdering ordering,
      ProjectWatcher watcher,
      String callee,
      long projectId) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.transport = transport;
    this.ordering = ordering;
    this.watcher = watcher;
    this.callee = callee;
    this.projectId = projectId;
    this.progressDeadline = Deadline.after(config.progressTimeout());
  }

  /**
   * Sends {@code request} behind the records of {@code log}, and returns a response that has a
   * body.
   */
  CallResponse send(CallRequest request, LogState log, Content content) {
    try {
      CallResponse response = sendUntilAnswered(request, log, content);
      if (response.hasRefusal()) {
        // The state that caused the refusal, such as a handoff, decides what the caller does next.
        watcher.awaitRecords(projectId, response.getApplied(), connected);
        throw new RefusedException(response.getRefusal());
      }
      return response;
    } catch (RefusedException e) {
      throw toFailure(e);
    }
  }

  /** Waits for records that the callee wrote. The call has had its effect, so it never refuses. */
  void awaitRecords(VersionVector target) {
    possiblyExecuted = true;
    try {
      if (!watcher.awaitRecords(projectId, target, connected)) {
        throw new OutcomeUnknownException(
            "%s accepted the request, but its result has not reached %s"
                .formatted(callee, site.name()));
      }
    } catch (RefusedException e) {
      throw toFailure(e);
    }
  }

  RuntimeException toFailure(RefusedException refused) {
    return possiblyExecuted
        ? new OutcomeUnknownException(
            "%s may have received the request, but %s".formatted(callee, refused.getMessage()),
            refused)
        : refused;
  }

  private CallResponse sendUntilAnswered(CallRequest request, LogState log, Content content) {
    if (!log.getStreamFault().isEmpty()) {
      throw new RefusedException(
          Code.STREAM_FAULT, "the project's replication is stopped: " + log.getStreamFault());
    }
    CallRequest orderedRequest = orderRequest(request.toBuilder(), log);
    while (!progressDeadline.isExpired()) {
      Route route = transport.openRoute(callee, projectId);
      connected = route.link()::isConnected;
      if (orderedRequest.getAfter().equals(log.getApplied())) {
        ordering.expedite(projectId, route.link().peer(), log, this::observeStreamProgress);
      }
      if (trySendFiles(route, content.listFiles())) {
        Optional<CallResponse> response = trySendRequest(route, orderedRequest);
        if (response.filter(CallResponse::hasUncoveredReads).isPresent()) {
          orderedRequest =
              orderRequest(
                  orderedRequest.toBuilder()
                      .mergeCoveredReads(response.orElseThrow().getUncoveredReads()),
                  log);
          continue;
        }
        Optional<CallRequest> amended =
            response
                .filter(CallResponse::hasBody)
                .flatMap(answered -> content.amendRequest(answered.getBody()));
        if (amended.isPresent()) {
          mostSentFileBytes = 0;
          orderedRequest = orderRequest(amended.get().toBuilder(), log);
          continue;
        }
        if (response.isPresent()) {
          return response.get();
        }
      }
      Blocking.sleep(RETRY_DELAY);
    }
    throw new RefusedException(
        Code.UNAVAILABLE,
        "the request to %s made no progress for %d s"
            .formatted(callee, config.progressTimeout().toSeconds()));
  }

  private CallRequest orderRequest(CallRequest.Builder request, LogState log) {
    Optional<EarlyDelivery.Result> early =
        ordering.tryOvertake(projectId, site.topology().getNextHop(callee), log, request.build());
    recordProgress();
    boolean extended = request.hasCoveredReads();
    request.clearCoveredReads();
    if (early.isEmpty()) {
      return request.setAfter(log.getApplied()).build();
    }
    // Keys of new numbers and IDs differ in each trace, so the check ends when it adds no record.
    if (!extended || early.get().recordCount() > earlyRecordCount) {
      request.getCoveredReadsBuilder().addAllHashes(early.get().readKeys());
    }
    earlyRecordCount = early.get().recordCount();
    return request.setAfter(early.get().after()).build();
  }

  /** One large file, such as an LFS object, can take longer than the progress timeout. */
  private void observeStreamProgress(long progressCount) {
    if (streamProgressCount.getAndSet(progressCount) < progressCount) {
      recordProgress();
    }
  }

  private boolean trySendFiles(Route route, List<StoredFile> files) {
    Flow flow = new Flow();
    AtomicLong sentBytes = new AtomicLong();
    try {
      Blocking.await(
          FileTransfer.sendAll(
              cluster,
              scheduler,
              route,
              files,
              byteCount -> {
                // Repeating bytes of an earlier attempt is not progress.
                if (sentBytes.addAndGet(byteCount) > mostSentFileBytes) {
                  mostSentFileBytes = sentBytes.get();
                  recordProgress();
                }
                return route.link().flowControl().acquireLive(flow, byteCount);
              }));
      return true;
    } catch (RpcException | OutcomeUnknownException e) {
      // A file has no effect until a command names it.
      return false;
    } catch (RefusedException e) {
      rethrowUnlessUnavailable(e);
      return false;
    }
  }

  private Optional<CallResponse> trySendRequest(Route route, CallRequest request) {
    try {
      CallResponse response = route.send(SiteCalls.CALL, request);
      if (!response.hasMissingRecordCount()) {
        return Optional.of(response);
      }
      if (response.getMissingRecordCount() < missingRecordCount) {
        missingRecordCount = response.getMissingRecordCount();
        recordProgress();
      }
    } catch (RpcException e) {
      possiblyExecuted |= e.isPossiblyDelivered();
    } catch (OutcomeUnknownException e) {
      possiblyExecuted = true;
    } catch (RefusedException e) {
      rethrowUnlessUnavailable(e);
    }
    return Optional.empty();
  }

  /** One unavailable node says nothing about the other nodes of its site. */
  private static void rethrowUnlessUnavailable(RefusedException refused) {
    if (refused.getCode() != Code.UNAVAILABLE) {
      throw refused;
    }
  }

  private void recordProgress() {
    progressDeadline = Deadline.after(config.progressTimeout());
  }
}
