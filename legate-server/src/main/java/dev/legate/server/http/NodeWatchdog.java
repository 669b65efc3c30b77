package dev.legate.server.http;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Cancels a stream to a node that has frozen or been cut off, long before its connection fails. */
public final class NodeWatchdog implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Counting checks, unlike reading a clock, does not blame the node for a pause of this one. */
  private static final int MAX_FAILED_CHECK_COUNT = 20;

  private static final int FAILOVER_CHECK_COUNT = 2;

  private final SiteCluster cluster;
  private final String node;
  private final RpcStream<?, ?> stream;
  private final Thread thread;
  private boolean closed;

  /** While {@code canFailOver} holds, it cancels sooner, and also if the node withdraws. */
  public NodeWatchdog(
      SiteCluster cluster, String node, RpcStream<?, ?> stream, BooleanSupplier canFailOver) {
    this.cluster = cluster;
    this.node = node;
    this.stream = stream;
    thread = Thread.startVirtualThread(() -> watchNode(canFailOver));
  }

  @Override
  public synchronized void close() {
    closed = true;
    thread.interrupt();
  }

  private void watchNode(BooleanSupplier canFailOver) {
    // A withdrawn node gets a request only if no healthy one takes it.
    boolean wasHealthy = cluster.isHealthy(node);
    int failedCount = 0;
    int unhealthyCount = 0;
    try {
      while (failedCount < MAX_FAILED_CHECK_COUNT
          && (unhealthyCount < FAILOVER_CHECK_COUNT || !canFailOver.getAsBoolean())) {
        Thread.sleep(CHECK_INTERVAL);
        failedCount = cluster.isConnected(node) ? 0 : failedCount + 1;
        unhealthyCount = wasHealthy && !cluster.isHealthy(node) ? unhealthyCount + 1 : failedCount;
      }
      cancelStream();
    } catch (InterruptedException _) {
      // The request has ended.
    }
  }

  /** After {@link #close}, the stream may carry another request. */
  private synchronized void cancelStream() {
    if (!closed) {
      stream.close();
    }
  }
}
