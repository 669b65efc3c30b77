package dev.legate.testing.benchmark.workload;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.RefCommand;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;

/** Costs a server what a stock Git command does, without the client's processes. */
final class GitExchange implements Closeable {
  private static final int TIMEOUT_MILLIS = 90_000;
  private static final String VERSION_2_HEADER = "Git-Protocol: version=2\r\n";
  private static final int SIDE_BAND_HEADER_BYTES = 5;

  /** Hashing every clone would saturate the clients' processors. */
  private static final int CLONES_PER_VERIFIED_CHECKSUM = 8;

  private final URI url;
  private final String headers;
  private final String authorization;
  private Socket tcpSocket = new Socket();

  /** The TLS layer if there is one, or else {@link #tcpSocket}. */
  private Socket socket = tcpSocket;

  private GitExchange(Remote remote) {
    url = remote.chooseUrl();
    headers = " HTTP/1.1\r\nHost: " + url.getAuthority() + "\r\nUser-Agent: git/2.39.5\r\n";
    String credentials = remote.user().login() + ":" + remote.user().token();
    authorization =
        "Authorization: Basic "
            + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8))
            + "\r\n";
  }

  /**
   * Makes a new connection, the 401 challenge, the advertisement and the POST. Throws unless the
   * server advertises the command's old ID and acknowledges the new one.
   */
  static void push(Remote remote, RefCommand command, byte[] pack) throws IOException {
    try (GitExchange exchange = new GitExchange(remote)) {
      String get = exchange.formatGet("git-receive-pack");
      exchange.send(get, new byte[0], 401, "");
      String advertisement =
          exchange.send(
              get + exchange.authorization,
              new byte[0],
              200,
              command.oldId().equals(ObjectId.zeroId())
                  ? ""
                  : command.oldId().name() + " " + command.ref());
      byte[] body = encodeRequest(command, advertisement, pack);
      exchange.send(
          exchange.formatPost("git-receive-pack", body), body, 200, "ok " + command.ref());
    }
  }

  /**
   * Makes a new connection, the 401 challenge, and the requests for capabilities, refs and the pack
   * of {@code lastUpdate}. Throws if the server lacks that acknowledged update of {@code ref}.
   */
  static void fetch(Remote remote, String prefix, String ref, Optional<RefCommand> lastUpdate)
      throws IOException {
    try (GitExchange exchange = new GitExchange(remote)) {
      String refs = exchange.listRefs(prefix, ref);
      if (lastUpdate.isPresent()) {
        String oldId = lastUpdate.get().oldId().name();
        checkState(!refs.contains(oldId + " " + ref + "\n"), "%s is stale", ref);
        String want = "want " + lastUpdate.get().newId().name();
        exchange.sendCommand(
            encodeCommand("fetch", "thin-pack", "ofs-delta", want, "have " + oldId, "done"),
            "PACK");
      }
    }
  }

  /**
   * Makes the requests of {@code git clone --depth=1}, and returns the tip that it has received.
   */
  static ObjectId cloneShallow(Remote remote) throws IOException {
    try (GitExchange exchange = new GitExchange(remote)) {
      String refs = exchange.listRefs("refs/heads/", " HEAD symref-target:");
      String tip = refs.substring(4, 4 + Constants.OBJECT_ID_STRING_LENGTH);
      String response =
          exchange.sendCommand(
              encodeCommand(
                  "fetch",
                  "thin-pack",
                  "no-progress",
                  "include-tag",
                  "ofs-delta",
                  "deepen 1",
                  "want " + tip,
                  "done"),
              "shallow " + tip);
      checkState(
          response.contains("PACK") && response.endsWith("0000"),
          "The pack of %s is incomplete",
          tip);
      return ObjectId.fromString(tip);
    }
  }

  /**
   * Receives the history of {@code tip} and discards it. Throws unless the response is complete.
   */
  static void cloneHistory(Remote remote, ObjectId tip) throws IOException {
    byte[] body = encodeCommand("fetch", "ofs-delta", "no-progress", "want " + tip.name(), "done");
    try (GitExchange exchange = new GitExchange(remote)) {
      // A response that ends with its connection is not chunked.
      exchange.writeRequest(
          exchange.formatPost("git-upload-pack", body) + VERSION_2_HEADER + "Connection: close\r\n",
          body);
      InputStream input = new BufferedInputStream(exchange.socket.getInputStream());
      String statusLine = HttpMessage.readLine(input);
      while (!HttpMessage.readLine(input).isEmpty()) {}
      String section = HttpMessage.readLine(input);
      checkState(section.equals("000dpackfile"), "Received %s: %s", statusLine, section);
      discardPack(input);
    }
  }

  private static void discardPack(InputStream input) throws IOException {
    boolean verifiesChecksum =
        ThreadLocalRandom.current().nextInt(CLONES_PER_VERIFIED_CHECKSUM) == 0;
    MessageDigest digest = Constants.newMessageDigest();
    byte[] buffer = new byte[OBJECT_ID_LENGTH + SideBandOutputStream.MAX_BUF];
    // The buffer starts with the last bytes so far, which may be the trailer.
    int tailLength = 0;
    int packetLength;
    while ((packetLength = Integer.parseInt(new String(input.readNBytes(4), UTF_8), 16)) > 0) {
      int band = input.read();
      int dataLength = packetLength - SIDE_BAND_HEADER_BYTES;
      ByteStreams.readFully(input, buffer, tailLength, dataLength);
      if (band != SideBandOutputStream.CH_DATA) {
        throw new IOException(new String(buffer, tailLength, dataLength, UTF_8));
      }
      int hashedLength = Math.max(0, tailLength + dataLength - OBJECT_ID_LENGTH);
      if (verifiesChecksum) {
        digest.update(buffer, 0, hashedLength);
      }
      tailLength += dataLength - hashedLength;
      System.arraycopy(buffer, hashedLength, buffer, 0, tailLength);
    }
    checkState(
        !verifiesChecksum || ObjectId.fromRaw(buffer).equals(ObjectId.fromRaw(digest.digest())),
        "The pack's checksum is wrong");
  }

  private static byte[] encodeCommand(String command, String... arguments) throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    PacketLineOut packets = new PacketLineOut(request);
    packets.writeString("command=" + command);
    packets.writeDelim();
    for (String argument : arguments) {
      packets.writeString(argument);
    }
    packets.end();
    return request.toByteArray();
  }

  private String listRefs(String prefix, String expectedText) throws IOException {
    String get = formatGet("git-upload-pack") + VERSION_2_HEADER;
    send(get, new byte[0], 401, "");
    send(get + authorization, new byte[0], 200, "version 2");
    return sendCommand(
        encodeCommand(
            "ls-refs",
            "peel",
            "symrefs",
            "unborn",
            "ref-prefix HEAD",
            "ref-prefix " + prefix,
            "ref-prefix refs/tags/"),
        expectedText);
  }

  @CanIgnoreReturnValue
  private String sendCommand(byte[] body, String expectedText) throws IOException {
    return send(formatPost("git-upload-pack", body) + VERSION_2_HEADER, body, 200, expectedText);
  }

  private String formatGet(String service) {
    return "GET " + url.getPath() + "/info/refs?service=" + service + headers;
  }

  private String formatPost(String service, byte[] body) {
    return "POST "
        + url.getPath()
        + "/"
        + service
        + headers
        + authorization
        + "Content-Type: application/x-"
        + service
        + "-request\r\nContent-Length: "
        + body.length
        + "\r\n";
  }

  private static byte[] encodeRequest(RefCommand command, String advertisement, byte[] pack)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream(pack.length + 256);
    PacketLineOut packets = new PacketLineOut(body);
    packets.writeString(
        command.oldId().name()
            + " "
            + command.newId().name()
            + " "
            + command.ref()
            + "\0 report-status side-band-64k quiet"
            + Stream.of(" report-status-v2", " object-format=sha1", " agent=")
                .filter(advertisement::contains)
                .collect(Collectors.joining()));
    packets.end();
    body.write(pack);
    return body.toByteArray();
  }

  @Override
  public void close() throws IOException {
    tcpSocket.close();
  }

  private void writeRequest(String head, byte[] body) throws IOException {
    if (!socket.isConnected()) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      // One machine would run out of ports if thousands of connections a second went to TIME_WAIT.
      socket.setSoLinger(true, 0);
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
      if (url.getScheme().equals("https")) {
        socket =
            HttpsURLConnection.getDefaultSSLSocketFactory()
                .createSocket(socket, url.getHost(), url.getPort(), /* autoClose= */ true);
      }
    }
    socket.getOutputStream().write(Bytes.concat((head + "\r\n").getBytes(UTF_8), body));
  }

  @CanIgnoreReturnValue
  private String send(String head, byte[] body, int status, String text) throws IOException {
    writeRequest(head, body);
    HttpMessage response = HttpMessage.read(new BufferedInputStream(socket.getInputStream()));
    if ("close".equals(response.headers().get("connection"))) {
      close();
      tcpSocket = new Socket();
      socket = tcpSocket;
    }
    if (!response.startLine().startsWith("HTTP/1.1 " + status) || !response.body().contains(text)) {
      throw new IOException(
          "Expected status %d with \"%s\", received %s: %.300s"
              .formatted(status, text, response.startLine(), response.body()));
    }
    return response.body();
  }
}
