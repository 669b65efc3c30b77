package dev.legate.testing.overload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import com.google.common.primitives.Bytes;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Connections whose clients send what they are told to, and read nothing. */
final class RawConnections implements Closeable {
  private final Closer sockets = Closer.create();
  private final TestNode node;
  private final TestProject project;

  RawConnections(TestNode node, TestProject project) {
    this.node = node;
    this.project = project;
  }

  static String encodePacket(String line) {
    return "%04x%s".formatted(line.length() + 4, line);
  }

  void startDownload(TestUser user, String target) throws IOException {
    sendRequest(user, "GET " + target, "", new byte[0]);
  }

  /** Sends {@code body} to a Git {@code service}, and announces {@code missingBytes} more. */
  void startRequest(TestUser user, String service, byte[] body, int missingBytes)
      throws IOException {
    sendRequest(
        user,
        "POST /%s.git/%s".formatted(project.fullName(), service),
        "Git-Protocol: version=2\r\nContent-Type: application/x-%s-request\r\nContent-Length: %d\r\n"
            .formatted(service, body.length + missingBytes),
        body);
  }

  private void sendRequest(TestUser user, String methodAndTarget, String headers, byte[] body)
      throws IOException {
    Socket socket = sockets.register(new Socket());
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(node.url().getHost(), node.url().getPort()));
    String head =
        "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n"
            .formatted(methodAndTarget, user.token(), headers);
    socket.getOutputStream().write(Bytes.concat(head.getBytes(UTF_8), body));
  }

  @Override
  public void close() throws IOException {
    sockets.close();
  }
}
