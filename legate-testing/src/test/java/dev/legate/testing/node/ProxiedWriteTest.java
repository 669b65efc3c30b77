package dev.legate.testing.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.legate.cli.local.ManagedProcess;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testsupport.ExpectedFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * An upload through a node without the project, whose serving node freezes before the last byte.
 */
class ProxiedWriteTest {
  private static final byte[] CONTENT = new byte[100_000];

  /** Above {@code cluster.requestTimeout}, and below the timeout of a silent RPC connection. */
  private static final int RESPONSE_TIMEOUT_MILLIS = 18_000;

  private static String statusLine;

  @BeforeAll
  static void uploadThroughFrozenNode() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(4).start()) {
      TestUser user = cluster.createUser("asha");
      String path = "/" + cluster.createProject(user).fullName() + ".git/info/";
      List<TestNode> nodes = cluster.primary().nodes();
      List<String> holders = listHolders(nodes, user, path);
      TestNode proxy =
          nodes.stream().filter(node -> !holders.contains(node.name())).findAny().orElseThrow();
      try (Socket socket = new Socket(proxy.url().getHost(), proxy.url().getPort())) {
        socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
        OutputStream output = socket.getOutputStream();
        var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        output.write(
            "PUT %slfs/objects/%s/%d HTTP/1.1\r\nHost: localhost\r\nAuthorization: token %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                .formatted(
                    path,
                    Hashing.sha256().hashBytes(CONTENT),
                    CONTENT.length,
                    user.token(),
                    CONTENT.length)
                .getBytes(UTF_8));
        // The proxy asks for the body once a holder has taken the request.
        assertThat(input.readLine()).contains(" 100 ");
        assertThat(input.readLine()).isEmpty();
        String serving = listHolders(List.of(proxy), user, path).getFirst();
        ManagedProcess process =
            cluster.process(
                nodes.stream().filter(node -> node.name().equals(serving)).findAny().orElseThrow());
        process.pause();
        try {
          output.write(CONTENT);
          statusLine = input.readLine();
        } catch (SocketTimeoutException _) {
          statusLine = "no response";
        } finally {
          process.resume();
        }
      }
    }
  }

  @Test
  void endsBeforeTheConnectionTimesOut() {
    assertThat(statusLine).containsAnyOf(" 200 ", " 504 ");
  }

  @Test
  @ExpectedFailure(journal = "bug-proxied-write-fails.md", message = " 504 ")
  void succeedsAtAnotherHolder() {
    assertThat(statusLine).contains(" 200 ");
  }

  private static List<String> listHolders(List<TestNode> nodes, TestUser user, String path) {
    return nodes.stream()
        .map(node -> node.api(user))
        .map(api -> api.send(api.newRequest(path + "refs?service=git-receive-pack").build()))
        .flatMap(response -> response.headers().firstValue("X-Legate-Nodes").stream())
        .map(Splitter.on(' ')::splitToList)
        .findFirst()
        .orElseThrow();
  }
}
