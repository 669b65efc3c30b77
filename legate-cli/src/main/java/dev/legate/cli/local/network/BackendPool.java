package dev.legate.cli.local.network;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import java.net.ConnectException;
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
  private final Multiset<InetSocketAddress> missedProbes = ConcurrentHashMultiset.create();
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

  boolean hasReadyBackend() {
    return !readyBackends.isEmpty();
  }

  /** Returns the number of probes since the last one that got any answer. */
  int countMissedProbes(InetSocketAddress backend) {
    return missedProbes.count(backend);
  }

  /** Runs until the thread is interrupted. */
  void pollReadiness(InetSocketAddress backend) {
    URI url = URI.create("http://%s:%d".formatted(backend.getHostString(), backend.getPort()));
    RestClient client = new RestClient(url, null).withTimeout(PROBE_TIMEOUT);
    try {
      while (true) {
        if (probeReadiness(client, backend)) {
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

  private boolean probeReadiness(RestClient client, InetSocketAddress backend) {
    try {
      boolean isReady = client.send("GET", "/readyz", null).isSuccessful();
      missedProbes.setCount(backend, 0);
      return isReady;
    } catch (CommandException e) {
      // A process that is gone has closed its connections, and its successor must keep its own.
      missedProbes.setCount(
          backend, e.getCause() instanceof ConnectException ? 0 : countMissedProbes(backend) + 1);
      return false;
    }
  }
}
