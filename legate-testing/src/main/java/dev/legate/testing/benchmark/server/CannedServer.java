package dev.legate.testing.benchmark.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.legate.testing.benchmark.workload.HttpMessage;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.eclipse.jgit.transport.PacketLineIn;

/** Acknowledges every push and stores nothing but the IDs that it must advertise next. */
final class CannedServer {
  private static final String CAPABILITIES = "\0report-status side-band-64k quiet ofs-delta";

  private static final Map<String, String> NO_REFS = Map.of("capabilities^{}", "0".repeat(40));

  private final Map<String, Map<String, String>> refsByRepository = new ConcurrentHashMap<>();

  private CannedServer() {}

  static GitServer start(PeerProcesses peer) throws IOException {
    peer.startJava(CannedServer.class);
    return peer.awaitServer(_ -> {});
  }

  public static void main(String[] arguments) throws IOException {
    CannedServer server = new CannedServer();
    try (ServerSocket listener =
            new ServerSocket(
                Integer.parseInt(System.getenv("PORT")), 1024, InetAddress.getLoopbackAddress());
        ExecutorService executor = Executors.newCachedThreadPool()) {
      while (true) {
        Socket socket = listener.accept();
        executor.execute(() -> server.serve(socket));
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      InputStream input = new BufferedInputStream(socket.getInputStream());
      while (true) {
        socket.getOutputStream().write(respond(HttpMessage.read(input)).getBytes(ISO_8859_1));
      }
    } catch (IOException e) {
      // The client has closed its connection.
    }
  }

  private String respond(HttpMessage request) throws IOException {
    if (!request.headers().containsKey("authorization")) {
      return "HTTP/1.1 401 Unauthorized\r\nWWW-Authenticate: Basic realm=\"git\"\r\nContent-Length: 0\r\n\r\n";
    }
    String line = request.startLine();
    Map<String, String> refs =
        refsByRepository.computeIfAbsent(
            line.substring(line.indexOf('/'), line.indexOf(".git/")),
            _ -> new ConcurrentSkipListMap<>());
    boolean isPush = line.startsWith("POST");
    String body = isPush ? acknowledge(request.body(), refs) : advertise(refs);
    return "HTTP/1.1 200 OK\r\nContent-Type: application/x-git-receive-pack-"
        + (isPush ? "result" : "advertisement")
        + "\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }

  private static String advertise(Map<String, String> refs) {
    StringBuilder body = new StringBuilder(toPacket("# service=git-receive-pack\n") + "0000");
    String suffix = CAPABILITIES;
    for (Map.Entry<String, String> ref : (refs.isEmpty() ? NO_REFS : refs).entrySet()) {
      body.append(toPacket(ref.getValue() + " " + ref.getKey() + suffix + "\n"));
      suffix = "";
    }
    return body + "0000";
  }

  private static String acknowledge(String request, Map<String, String> refs) throws IOException {
    StringBuilder report = new StringBuilder(toDataPacket(toPacket("unpack ok\n")));
    for (String command :
        new PacketLineIn(new ByteArrayInputStream(request.getBytes(ISO_8859_1))).readStrings()) {
      List<String> fields = Splitter.on(' ').splitToList(command.replace('\0', ' '));
      refs.put(fields.get(2), fields.get(1));
      report.append(toDataPacket(toPacket("ok " + fields.get(2) + "\n")));
    }
    return report + toDataPacket("0000") + "0000";
  }

  private static String toDataPacket(String content) {
    return toPacket("\1" + content);
  }

  private static String toPacket(String content) {
    return HexFormat.of().toHexDigits((short) (content.length() + 4)) + content;
  }
}
