package dev.legate.testing.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.legate.testing.client.RefCommand;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Base64;
import org.eclipse.jgit.transport.PacketLineOut;

/**
 * Costs a server what a stock {@code git push} does, without the client's processes: a new
 * connection, the 401 challenge, the advertisement and the POST.
 */
final class PushExchange implements Closeable {
  private static final int TIMEOUT_MILLIS = 60_000;

  private final URI url;
  private Socket socket = new Socket();

  private PushExchange(URI url) {
    this.url = url;
  }

  /** Throws unless the server advertises the command's old ID and acknowledges the new one. */
  static void run(Remote remote, RefCommand command, byte[] pack) throws IOException {
    URI url = remote.chooseUrl();
    String credentials = remote.user().login() + ":" + remote.user().token();
    String headers = " HTTP/1.1\r\nHost: " + url.getAuthority() + "\r\nUser-Agent: git/2.39.5\r\n";
    String authorization =
        "Authorization: Basic "
            + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8))
            + "\r\n";
    String get = "GET " + url.getPath() + "/info/refs?service=git-receive-pack" + headers;
    byte[] body = encodeRequest(command, pack);
    String post =
        "POST "
            + url.getPath()
            + "/git-receive-pack"
            + headers
            + authorization
            + "Content-Type: application/x-git-receive-pack-request\r\nContent-Length: "
            + body.length
            + "\r\n";
    try (PushExchange exchange = new PushExchange(url)) {
      exchange.send(get, new byte[0], 401, "");
      exchange.send(
          get + authorization, new byte[0], 200, command.oldId().name() + " " + command.ref());
      exchange.send(post, body, 200, "ok " + command.ref());
    }
  }

  private static byte[] encodeRequest(RefCommand command, byte[] pack) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream(pack.length + 256);
    PacketLineOut packets = new PacketLineOut(body);
    packets.writeString(
        command.oldId().name()
            + " "
            + command.newId().name()
            + " "
            + command.ref()
            + "\0 report-status side-band-64k quiet");
    packets.end();
    body.write(pack);
    return body.toByteArray();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void send(String head, byte[] body, int status, String text) throws IOException {
    if (!socket.isConnected()) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      // One machine would run out of ports if thousands of connections a second went to TIME_WAIT.
      socket.setSoLinger(true, 0);
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    }
    socket.getOutputStream().write(Bytes.concat((head + "\r\n").getBytes(UTF_8), body));
    HttpMessage response = HttpMessage.read(new BufferedInputStream(socket.getInputStream()));
    if ("close".equals(response.headers().get("connection"))) {
      socket.close();
      socket = new Socket();
    }
    if (!response.startLine().startsWith("HTTP/1.1 " + status) || !response.body().contains(text)) {
      throw new IOException(
          "Expected status %d with \"%s\", received %s: %.300s"
              .formatted(status, text, response.startLine(), response.body()));
    }
  }
}
