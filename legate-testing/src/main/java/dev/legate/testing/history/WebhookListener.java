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

/** An HTTP server on loopback that records the {@code push} events of each site. */
final class WebhookListener implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<ProjectKey<String>> hooks = new ArrayList<>();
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
      recorder.addDelivery(
          new Delivery(
              site.name(),
              event.at("/repository/full_name").asText(),
              exchange.getRequestHeaders().getFirst("X-GitHub-Delivery"),
              new RefChange(
                  event.path("ref").asText(),
                  event.path("before").asText(),
                  event.path("after").asText())));
      exchange.sendResponseHeaders(204, -1);
    }
  }
}
