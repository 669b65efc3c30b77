package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** An HTTP server on loopback that records the {@code push} events of each site. */
final class WebhookListener implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The requests that a restarting receiver fails. The next one may carry a later event. */
  private static final int OUTAGE_ATTEMPT_COUNT = 6;

  private final List<ProjectKey<String>> hooks = new ArrayList<>();

  /**
   * The delivery that meets the one outage of a receiver, during which its hook gets status 500.
   */
  private @Nullable Delivery firstDelivery;

  private int outageRequestCount;
  private final HttpServer server;
  private final Recorder recorder;

  WebhookListener(Recorder recorder) throws IOException {
    this.recorder = recorder;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    // A paused node must not block the requests of the others.
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  void createHooks(Workspace workspace) {
    for (TestSite site : workspace.cluster().sites()) {
      server.createContext("/" + site.name(), exchange -> recordDelivery(site, exchange));
      String url = "http://127.0.0.1:%d/%s".formatted(server.getAddress().getPort(), site.name());
      for (TestProject project : workspace.projects()) {
        site.api(workspace.author())
            .post(
                project.apiPath("/hooks"),
                Map.of("events", List.of("push"), "config", Map.of("url", url)));
        hooks.add(new ProjectKey<>(project.fullName(), site.name()));
      }
    }
  }

  List<ProjectKey<String>> getHooks() {
    return List.copyOf(hooks);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void recordDelivery(TestSite site, HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode event = JSON.readTree(exchange.getRequestBody());
      Delivery delivery =
          new Delivery(
              site.name(),
              event.at("/repository/full_name").asText(),
              exchange.getRequestHeaders().getFirst("X-GitHub-Delivery"),
              new RefChange(
                  event.path("ref").asText(),
                  event.path("before").asText(),
                  event.path("after").asText()));
      boolean isAccepted = acceptDelivery(delivery);
      if (isAccepted) {
        recorder.addDelivery(delivery);
      }
      exchange.sendResponseHeaders(isAccepted ? 204 : 500, -1);
    }
  }

  private synchronized boolean acceptDelivery(Delivery delivery) {
    if (firstDelivery == null) {
      firstDelivery = delivery;
    }
    return !delivery.site().equals(firstDelivery.site())
        || !delivery.project().equals(firstDelivery.project())
        || ++outageRequestCount > OUTAGE_ATTEMPT_COUNT;
  }
}
