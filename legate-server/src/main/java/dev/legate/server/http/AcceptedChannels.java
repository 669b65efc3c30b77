package dev.legate.server.http;

import java.nio.channels.SelectableChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.util.IO;

/**
 * The open sockets of a connector. A stopping Jetty leaks those that have no endpoint yet. A node
 * can restart inside its process, so their clients would wait forever.
 */
final class AcceptedChannels implements SelectorManager.AcceptListener, AutoCloseable {
  private final Set<SelectableChannel> channels = ConcurrentHashMap.newKeySet();

  @Override
  public void onAccepting(SelectableChannel channel) {
    channels.add(channel);
  }

  @Override
  public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
    channels.remove(channel);
  }

  @Override
  public void onClosed(SelectableChannel channel) {
    channels.remove(channel);
  }

  boolean isEmpty() {
    return channels.isEmpty();
  }

  @Override
  public void close() {
    channels.forEach(IO::close);
  }
}
