package dev.legate.federation.write;

import com.google.common.collect.Sets;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.RepeatableIds;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.Attempt;
import dev.legate.federation.proto.CallRequest;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.ProjectWatcher;
import dev.legate.federation.site.Tasks;
import dev.legate.federation.stream.EarlyDelivery;
import dev.legate.federation.stream.FileTransfer;
import dev.legate.federation.stream.StreamScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call to another site. It ends as refused only if every attempt was
 * definitively refused; after an attempt without an answer, every failure is an unknown outcome.
 */
final class OutgoingCall {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** With these codes the callee has not evaluated the request. */
  private static final Set<Code> TRANSIENT_CODES =
      Sets.immutableEnumSet(Code.UNAVAILABLE, Code.OVERLOADED);

  private final LocalSite site;
  private final SiteTransport transport;
  private final StreamScheduler streams;
  private final EarlyDelivery earlyDelivery;
  private final ProjectWatcher watcher;
  private final AttemptTracker attempts;
  private final String callee;
  private final long projectId;

  /** The attempt that this call passes on, or empty. */
  private final String parentAttemptId;

  private BooleanSupplier connected = () -> false;
  private Deadline progressDeadline;
  private long missingRecordCount = Long.MAX_VALUE;
  private long mostSentFileBytes;
  private boolean possiblyExecuted;

  /** Set while {@link AttemptTracker} holds this call as unanswered. */
  private @Nullable Attempt attempt;

  OutgoingCall(
      LocalSite site,
      SiteTransport transport,
      StreamScheduler streams,
      EarlyDelivery earlyDelivery,
      ProjectWatcher watcher,
      AttemptTracker attempts,
      String callee,
      long projectId,
      String parentAttemptId) {
    this.site = site;
    this.transport = transport;
    this.streams = streams;
    this.earlyDelivery = earlyDelivery;
    this.watcher = watcher;
    this.attempts = attempts;
    this.callee = callee;
    this.projectId = projectId;
    this.parentAttemptId = parentAttemptId;
    this.progressDeadline = Deadline.after(site.config().progressTimeout());
  }

  /** Sends {@code files} and then {@code request}, and returns a response that has a body. */
  CallResponse send(CallRequest request, List<StoredFile> files) {
    try {
      CallResponse response = sendUntilAnswered(request, files);
      if (response.hasRefusal()) {
        // The state that caused the refusal, such as a handoff, decides what the caller does next.
        boolean current = watcher.awaitRecords(projectId, response.getApplied(), connected);
        if (current
            && !possiblyExecuted
            && !TRANSIENT_CODES.contains(response.getRefusal().getCode())) {
          endAttempt(/* answered= */ true);
        }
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
      // In the background, because the record itself answers a repeat from now on.
      if (attempt != null) {
        site.tasks().start("end an attempt", () -> endAttempt(/* answered= */ true));
      }
    } catch (RefusedException e) {
      throw toFailure(e);
    }
  }

  RuntimeException toFailure(RefusedException refused) {
    if (!possiblyExecuted) {
      endAttempt(/* answered= */ false);
    }
    return possiblyExecuted
        ? new OutcomeUnknownException(
            "%s may have received the request, but %s".formatted(callee, refused.getMessage()),
            refused)
        : refused;
  }

  private CallRequest addAttempt(CallRequest request) {
    String requestId = request.getAttempt().getRequestId();
    if (!RepeatableIds.isRepeatable(requestId)) {
      return request;
    }
    if (attempt == null) {
      attempt =
          attempts.beginAttempt(
              projectId, requestId, site.topology().getNextHop(callee), parentAttemptId);
    }
    return request.toBuilder().setAttempt(attempt).build();
  }

  private void endAttempt(boolean answered) {
    if (attempt != null) {
      attempts.endAttempt(projectId, attempt, answered);
      attempt = null;
    }
  }

  private CallResponse sendUntilAnswered(CallRequest request, List<StoredFile> files) {
    LogState log = site.read(projectId, view -> view.log().state());
    if (!log.getStreamFault().isEmpty()) {
      throw new RefusedException(
          Code.STREAM_FAULT, "the project's replication is stopped: " + log.getStreamFault());
    }
    VersionVector required =
        earlyDelivery.deliverAhead(
            projectId, site.topology().getNextHop(callee), log, request.getSubjectsList());
    CallRequest orderedRequest = request.toBuilder().setAfter(required).build();
    recordProgress();
    while (!progressDeadline.isExpired()) {
      Route route = transport.openRoute(callee, projectId);
      connected = route.link()::isConnected;
      if (required.equals(log.getApplied())) {
        streams.expedite(projectId, route.link().peer(), log);
      }
      if (trySendFiles(route, files)) {
        Optional<CallResponse> response = trySendRequest(route, addAttempt(orderedRequest));
        if (response.isPresent()) {
          return response.get();
        }
      }
      Tasks.sleep(RETRY_DELAY);
    }
    throw new RefusedException(
        Code.UNAVAILABLE,
        "the request to %s made no progress for %d s"
            .formatted(callee, site.config().progressTimeout().toSeconds()));
  }

  private boolean trySendFiles(Route route, List<StoredFile> files) {
    Flow flow = new Flow();
    AtomicLong sentBytes = new AtomicLong();
    try {
      Tasks.await(
          FileTransfer.sendAll(
              site,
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
    progressDeadline = Deadline.after(site.config().progressTimeout());
  }
}
