package dev.legate.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AcceptedChannelsTest {
  private static final int MAX_COUNT = 20;

  private final AcceptedChannels channels = new AcceptedChannels(MAX_COUNT);
  private Server server;

  @AfterEach
  void stopServer() throws Exception {
    server.stop();
  }

  /** About one stop in ten leaks a socket. */
  @Test
  void noClientWaitsOnAStoppedServer() throws Exception {
    for (int round = 0; round < 100; round++) {
      var closures = new CountDownLatch(10);
      int port = startServer(closures);
      List<CompletableFuture<IOException>> failures =
          Stream.generate(() ->
                  CompletableFuture.supplyAsync(
                      () -> requestUntilFailure(port), Thread.ofPlatform()::start))
              .limit(4)
              .toList();
      assertThat(closures.await(1, MINUTES)).isTrue();

      server.stop();
      channels.close();

      assertThat(failures)
          .map(CompletableFuture::join)
          .noneMatch(SocketTimeoutException.class::isInstance);
    }
  }

  @Test
  void retainsNoClosedSocket() throws Exception {
    var closures = new CountDownLatch(1);
    new Socket(InetAddress.getLoopbackAddress(), startServer(closures)).close();

    assertThat(closures.await(1, MINUTES)).isTrue();
    assertThat(channels.isEmpty()).isTrue();
  }

  @Test
  void closesConnectionsOnlyBeyondTheLimit() throws Exception {
    int port = startServer(new CountDownLatch(0));
    try (Closer sockets = Closer.create()) {
      List<Socket> clients = new ArrayList<>();
      for (int index = 0; index <= MAX_COUNT; index++) {
        clients.add(sockets.register(new Socket(InetAddress.getLoopbackAddress(), port)));
      }

      assertThat(clients.removeLast().getInputStream().read()).isEqualTo(-1);
      clients.getLast().getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
      assertThat(clients.getLast().getInputStream()).asString(US_ASCII).startsWith("HTTP/1.1 404");
    }
  }

  @Test
  void closesIdleConnectionsOnlyNearTheLimit() throws Exception {
    int port = startServer(new CountDownLatch(0));
    try (Closer sockets = Closer.create()) {
      Socket first = sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
      Connector connector = server.getConnectors()[0];
      await()
          .forever()
          .until(() ->
              connector.getConnectedEndPoints().stream().anyMatch(EndPoint::isFillInterested));
      channels.closeIdleIfCrowded(connector, Duration.ZERO);
      assertThat(connector.getConnectedEndPoints()).singleElement().matches(EndPoint::isOpen);
      for (int index = 1; index < MAX_COUNT; index++) {
        sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      await().forever().until(() -> connector.getConnectedEndPoints().size() == MAX_COUNT);
      channels.closeIdleIfCrowded(connector, Duration.ofDays(1));
      assertThat(connector.getConnectedEndPoints()).hasSize(MAX_COUNT).allMatch(EndPoint::isOpen);

      channels.closeIdleIfCrowded(connector, Duration.ZERO);

      assertThat(first.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static IOException requestUntilFailure(int port) {
    while (true) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      } catch (IOException e) {
        return e;
      }
    }
  }

  private int startServer(CountDownLatch closures) throws Exception {
    server = new Server();
    var connector = new ServerConnector(server, /* acceptors= */ 0, /* selectors= */ 1);
    connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
    connector.getSelectorManager().addEventListener(channels);
    connector
        .getSelectorManager()
        .addEventListener(
            new SelectorManager.AcceptListener() {
              @Override
              public void onClosed(SelectableChannel channel) {
                closures.countDown();
              }
            });
    server.addConnector(connector);
    server.start();
    return connector.getLocalPort();
  }
}
