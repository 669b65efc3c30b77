package dev.legate.server.http;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.RequestKind;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Refuses the first request of a fetch, which has no credentials yet, if it comes from one of the
 * {@link RefusedAddresses}. A challenge and a refusal by the {@link Dispatcher} together cost a
 * quarter of a fetch, so at five times its capacity a node would do nothing else.
 */
final class EarlyRefusals extends Handler.Wrapper {
  private static final String MESSAGE = RequestKind.FETCH.describeOverload() + "\n";

  private static final double MIN_FILL = 0.25;

  /** Keeps the slots busy, and is too short for the queue to refuse anything itself. */
  private static final double MAX_FILL = 0.6;

  private static final Duration BACKLOG_HOLD_TIME = Duration.ofMillis(500);

  private final HttpConfig config;
  private final IntToDoubleFunction queueFill;
  private final RefusedAddresses addresses = new RefusedAddresses();
  private final Counter refusals;

  /** Fetches that have passed, and have yet to reach the queue with their credentials. */
  private final AtomicInteger challengeCount = new AtomicInteger();

  private volatile Deadline backlogEnd = Deadline.after(Duration.ZERO);

  /** {@code queueFill} is {@link Admission#computeQueueFill} for fetches. */
  EarlyRefusals(HttpConfig config, IntToDoubleFunction queueFill, MeterRegistry meters) {
    this.config = config;
    this.queueFill = queueFill;
    refusals = meters.counter("legate.cpu.refusals");
  }

  /** Takes the decision of {@link Admission} on an authenticated fetch. */
  void recordDecision(String address, String user, boolean isContinuation, boolean isRefused) {
    if (!isContinuation) {
      challengeCount.updateAndGet(count -> Math.max(0, count - 1));
    }
    if (queueFill.applyAsDouble(0) >= MIN_FILL) {
      backlogEnd = Deadline.after(BACKLOG_HOLD_TIME);
      addresses.recordUser(address, user, isRefused);
    }
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    if (!isRefused(request)) {
      return super.handle(request, response, callback);
    }
    refusals.increment();
    response.setStatus(HttpStatus.TOO_MANY_REQUESTS_429);
    response.getHeaders().put(HttpHeader.RETRY_AFTER, 1).put(HttpHeader.CONTENT_TYPE, "text/plain");
    Content.Sink.write(response, /* last= */ true, MESSAGE, callback);
    return true;
  }

  private boolean isRefused(Request request) {
    if (backlogEnd.isExpired()) {
      challengeCount.set(0);
      return false;
    }
    if (!"service=git-upload-pack".equals(request.getHttpURI().getQuery())
        || request.getHeaders().contains(HttpHeader.AUTHORIZATION)
        || !addresses.contains(RequestOrigin.resolveAddress(request, config))) {
      return false;
    }
    if (queueFill.applyAsDouble(challengeCount.get()) >= MAX_FILL) {
      return true;
    }
    challengeCount.incrementAndGet();
    return false;
  }
}
