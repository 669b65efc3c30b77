package dev.legate.cli.local.network;

import dev.legate.cli.client.RestClient;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes behind a {@link LoadBalancer}, whose readiness is polled in the background. */
final class BackendPool {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

  private final List<InetSocketAddress> backends;
  private final Set<InetSocketAddress> readyBackends = ConcurrentHashMap.newKeySet();
  private int connectionCount;

  BackendPool(List<InetSocketAddress> backends) {
    this.backends = backends;
  }

  /**
   * Returns the backends to try for a new connection: the ready ones in round-robin order, then the
   * others, which can at least say why they are not ready. Called by one thread only.
   */
  List<InetSocketAddress> orderCandidates() {
    List<InetSocketAddress> ready = new ArrayList<>();
    List<InetSocketAddress> notReady = new ArrayList<>();
    backends.forEach(backend -> (readyBackends.contains(backend) ? ready : notReady).add(backend));
    connectionCount++;
    Collections.rotate(ready, connectionCount);
    Collections.rotate(notReady, connectionCount);
    ready.addAll(notReady);
    return ready;
  }

  /** Runs until the thread is interrupted. */
  void pollReadiness(InetSocketAddress backend) {
    URI url = URI.create("http://%s:%d".formatted(backend.getHostString(), backend.getPort()));
    RestClient client = new RestClient(url, null).withTimeout(PROBE_TIMEOUT);
    try {
      while (true) {
        if (client.isAvailable("/readyz")) {
          readyBackends.add(backend);
        } else {
          readyBackends.remove(backend);
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
