package dev.legate.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.core.RefusedException;
import io.javalin.Javalin;
import io.javalin.http.Context;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoadSheddingTest {
  private static final String ADDRESS = "127.0.0.1";
  private static final String FETCH = "/asha/ledger.git/info/refs?service=git-upload-pack";

  private volatile int waiterCount = 100;
  private final EarlyRefusals refusals =
      new EarlyRefusals(
          HttpConfig.defaults(), count -> (waiterCount + count) / 100.0, new SimpleMeterRegistry());
  private final CompletableFuture<Boolean> closedAtStart = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closedAtEnd = new CompletableFuture<>();
  private final Javalin server =
      Javalin.create(
              config -> {
                config.jetty.modifyServer(jetty -> jetty.setHandler(refusals));
                config.routes.get("/asha/*", http -> http.status(401));
                config.routes.get("/wait", this::waitUntilClosed);
              })
          .start(ADDRESS, 0);

  @AfterEach
  void stopServer() {
    server.stop();
  }

  @Test
  void refusesOnlyAnonymousFetchesWhileTheQueueIsLong() throws IOException {
    assertThat(sendRequest(FETCH, "")).startsWith("HTTP/1.1 401");

    // Each refusal by the queue counts for half a second.
    await()
        .forever()
        .untilAsserted(() ->
            assertThat(sendAfterRefusal(FETCH, ""))
                .startsWith("HTTP/1.1 429")
                .contains("Retry-After: 1", "text/plain", "more fetches than it can serve"));
    assertThat(sendAfterRefusal(FETCH, "Authorization: Basic eDp5\r\n")).startsWith("HTTP/1.1 401");
    assertThat(sendAfterRefusal(FETCH.replace("upload", "receive"), "")).startsWith("HTTP/1.1 401");
    waiterCount = 30;
    assertThat(sendAfterRefusal(FETCH, "")).startsWith("HTTP/1.1 401");
  }

  @Test
  void noticesAClientThatLeavesWhileItsRequestWaits() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write("GET /wait HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII));
      assertThat(closedAtStart.join()).isFalse();
    }

    await().forever().until(closedAtEnd::isDone);
  }

  private void waitUntilClosed(Context http) throws IOException {
    closedAtStart.complete(isRefusedAsClosed(http));
    await().forever().until(() -> isRefusedAsClosed(http));
    closedAtEnd.complete(true);
  }

  private static boolean isRefusedAsClosed(Context http) throws IOException {
    try {
      ClosedConnections.refuseIfClosed(http);
      return false;
    } catch (RefusedException _) {
      return true;
    }
  }

  private String sendAfterRefusal(String target, String headers) throws IOException {
    refusals.recordDecision(ADDRESS, "ci", /* isContinuation= */ false, /* isRefused= */ true);
    return sendRequest(target, headers);
  }

  private String sendRequest(String target, String headers) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket
          .getOutputStream()
          .write(("GET " + target + " HTTP/1.0\r\n" + headers + "\r\n").getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}
