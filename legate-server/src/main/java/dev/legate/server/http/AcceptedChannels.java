package dev.legate.server.http;

import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.IdleTimeout;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.util.IO;

/**
 * Limits and closes the sockets of a connector. A stopping Jetty leaks those that have no endpoint
 * yet. A node can restart inside its process, so their clients would wait forever.
 */
final class AcceptedChannels implements SelectorManager.AcceptListener, AutoCloseable {
  private static final double CROWDED_FRACTION = 0.9;

  private final Set<SelectableChannel> channels = ConcurrentHashMap.newKeySet();
  private final int maxCount;

  AcceptedChannels(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Jetty's own limit would leave further clients waiting in the accept queue. */
  @Override
  public void onAccepting(SelectableChannel channel) {
    if (channels.size() < maxCount) {
      channels.add(channel);
    } else {
      IO.close(channel);
    }
  }

  @Override
  public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
    channels.remove(channel);
  }

  @Override
  public void onClosed(SelectableChannel channel) {
    channels.remove(channel);
  }

  /**
   * Near the limit, closes the connections that have waited for input for {@code minIdleTime}.
   * Jetty's LowResourceMonitor would also end requests that wait for the server.
   */
  void closeIdleIfCrowded(Connector connector, Duration minIdleTime) {
    if (channels.size() < CROWDED_FRACTION * maxCount) {
      return;
    }
    for (EndPoint endPoint : connector.getConnectedEndPoints()) {
      if (endPoint.isFillInterested()
          && endPoint instanceof IdleTimeout timeout
          && timeout.getIdleFor() >= minIdleTime.toMillis()) {
        endPoint.close();
      }
    }
  }

  boolean isEmpty() {
    return channels.isEmpty();
  }

  @Override
  public void close() {
    channels.forEach(IO::close);
    channels.clear();
  }
}
