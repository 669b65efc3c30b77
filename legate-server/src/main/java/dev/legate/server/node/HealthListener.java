package dev.legate.server.node;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * Answers health checks on {@code http.healthPort}, without TLS and on platform threads of its own.
 *
 * <p>On the main port, a check queues behind handshakes and requests. A load balancer then takes a
 * busy node for a frozen one and closes its connections, whose clients make it busier still.
 */
final class HealthListener implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 4;
  private static final long IDLE_TIMEOUT_MILLIS = 5_000;

  private final Server server;
  private final ServerConnector connector;

  /** {@code readiness} must not block. */
  HealthListener(String host, int port, BooleanSupplier readiness) {
    QueuedThreadPool threads = new QueuedThreadPool(MAX_THREAD_COUNT, /* minThreads= */ 1);
    threads.setName("health");
    threads.setReservedThreads(0);
    server = new Server(threads);
    connector = new ServerConnector(server, /* acceptors= */ 0, /* selectors= */ 1);
    connector.setHost(host);
    connector.setPort(port);
    connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    server.addConnector(connector);
    server.setHandler(
        new Handler.Abstract.NonBlocking() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            response.setStatus(computeStatus(request.getHttpURI().getPath(), readiness));
            callback.succeeded();
            return true;
          }
        });
  }

  void start() throws IOException {
    connector.open();
    LifeCycle.start(server);
  }

  int getPort() {
    return connector.getLocalPort();
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }

  private static int computeStatus(String path, BooleanSupplier readiness) {
    return switch (path) {
      case HealthRoutes.LIVENESS_PATH -> HttpStatus.OK_200;
      case HealthRoutes.READINESS_PATH ->
          readiness.getAsBoolean() ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503;
      case null, default -> HttpStatus.NOT_FOUND_404;
    };
  }
}
