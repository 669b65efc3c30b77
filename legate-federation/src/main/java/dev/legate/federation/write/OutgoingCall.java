package dev.legate.federation.write;

import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Refusal.Detail;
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
import dev.legate.federation.stream.EarlyDelivery;
import dev.legate.federation.stream.FileTransfer;
import dev.legate.federation.write.RelayProgress.Direction;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call to another site. It keeps its progress between sends, which {@link
 * dev.legate.core.routing.Routing} repeats.
 */
final class OutgoingCall {
  private static final Logger logger = LoggerFactory.getLogger(OutgoingCall.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final LocalSite site;
  private final SiteLog cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final CallOrdering ordering;
  private final ReplyRecords replyRecords;
  private final RelayProgress relayProgress;
  private final String callee;
  private final String requestId;
  private final long projectId;
  private final LogState log;
  private final AtomicLong streamProgressCount = new AtomicLong();

  private BooleanSupplier connected = () -> false;
  private volatile Deadline progressDeadline;
  private long missingRecordCount = Long.MAX_VALUE;
  private long mostSentFileBytes;
  private long mostRelayProgress;
  private int earlyRecordCount;
  private CallRequest request;

  /** The route of the latest send, if that got no answer. */
  private Optional<Route> unansweredRoute = Optional.empty();

  /** The callee runs {@code request} after the records of {@code log} that it depends on. */
  OutgoingCall(
      LocalSite site,
      SiteLog cluster,
      FederationConfig config,
      Scheduler scheduler,
      SiteTransport transport,
      CallOrdering ordering,
      ReplyRecords replyRecords,
      RelayProgress relayProgress,
      long projectId,
      CallRequest request,
      LogState log) {
    if (!log.getStreamFault().isEmpty()) {
      throw new RefusedException(
          Code.STREAM_FAULT, "the project's replication is stopped: " + log.getStreamFault());
    }
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.transport = transport;
    this.ordering = ordering;
    this.replyRecords = replyRecords;
    this.relayProgress = relayProgress;
    this.callee = request.getCallee();
    this.requestId = request.getAttempt().getRequestId();
    this.projectId = projectId;
    this.log = log;
    this.progressDeadline = Deadline.after(config.progressTimeout());
    this.request = orderRequest(request.toBuilder());
  }

  /** Returns the refusal after which a routing sends the call again. */
  static RefusedException requestResend(Detail cause) {
    return new RefusedException(
        Refusal.newBuilder()
            .setCode(Code.UNAVAILABLE)
            .setDetail(cause)
            .setMessage("the call must be sent again")
            .build());
  }

  /**
   * Sends {@code files} and the request once. Returns a response with a body, or throws a refusal,
   * which may be {@link #requestResend}.
   *
   * @param isFinal selects the refusals that the caller only reports, without reading their cause
   */
  CallResponse sendRequest(List<StoredFile> files, Predicate<Refusal> isFinal) {
    if (progressDeadline.isExpired() && !awaitRelay(files)) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "the request to %s made no progress for %d s"
              .formatted(callee, config.progressTimeout().toSeconds()));
    }
    unansweredRoute = Optional.empty();
    Route route = transport.openRoute(callee, projectId);
    connected = route.link()::isConnected;
    if (request.getAfter().equals(log.getApplied())) {
      ordering.expedite(projectId, route.link().peer(), log, this::observeStreamProgress);
    }
    CallResponse response = exchangeMessages(route, files);
    if (response.hasMissingRecordCount()) {
      if (response.getMissingRecordCount() < missingRecordCount) {
        missingRecordCount = response.getMissingRecordCount();
        recordProgress();
      }
      throw requestResend(Detail.NOT_EXECUTED);
    }
    if (response.hasUncoveredReads()) {
      request = orderRequest(request.toBuilder().mergeCoveredReads(response.getUncoveredReads()));
      throw requestResend(Detail.NOT_EXECUTED);
    }
    if (response.hasRefusal()) {
      // The state that caused the refusal, such as a handoff, decides what the caller does next.
      if (isFinal.test(response.getRefusal())) {
        replyRecords.awaitBriefly(projectId, response.getApplied(), connected);
      } else {
        boolean _ = tryAwaitRecords(response.getApplied());
      }
      throw new RefusedException(response.getRefusal());
    }
    return response;
  }

  void replaceRequest(CallRequest replacement) {
    mostSentFileBytes = 0;
    request = orderRequest(replacement.toBuilder());
  }

  /** Waits for records that the callee wrote. The call has had its effect, so it never refuses. */
  void awaitRecords(VersionVector target) {
    String failure =
        "%s accepted the request, but its result has not reached %s".formatted(callee, site.name());
    try {
      if (!tryAwaitRecords(target)) {
        throw new OutcomeUnknownException(failure);
      }
    } catch (RefusedException e) {
      throw new OutcomeUnknownException(failure, e);
    }
  }

  private boolean tryAwaitRecords(VersionVector target) {
    return replyRecords.awaitRecords(
        callee,
        projectId,
        target,
        () -> connected.getAsBoolean() && !(request.getReplyOnly() && isCopyErased()),
        count ->
            relayProgress.recordStreamProgress(projectId, requestId, Direction.FROM_CALLEE, count));
  }

  /** An erased copy receives no records. */
  private boolean isCopyErased() {
    return cluster.readStale(
        projectId, view -> view.log().state().getErasure() != LogState.Erasure.NOT_ERASED);
  }

  private CallRequest orderRequest(CallRequest.Builder request) {
    if (request.getReplyOnly()) {
      return ordering.addLocalReads(projectId, request.build());
    }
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
    long previousCount = streamProgressCount.getAndSet(progressCount);
    if (previousCount < progressCount) {
      recordProgress();
      // Most calls end before a second observation, and need no entry.
      if (previousCount > 0) {
        relayProgress.recordStreamProgress(
            projectId, requestId, Direction.TO_CALLEE, progressCount);
      }
    }
  }

  private CallResponse exchangeMessages(Route route, List<StoredFile> files) {
    // A file has no effect until a command names it.
    boolean possiblyExecuted = false;
    try {
      sendFiles(route, files);
      possiblyExecuted = true;
      return route.send(SiteCalls.CALL, request);
    } catch (RpcException e) {
      unansweredRoute = Optional.of(route);
      throw backOff(possiblyExecuted && e.isPossiblyDelivered());
    } catch (OutcomeUnknownException e) {
      unansweredRoute = Optional.of(route);
      throw backOff(possiblyExecuted);
    } catch (UncheckedIOException e) {
      if (possiblyExecuted) {
        throw e;
      }
      logger.warn("Cannot send a file: projectId={}, callee={}", projectId, callee, e);
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s could not send the upload to %s; try again".formatted(site.name(), callee));
    } catch (RefusedException e) {
      // One unavailable node says nothing about the other nodes of its site.
      throw e.getCode() == Code.UNAVAILABLE ? backOff(/* possiblyExecuted= */ false) : e;
    }
  }

  /**
   * The primary passes the call on to another replica within its RPC, which that can outlast.
   * Returns whether that has made progress.
   */
  private boolean awaitRelay(List<StoredFile> files) {
    if (site.topology().isPrimary() || unansweredRoute.isEmpty()) {
      return false;
    }
    Route route = unansweredRoute.get();
    long initialProgress = mostRelayProgress;
    for (long progress;
        (progress = RelayProgress.readProgress(route, requestId, files)) > mostRelayProgress; ) {
      mostRelayProgress = progress;
      recordProgress();
      Blocking.sleep(config.progressTimeout().dividedBy(4));
    }
    return mostRelayProgress > initialProgress;
  }

  private static RefusedException backOff(boolean possiblyExecuted) {
    Blocking.sleep(RETRY_DELAY);
    return requestResend(possiblyExecuted ? Detail.REPLY_LOST : Detail.NOT_EXECUTED);
  }

  private void sendFiles(Route route, List<StoredFile> files) {
    try {
      // No record of this site names these files, so a move of the project does not copy them.
      for (StoredFile file : files) {
        cluster.getObjects(projectId).files().linkFromOtherShard(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Flow flow = new Flow();
    AtomicLong sentBytes = new AtomicLong();
    Blocking.await(
        FileTransfer.sendAll(
            cluster,
            scheduler,
            route.withPriority(files.stream().mapToLong(StoredFile::getSize).sum()),
            files,
            byteCount -> {
              // Repeating bytes of an earlier attempt is not progress.
              if (sentBytes.addAndGet(byteCount) > mostSentFileBytes) {
                mostSentFileBytes = sentBytes.get();
                recordProgress();
              }
              return route.link().flowControl().acquireLive(flow, byteCount);
            },
            (sha256, offset) -> relayProgress.recordStoredBytes(projectId, sha256, offset)));
  }

  private void recordProgress() {
    progressDeadline = Deadline.after(config.progressTimeout());
  }
}
