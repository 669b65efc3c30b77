package dev.legate.testing.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Relays TCP, but discards the whole response to the first push and closes its connection. */
final class ResponseDroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicInteger pushCount = new AtomicInteger();
  private final ByteArrayOutputStream firstPush = new ByteArrayOutputStream();
  private final URI target;
  private final Runnable beforeClose;
  private volatile @Nullable Socket firstPushClient;

  private interface Relay {
    void run() throws IOException;
  }

  /**
   * {@code beforeClose} runs after the first push has ended and before its client learns anything.
   */
  ResponseDroppingProxy(URI target, Runnable beforeClose) throws IOException {
    this.target = target;
    this.beforeClose = beforeClose;
    startRelay(() -> {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.getHost(), target.getPort());
        startRelay(() -> relayRequests(client, server));
        startRelay(() -> relayResponses(server, client));
      }
    });
  }

  String getAuthority() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  int countPushes() {
    return pushCount.get();
  }

  /** Delivers the first push once more, as a delayed copy, and returns the response. */
  String replayFirstPush() throws IOException {
    try (Socket server = new Socket(target.getHost(), target.getPort())) {
      server
          .getOutputStream()
          .write(
              addHeaders(firstPush.toString(ISO_8859_1), "Connection: close\r\n")
                  .getBytes(ISO_8859_1));
      return new String(server.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void relayRequests(Socket client, Socket server) throws IOException {
    try (server) {
      byte[] buffer = new byte[8192];
      for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
        String data = new String(buffer, 0, length, ISO_8859_1);
        if (data.startsWith("POST ") && pushCount.incrementAndGet() == 1) {
          firstPushClient = client;
        }
        if (client.equals(firstPushClient)) {
          firstPush.write(data.getBytes(ISO_8859_1));
        }
        server.getOutputStream().write(data.getBytes(ISO_8859_1));
      }
    }
  }

  private void relayResponses(Socket server, Socket client) throws IOException {
    try (client) {
      byte[] buffer = new byte[8192];
      StringBuilder discarded = new StringBuilder();
      for (int length; (length = server.getInputStream().read(buffer)) > 0; ) {
        if (!client.equals(firstPushClient)) {
          client.getOutputStream().write(buffer, 0, length);
        } else if (discarded.append(new String(buffer, 0, length, ISO_8859_1)).indexOf("unpack ok")
            >= 0) {
          beforeClose.run();
          return;
        }
      }
    }
  }

  private static String addHeaders(String request, String headerLines) {
    return request.replaceFirst("\r\n", "\r\n" + headerLines);
  }

  private static void startRelay(Relay relay) {
    Thread.startVirtualThread(() -> {
      try {
        relay.run();
      } catch (IOException e) {
        // The other direction, or the test, has closed the socket.
      }
    });
  }
}
