package dev.legate.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.RevocationDelivery;
import dev.legate.server.proto.ProxyAttempt;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.ClientStalledException;
import dev.legate.storage.admission.RequestKind;
import dev.legate.storage.admission.Task;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.EofException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Takes every request through admission, the handler, error mapping, the log and the metrics. */
final class Dispatcher {
  private static final Logger logger = LoggerFactory.getLogger(Dispatcher.class);

  /** The status that nginx made customary for a request whose client went away. */
  private static final int CLIENT_CLOSED_REQUEST = 499;

  /** The thread of a request, its headers and Jetty's buffers. */
  private static final int TRANSPORT_BYTES = 96 << 10;

  /** A message can quote the request, and is sent after the request's memory is released. */
  private static final int MAX_ERROR_MESSAGE_LENGTH = 16_000;

  /** Checking a connection takes several system calls. */
  private static final Duration MIN_ABANDONED_WAIT = Duration.ofSeconds(1);

  private record TimerKey(String method, String path, int status) {}

  private final HttpConfig config;
  private final AccessControl accessControl;
  private final RefusedKeys refusedKeys;
  private final SiteLog cluster;
  private final NodeProxy proxy;
  private final PrimaryProxy primaryProxy;
  private final Admission admission;
  private final EarlyRefusals earlyRefusals;
  private final MeterRegistry meters;
  private final UnreadBodies unreadBodies = new UnreadBodies();
  private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();

  Dispatcher(
      HttpConfig config,
      AccessControl accessControl,
      RefusedKeys refusedKeys,
      SiteLog cluster,
      NodeProxy proxy,
      PrimaryProxy primaryProxy,
      Admission admission,
      EarlyRefusals earlyRefusals,
      MeterRegistry meters) {
    this.config = config;
    this.accessControl = accessControl;
    this.refusedKeys = refusedKeys;
    this.cluster = cluster;
    this.proxy = proxy;
    this.primaryProxy = primaryProxy;
    this.admission = admission;
    this.earlyRefusals = earlyRefusals;
    this.meters = meters;
  }

  void dispatch(Route route, Context http) throws IOException {
    long startNanos = System.nanoTime();
    RequestOrigin origin =
        ProxyReceiver.findOrigin(http.req()).orElseGet(() -> RequestOrigin.of(http.req(), config));
    RequestContext request = new RequestContext(http, origin);
    http.header("X-Request-Id", origin.traceId()).header("X-Content-Type-Options", "nosniff");
    MDC.put("request", origin.traceId());
    // ProxyHttpStream discards the body of a proxied request itself.
    boolean discardsBody = !origin.proxied();
    try {
      if (!route.isWrite()
          && (GoImports.respondIfRequested(request)
              || GerritUrls.redirectIfChange(request)
              || GitReviewRedirects.redirectIfQuery(request))) {
        return;
      }
      accessControl.authorize(route, request);
      try (Task task = startTask(route, request)) {
        request.setTask(task);
        if (route.isDownload() && System.nanoTime() - startNanos > MIN_ABANDONED_WAIT.toNanos()) {
          ClosedConnections.refuseIfClosed(http);
        }
        serve(route, request, origin);
      }
    } catch (IOException | RuntimeException e) {
      HttpError error = HttpError.findExpected(e).orElseGet(() -> toHttpError(route, e));
      if (origin.attempt() == ProxyAttempt.FIRST_ATTEMPT
          && error.status() == 500
          && Throwables.getCausalChain(e).stream().anyMatch(IOException.class::isInstance)) {
        // Another holder may have intact files, and the proxy asks one if the response is aborted.
        http.status(500).res().sendError(-1);
        return;
      }
      // The commands of a push do not have the ID under which a refusal is stored.
      if (origin.attempt() == ProxyAttempt.SECOND_ATTEMPT
          && error.status() != 504
          && (route.client() == Route.Client.GIT || !RefusedKeys.hasStoredRefusal(request))) {
        error = HttpError.findExpected(ProjectHolders.describeLostAttempt(error)).orElseThrow();
      }
      if (error.status() == 503 && !origin.proxied()) {
        // A TCP load balancer can send only a new connection to a healthy node.
        http.header("Connection", "close");
      }
      discardsBody &= error.status() != CLIENT_CLOSED_REQUEST && !http.res().isCommitted();
      respondWithError(route, request, error);
    } finally {
      recordCompletion(route, request, System.nanoTime() - startNanos);
      MDC.remove("request");
    }
    if (discardsBody) {
      unreadBodies.respondAndDiscard(http);
    }
  }

