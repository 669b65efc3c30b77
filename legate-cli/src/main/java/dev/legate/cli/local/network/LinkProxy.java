package dev.legate.cli.local.network;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A TCP proxy that subjects the connections to one port to an {@link EmulatedNetwork}. */
public final class LinkProxy implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(LinkProxy.class);
  private static final int ACCEPT_BACKLOG = 1024;

  /**
   * Where a proxy listens and connects.
   *
   * @param route the direction from the client to the target
   * @param isWideArea whether the delay and the bandwidth cap apply, in addition to cuts
   */
  public record Endpoint(
      InetSocketAddress listenAddress,
      InetSocketAddress targetAddress,
      Route route,
      boolean isWideArea) {}

  private final ServerSocket listener;

  private LinkProxy(ServerSocket listener) {
    this.listener = listener;
  }

  public static LinkProxy start(EmulatedNetwork network, Endpoint endpoint) throws IOException {
    InetSocketAddress address = endpoint.listenAddress();
    LinkProxy proxy =
        new LinkProxy(new ServerSocket(address.getPort(), ACCEPT_BACKLOG, address.getAddress()));
    Thread.startVirtualThread(() -> proxy.acceptConnections(network, endpoint));
    return proxy;
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections(EmulatedNetwork network, Endpoint endpoint) {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Thread.startVirtualThread(new LinkConnection(network, endpoint, client));
      } catch (IOException e) {
        logger.debug("Accept failed on {}", endpoint.listenAddress(), e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
