package dev.legate.server.http;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcStream;
import java.time.Duration;

/** Cancels a stream to a node that has frozen or been cut off, long before its connection fails. */
public final class NodeWatchdog implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Counting checks, unlike reading a clock, does not blame the node for a pause of this one. */
  private static final int MAX_FAILED_CHECK_COUNT = 20;

  private final Thread thread;

  public NodeWatchdog(SiteCluster cluster, String node, RpcStream<?, ?> stream) {
    thread = Thread.startVirtualThread(() -> watchNode(cluster, node, stream));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void watchNode(SiteCluster cluster, String node, RpcStream<?, ?> stream) {
    try {
      int failedCount = 0;
      while (failedCount < MAX_FAILED_CHECK_COUNT) {
        Thread.sleep(CHECK_INTERVAL);
        failedCount = cluster.isConnected(node) ? 0 : failedCount + 1;
      }
      stream.close();
    } catch (InterruptedException _) {
      // The request has ended.
    }
  }
}