  private Task startTask(Route route, RequestContext request) {
    Optional<String> login = request.findPrincipal().map(Principal::login);
    // An anonymous read has a small, fixed response, and may be a health check.
    if (login.isEmpty() && !route.isWrite()) {
      return Task.UNLIMITED;
    }
    String user = login.orElse("anonymous users");
    RequestKind kind = route.classifyRequest(request.http().req());
    boolean isContinuation = route.client() == Route.Client.GIT && route.isWrite();
    boolean isRefused = true;
    try {
      Task task = admission.startRequest(user, kind, isContinuation, TRANSPORT_BYTES);
      isRefused = false;
      return task;
    } finally {
      if (kind == RequestKind.FETCH) {
        earlyRefusals.recordDecision(request.clientAddress(), user, isContinuation, isRefused);
      }
    }
  }

  private void serve(Route route, RequestContext request, RequestOrigin origin) throws IOException {
    if (route.rule().kind() == AccessRule.Kind.PROJECT_METADATA
        && primaryProxy.forwardMetadataWrite(request, route)) {
      return;
    }
    if (route.rule().kind() == AccessRule.Kind.PROJECT
        && forwardUnlessServedHere(route, request, origin, /* isQuery= */ false)) {
      return;
    }
    if (route.rule().kind() == AccessRule.Kind.PROJECT
        && route.client() != Route.Client.GIT
        && !route.isWrite()) {
      requireCompleteProject(request.access().projectId());
    }
    if (route.client() == Route.Client.GIT) {
      request.task().getWorkingSet().assumeStreaming();
    } else if (route.isWrite()) {
      request.receiveBody();
      request.task().expectWrite();
      // Some operations on sites and nodes write without passing through Federation.
      if (route.rule().kind() == AccessRule.Kind.SITE_ADMIN) {
        request.task().beginWrite();
      }
    }
    request.setForwarder(isQuery -> forwardUnlessServedHere(route, request, origin, isQuery));
    // This needs the body, so it runs only on the node that handles the request.
    accessControl.checkForgery(route, request);
    if (route.isWrite()) {
      handleWrite(route, request);
    } else {
      route.handler().handle(request);
    }
    if (route.client() == Route.Client.API && !route.isWrite()) {
      EntityTags.tagResponse(request.http());
    }
    request.sendBufferedResponse();
  }

  private boolean forwardUnlessServedHere(
      Route route, RequestContext request, RequestOrigin origin, boolean isQuery)
      throws IOException {
    return (origin.needsHolder() && proxy.forwardUnlessLocal(request, route))
        || primaryProxy.forwardUnlessServed(request, route, isQuery);
  }

  /** Only a refusal costs a linearizable read. Git's listing checks its own view. */
  private void requireCompleteProject(long projectId) {
    if (cluster.readStale(projectId, view -> view.log().isInstallingSnapshot())) {
      try (ProjectHandle project = cluster.read(projectId)) {
        project.view().log().requireComplete();
      }
    }
  }

