package dev.legate.testing.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;

/** Relays TCP, but discards the whole response to the first push and closes its connection. */
final class ResponseDroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicInteger pushCount = new AtomicInteger();
  private final Runnable beforeClose;

  private interface Relay {
    void run() throws IOException;
  }

  /**
   * {@code beforeClose} runs after the first push has ended and before its client learns anything.
   */
  ResponseDroppingProxy(URI target, Runnable beforeClose) throws IOException {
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

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void relayRequests(Socket client, Socket server) throws IOException {
    try (server) {
      byte[] buffer = new byte[8192];
      for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
        if (new String(buffer, 0, length, ISO_8859_1).startsWith("POST ")) {
          pushCount.incrementAndGet();
        }
        server.getOutputStream().write(buffer, 0, length);
      }
    }
  }

  private void relayResponses(Socket server, Socket client) throws IOException {
    try (client) {
      byte[] buffer = new byte[8192];
      StringBuilder discarded = new StringBuilder();
      for (int length; (length = server.getInputStream().read(buffer)) > 0; ) {
        if (pushCount.get() != 1) {
          client.getOutputStream().write(buffer, 0, length);
        } else if (discarded.append(new String(buffer, 0, length, ISO_8859_1)).indexOf("unpack ok")
            >= 0) {
          beforeClose.run();
          return;
        }
      }
    }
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
