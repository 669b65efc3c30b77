package dev.legate.server.http;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.Federation;
import dev.legate.federation.failover.PrimaryRelay;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import dev.legate.storage.admission.RequestKind;
import dev.legate.storage.io.Spool;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Passes the requests that this site cannot serve to the primary. */
final class PrimaryProxy {
  static final RpcMethod<ProxyRequestPart, ProxyResponsePart> METHOD =
      RpcMethod.streaming(
              "legate.Http/ExchangeForReplica",
              ProxyRequestPart.getDefaultInstance(),
              ProxyResponsePart.getDefaultInstance())
          .allowOtherSites();

  /** Routes for data of which each site has its own, so that the primary's would be wrong. */
  private static final Pattern SITE_LOCAL_PATH = Pattern.compile("/(hooks|outbox|drafts?)(/|$)");

  /** Routes that can show drafts, which the primary keeps for the users of a read-only copy. */
  private static final Pattern DRAFT_PATH = Pattern.compile("/(reviews|pull)(/|$)");

  /** Outlasts the restart of a node of the primary, and the news of a switchover. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Federation federation;
  private final RelayedKeys keys;
  private final Supplier<Spool> spools;
  private final Duration idleTimeout;

  PrimaryProxy(
      Federation federation, RelayedKeys keys, Supplier<Spool> spools, Duration idleTimeout) {
    this.federation = federation;
    this.keys = keys;
    this.spools = spools;
    this.idleTimeout = idleTimeout;
  }

  /**
   * Has the primary serve {@code request} and returns true, unless this site can. It runs on a node
   * that holds the project.
   */
  boolean forwardUnlessServed(RequestContext request, Route route, boolean isQuery)
      throws IOException {
    long projectId = request.access().projectId();
    if (federation.writesProject(projectId)) {
      if (isRepeatableWrite(request, route, isQuery)) {
        keys.requireOpenElsewhere(request, federation.primary());
      }
      if (!isRepeatableWrite(request, route, isQuery)
          || federation.isPrimary()
          || !keys.needsPrimary(request)) {
        return false;
      }
    } else if (federation.servesProject(projectId)) {
      if (!needsPrimary(request, route, isQuery)) {
        return false;
      }
    } else if (SITE_LOCAL_PATH.matcher(route.path()).find()
        && federation.getSubscriptionMode(projectId) == SubscriptionMode.READ_WRITE) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s has yet to receive %s from the other sites; try again"
              .formatted(federation.site(), request.access().fullName()));
    } else if (isRepeatableWrite(request, route, isQuery)
        && federation.primaryRelay().mayBeOrphan(projectId, request.requestId())) {
      throw new OutcomeUnknownException(
          "an earlier attempt of this request took effect before %s was sealed, and may await its rescue; try again"
              .formatted(federation.site()));
    }
    forward(request, route, isQuery);
    return true;
  }

  /**
   * Like {@link #forwardUnlessServed}, for a route that runs on any node. Its writes can also
   * change the project, as a new default branch does.
   */
  boolean forwardMetadataWrite(RequestContext request, Route route) throws IOException {
    if (!route.isWrite()
        || federation.getSubscriptionMode(request.access().projectId())
            == SubscriptionMode.READ_WRITE) {
      if (isRepeatableWrite(request, route, /* isQuery= */ false)) {
        keys.requireOpenElsewhere(request, federation.primary());
      }
      return false;
    }
    forward(request, route, /* isQuery= */ false);
    return true;
  }

  /** Returns whether a read-only copy cannot answer {@code request}. */
  private boolean needsPrimary(RequestContext request, Route route, boolean isQuery) {
    if (route.client() == Route.Client.GIT) {
      // A batch only lists the transfers that follow.
      return route.classifyRequest(request.http().req()) == RequestKind.PUSH
          || !(route.isDownload() || route.path().endsWith("/objects/batch"));
    }
    if (isQuery || route.path().contains("/hooks")) {
      return false;
    }
    return route.isWrite()
        || (DRAFT_PATH.matcher(route.path()).find()
            && federation.isConnected(federation.primary()));
  }

  private static boolean isRepeatableWrite(RequestContext request, Route route, boolean isQuery) {
    return !isQuery
        && route.isWrite()
        && route.client() != Route.Client.GIT
        && request.mayHaveOtherAttempts();
  }

  private void forward(RequestContext request, Route route, boolean isQuery) throws IOException {
    if (!isRepeatableWrite(request, route, isQuery)) {
      exchangeRequest(request, route, isQuery, () -> {}, () -> {});
      return;
    }
    boolean isRepeat = keys.admitAttempt(request, federation.primaryRelay(), federation.primary());
    AtomicReference<String> callee = new AtomicReference<>("");
    try {
      exchangeRequest(
          request,
          route,
          isQuery,
          () -> {
            String primary = federation.primary();
            // The primary can have changed during the retries.
            keys.requireOpenElsewhere(request, primary);
            keys.storeKey(request, primary);
            callee.set(primary);
          },
          () -> keys.storeClosedKey(request, requireNonNull(callee.get())));
    } catch (RefusedException e) {
      if (isRepeat) {
        throw new OutcomeUnknownException(
            "an earlier attempt of this request may have taken effect: " + e.getMessage(), e);
      }
      // This refusal is not stored, and an erased copy may have applied another attempt.
      throw e.getCode() == Code.SITE_DISCONNECTED
          ? new RefusedException(Code.UNAVAILABLE, e.getRefusal().getMessage())
          : e;
    }
  }

  private void exchangeRequest(
      RequestContext request,
      Route route,
      boolean isQuery,
      Runnable beforeSend,
      Runnable beforeStoredOutcome)
      throws IOException {
    long projectId = request.access().projectId();
    boolean isWrite = !isQuery && !route.isDownload();
    PrimaryRelay relay = federation.primaryRelay();
    request.task().releaseSlot();
    try (ProxyExchange exchange =
        new ProxyExchange(
            request, route, projectId, idleTimeout, spools, RpcChannel.OTHER_SITE_WINDOW_BYTES)) {
      exchange.targetPrimary(
          federation.site(), outcome -> relay.catchUp(projectId, outcome, isWrite));
      exchange.runBeforeStoredOutcome(beforeStoredOutcome);
      Deadline deadline = Deadline.after(RETRY_TIMEOUT);
      while (!trySend(exchange, route, projectId, beforeSend)) {
        if (deadline.isExpired()) {
          throw new RefusedException(
              Code.UNAVAILABLE,
              "%s, and %s did not take the request; try again"
                  .formatted(relay.describeReason(projectId), federation.primary()));
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    } catch (RefusedException e) {
      // Git silently repeats a push, and only the primary knows what became of another copy.
      if (isWrite && route.classifyRequest(request.http().req()) == RequestKind.PUSH) {
        throw new OutcomeUnknownException("outcome unknown: " + e.getMessage(), e);
      }
      throw e;
    } catch (RpcException e) {
      String message =
          "the link to %s failed while it served the request".formatted(federation.primary());
      throw isWrite
          ? new OutcomeUnknownException("outcome unknown: " + message, e)
          : new RefusedException(Code.UNAVAILABLE, message);
    }
  }

  private boolean trySend(ProxyExchange exchange, Route route, long projectId, Runnable beforeSend)
      throws IOException {
    boolean isTransfer = route.client() == Route.Client.GIT && !route.path().endsWith("/info/refs");
    try (RpcStream<ProxyRequestPart, ProxyResponsePart> stream =
        federation.primaryRelay().openStream(projectId, METHOD, isTransfer)) {
      beforeSend.run();
      return exchange.trySend(stream, () -> true);
    }
  }
}
