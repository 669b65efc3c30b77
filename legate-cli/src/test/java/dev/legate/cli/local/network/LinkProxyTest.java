package dev.legate.cli.local.network;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Asserts only lower bounds on time, which hold on a machine of any speed. */
@Timeout(60)
class LinkProxyTest {
  private static final Route OUTBOUND = new Route("bangalore", "frankfurt");
  private static final NetworkConditions IDEAL =
      new NetworkConditions(Duration.ZERO, NetworkConditions.UNLIMITED_BANDWIDTH, Set.of());

  private final EmulatedNetwork network = new EmulatedNetwork(IDEAL);
  @AutoClose private ServerSocket listener;
  @AutoClose private LinkProxy proxy;
  @AutoClose private Socket client;
  @AutoClose private Socket server;

  @BeforeEach
  void connect() throws IOException {
    listener = new ServerSocket(0, 1, getLoopbackAddress());
    proxy =
        LinkProxy.start(
            network,
            new LinkProxy.Endpoint(
                new InetSocketAddress(getLoopbackAddress(), 0),
                (InetSocketAddress) listener.getLocalSocketAddress(),
                OUTBOUND,
                /* isWideArea= */ true));
    client = new Socket(getLoopbackAddress(), proxy.getPort());
    server = listener.accept();
  }

  @Test
  void delaysEchoByRoundTripTime() throws IOException {
    network.setConditions(IDEAL.withRoundTripTime(Duration.ofMillis(190)));
    long startNanos = System.nanoTime();

    client.getOutputStream().write(7);
    server.getOutputStream().write(server.getInputStream().read());

    assertThat(client.getInputStream().read()).isEqualTo(7);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(190));
  }

  @Test
  void capsBandwidthAndPreservesContent() throws IOException {
    network.setConditions(IDEAL.withBandwidth(1_000_000));
    byte[] content = new byte[50_000];
    new Random(1).nextBytes(content);
    long startNanos = System.nanoTime();

    client.getOutputStream().write(content);
    client.shutdownOutput();

    assertThat(server.getInputStream().readAllBytes()).isEqualTo(content);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(390));
  }

  @Test
  void oneWayCutIsSilentAndDeliversAfterHealing() throws IOException {
    network.setConditions(IDEAL.block(Set.of(OUTBOUND)));

    server.getOutputStream().write(2);
    assertThat(client.getInputStream().read()).isEqualTo(2);
    client.getOutputStream().write(1);
    client.close();
    server.setSoTimeout(200);
    assertThatThrownBy(server.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

    network.setConditions(IDEAL);
    server.setSoTimeout(0);
    assertThat(server.getInputStream().readAllBytes()).containsExactly(1);
  }
}
