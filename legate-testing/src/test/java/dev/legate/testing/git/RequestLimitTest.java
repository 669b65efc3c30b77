package dev.legate.testing.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestLimitTest {
  private static final int MAX_REQUEST_COUNT = 1024;

  private final TestCluster cluster = TestCluster.shared();
  private final TestNode node = cluster.primary().node(0);

  @Test
  void refusesOnlyTheUserWithTooManyRequestsAndOnlyWhileTheyLast() throws IOException {
    TestUser flooder = cluster.createUser("ci");
    TestUser developer = cluster.createUser("asha");

    try (Closer connections = Closer.create()) {
      for (int i = 0; i < MAX_REQUEST_COUNT; i++) {
        startRequestWithoutBody(
            flooder, connections.register(new Socket(node.url().getHost(), node.url().getPort())));
      }

      assertThat(readProfile(flooder)).contains("has 1024 requests in progress");
      assertThat(readProfile(developer)).contains("\"login\"");
    }

    await().atMost(Duration.ofMinutes(1)).until(() -> readProfile(flooder).contains("\"login\""));
  }

  /** Returns once the handler waits for the body. */
  private static void startRequestWithoutBody(TestUser user, Socket socket) throws IOException {
    String head =
        "POST /api/v3/user/repos HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n"
            .formatted(user.token());
    socket.getOutputStream().write(head.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
  }

  private String readProfile(TestUser user) {
    return node.api(user).send("GET", "/api/v3/user", null).body();
  }
}
