package dev.legate.cli.client;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestClientTest {
  private HttpServer server;
  private RestClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(getLoopbackAddress(), 0), 0);
    server.start();
    client =
        new RestClient(URI.create("http://localhost:" + server.getAddress().getPort()), "token");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void followsPagesOnItsOwnOriginOnly() {
    String link =
        "<https://localhost:%d/last?page=2>; rel=\"next\"".formatted(server.getAddress().getPort());
    server.createContext("/first", HttpHandlers.of(200, Headers.of("Link", link), "[1, 2]"));
    server.createContext("/last", HttpHandlers.of(200, new Headers(), "[3]"));

    assertThat(client.getAllPages("/first")).map(JsonNode::asInt).containsExactly(1, 2, 3);
  }

  @Test
  void reportsMessageAndCodeOfAnError() {
    String body = "{\"message\": \"frankfurt is disconnected\", \"code\": \"site_disconnected\"}";
    server.createContext(
        "/merge", HttpHandlers.of(503, Headers.of("Content-Type", "application/json"), body));

    assertThat(client.send("PUT", "/merge", null).errorCode()).isEqualTo("site_disconnected");
    assertThatThrownBy(() -> client.put("/merge", null))
        .isInstanceOf(RestException.class)
        .hasMessage("frankfurt is disconnected (HTTP 503 from /merge)");
  }

  @Test
  void failsReadOfBodyThatFallsSilent() throws IOException {
    server.createContext(
        "/silent",
        exchange -> {
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write(0);
          exchange.getResponseBody().flush();
        });

    try (InputStream body =
        client
            .withTimeout(Duration.ofMillis(200))
            .openStream(client.newRequest("/silent").build())) {
      FutureTask<byte[]> read = new FutureTask<>(body::readAllBytes);
      Thread.startVirtualThread(read);
      assertThatThrownBy(() -> read.get(15, TimeUnit.SECONDS)).hasMessageContaining("sent nothing");
    }
  }

  @Test
  void reportsUnknownOutcomeWhenAWriteGetsNoResponse() {
    server.createContext("/write", exchange -> exchange.close());

    assertThatThrownBy(() -> client.post("/write", Map.of()))
        .hasMessageEndingWith("outcome unknown");
  }
}