  private void handleWrite(Route route, RequestContext request) throws IOException {
    try {
      refusedKeys.requireNotRefused(route, request);
      List<String> lackingSites =
          RevocationDelivery.runRequest(() -> route.handler().handle(request));
      if (!lackingSites.isEmpty()) {
        UndeliveredRevocations.amendResponse(route, request, lackingSites);
      }
    } catch (RuntimeException e) {
      // Most handlers read after their write, and a read that fails is a refusal.
      if (request.task().hasEffect()
          && e instanceof RefusedException refused
          && (refused.getCode() == Code.UNAVAILABLE || refused.getCode() == Code.OVERLOADED)) {
        throw new OutcomeUnknownException(
            "the request has taken effect at least in part, but then failed: " + e.getMessage(), e);
      }
      HttpError.findExpected(e).ifPresent(error -> refusedKeys.storeRefusal(route, request, error));
      throw e;
    }
    // A handler may write the body of its refusal itself.
    int status = request.http().statusCode();
    if (request.http().res().isCommitted()) {
      return;
    }
    if (status >= 400) {
      refusedKeys.storeRefusal(route, request, new HttpError(status, "", "status " + status));
    } else {
      refusedKeys.storeSuccess(route, request);
    }
  }

  private static void respondWithError(Route route, RequestContext request, HttpError error)
      throws IOException {
    Context http = request.http();
    if (http.res().isCommitted()) {
      // Jetty aborts the connection, so that the client cannot take a partial body for the whole.
      http.res().sendError(-1);
      return;
    }
    http.res().resetBuffer();
    http.res().setContentLengthLong(-1);
    http.status(error.status());
    if (error.status() == 401 && route.client() == Route.Client.GIT) {
      http.header("WWW-Authenticate", "Basic realm=\"Legate\"");
    } else if (error.status() == 429) {
      http.header("Retry-After", "1");
    }
    String message = Ascii.truncate(error.getMessage(), MAX_ERROR_MESSAGE_LENGTH, "...");
    route.errorRenderer().render(request, new HttpError(error.status(), error.code(), message));
  }

  private static HttpError toHttpError(Route route, Exception exception) {
    return switch (exception) {
      case HttpResponseException rejected ->
          new HttpError(rejected.getStatus(), "bad_request", String.valueOf(rejected.getMessage()));
      default -> {
        if (isClientFailure(exception)) {
          yield new HttpError(
              CLIENT_CLOSED_REQUEST, "client_closed", "The client disconnected or stalled");
        }
        logger.error("{} {} failed", route.method().name(), route.path(), exception);
        yield HttpError.internal();
      }
    };
  }

  private static boolean isClientFailure(Exception exception) {
    return Throwables.getCausalChain(exception).stream()
        .anyMatch(cause ->
            cause instanceof EofException
                || cause instanceof ClientStalledException
                || (cause instanceof IOException && cause.getCause() instanceof TimeoutException));
  }

  private void recordCompletion(Route route, RequestContext request, long elapsedNanos) {
    int status = request.http().statusCode();
    timers
        .computeIfAbsent(
            new TimerKey(route.method().name(), route.path(), status), this::createTimer)
        .record(elapsedNanos, NANOSECONDS);
    boolean isChallenge = status == 401 && request.http().header("Authorization") == null;
    if (isChallenge || (route.rule().equals(AccessRule.PUBLIC) && !route.isWrite())) {
      return;
    }
    // The query string is left out because sign-in links carry a secret in it.
    logger
        .atInfo()
        .addKeyValue("method", route.method().name())
        .addKeyValue("path", request.http().path())
        .addKeyValue("status", status)
        .addKeyValue("duration_ms", Duration.ofNanos(elapsedNanos).toMillis())
        .addKeyValue("user", request.findPrincipal().map(principal -> principal.login()).orElse(""))
        .addKeyValue("client", request.clientAddress())
        .log("request");
  }

  private Timer createTimer(TimerKey key) {
    return Timer.builder("legate.http.requests")
        .tags("method", key.method(), "route", key.path(), "status", Integer.toString(key.status()))
        .register(meters);
  }
}
