package dev.legate.server.http;

import java.io.Closeable;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * A connector for short connections, because Git opens one for each command. Jetty would wake a
 * platform thread to accept each, another to create its endpoint, and a third to destroy that.
 */
final class HttpConnector extends ServerConnector {
  /** The selectors accept connections themselves. */
  private static final int ACCEPTOR_COUNT = 0;

  private static final int SELECTOR_COUNT =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);

  HttpConnector(Server server, ConnectionFactory... factories) {
    super(server, ACCEPTOR_COUNT, SELECTOR_COUNT, factories);
  }

  @Override
  protected SelectorManager newSelectorManager(
      Executor executor, Scheduler scheduler, int selectorCount) {
    return new ServerConnectorManager(executor, scheduler, selectorCount) {
      @Override
      protected void execute(Runnable task) {
        switch (task) {
          // Creates an endpoint, without blocking.
          case ManagedSelector.SelectorUpdate _ -> task.run();
          // Destroys an endpoint, which calls listeners.
          case Closeable _ -> Thread.startVirtualThread(task);
          default -> super.execute(task);
        }
      }
    };
  }
}
