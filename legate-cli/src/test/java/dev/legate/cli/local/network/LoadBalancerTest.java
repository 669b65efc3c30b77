package dev.legate.cli.local.network;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class LoadBalancerTest {
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress(getLoopbackAddress(), 0);

  private final List<HttpServer> backends = new ArrayList<>();
  @AutoClose private LoadBalancer balancer;

  @BeforeEach
  void startBalancer() throws IOException {
    startEchoBackend("first", 200);
    startEchoBackend("second", 200);
    startEchoBackend("recovering", 503);
    balancer = LoadBalancer.start(ANY_PORT, backends.stream().map(HttpServer::getAddress).toList());
  }

  @AfterEach
  void stopBackends() {
    backends.forEach(backend -> backend.stop(0));
  }

  @Test
  void spreadsConnectionsOverReadyBackends() {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(sampleBackends()).containsOnly("first", "second"));
  }

  @Test
  void skipsDeadBackendWithoutFailingAConnection() throws Exception {
    backends.getFirst().stop(0);

    assertThat(sampleBackends()).doesNotContain("first");
  }

  @Test
  void relaysBodiesLargerThanSocketBuffers() throws Exception {
    byte[] body = new byte[32 << 20];
    new Random(1).nextBytes(body);

    assertThat(postOnNewConnection(body).body()).isEqualTo(body);
  }

  @ParameterizedTest
  @CsvSource({
    "/git-upload-pack, git/2.39.5, want, true",
    "/git-receive-pack, git/2.39.5, report-status-v2, true",
    "/git-receive-pack, git/2.25.1, report-status, false",
    "/git-receive-pack, JGit/7.1.0, report-status-v2, false",
    "/comments, git/2.39.5, report-status-v2, false",
  })
  void repeatsOnlyReadsAndRecognizedPushes(
      String path, String userAgent, String body, boolean expectsRepeat) {
    AtomicInteger requestCount = new AtomicInteger();
    for (HttpServer backend : backends) {
      backend.createContext(
          "/project",
          exchange -> {
            try (exchange) {
              exchange.getRequestBody().readAllBytes();
              if (requestCount.incrementAndGet() > 1) {
                exchange.sendResponseHeaders(204, -1);
              }
            }
          });
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://localhost:" + balancer.getPort() + "/project" + path))
            .header("User-Agent", userAgent)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();

    try (HttpClient client = HttpClient.newHttpClient()) {
      boolean succeeded =
          client
              .sendAsync(request, HttpResponse.BodyHandlers.discarding())
              .handle((_, failure) -> failure == null)
              .join();

      assertThat(succeeded).isEqualTo(expectsRepeat);
      assertThat(requestCount).hasValue(expectsRepeat ? 2 : 1);
    }
  }

  private List<String> sampleBackends() throws Exception {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < 2 * backends.size(); index++) {
      names.add(postOnNewConnection(new byte[1]).headers().firstValue("Backend").orElseThrow());
    }
    return names;
  }

  private HttpResponse<byte[]> postOnNewConnection(byte[] body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://localhost:" + balancer.getPort() + "/echo"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    }
  }

  private void startEchoBackend(String name, int readinessStatus) throws IOException {
    HttpServer server =
        HttpServer.create(
            ANY_PORT, 0, "/readyz", HttpHandlers.of(readinessStatus, new Headers(), ""));
    server.createContext(
        "/echo",
        exchange -> {
          try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().set("Backend", name);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    backends.add(server);
  }
}
