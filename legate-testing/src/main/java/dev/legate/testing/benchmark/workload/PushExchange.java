package dev.legate.testing.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.legate.testing.client.RefCommand;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.Base64;
import org.eclipse.jgit.transport.PacketLineOut;

/**
 * Costs a server what a stock {@code git push} does, without the client's processes: a new
 * connection, the 401 challenge, the advertisement and the POST.
 */
final class PushExchange {
  private static final int TIMEOUT_MILLIS = 60_000;

  private PushExchange() {}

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
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      // One machine would run out of ports if thousands of connections a second went to TIME_WAIT.
      socket.setSoLinger(true, 0);
      InputStream input = new BufferedInputStream(socket.getInputStream());
      send(socket, get, new byte[0]);
      expect(input, 401, "");
      send(socket, get + authorization, new byte[0]);
      expect(input, 200, command.oldId().name() + " " + command.ref());
      send(socket, post, body);
      expect(input, 200, "ok " + command.ref());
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

  private static void send(Socket socket, String head, byte[] body) throws IOException {
    socket.getOutputStream().write(Bytes.concat((head + "\r\n").getBytes(UTF_8), body));
  }

  private static void expect(InputStream input, int status, String text) throws IOException {
    HttpMessage response = HttpMessage.read(input);
    if (!response.startLine().startsWith("HTTP/1.1 " + status) || !response.body().contains(text)) {
      throw new IOException(
          "Expected status %d with \"%s\", received %s: %.300s"
              .formatted(status, text, response.startLine(), response.body()));
    }
  }
}
