package dev.legate.cluster;

import dev.legate.storage.NodeStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;

/** One node's part of a site. */
public abstract class ClusterNode implements SiteCluster, AutoCloseable {
  /** Creates the node. Register RPC methods and listeners, then call {@link #start}. */
  public static ClusterNode open(
      NodeSettings settings, ClusterConfig config, NodeStore store, MeterRegistry meters)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Opens the ports and begins recovery, without waiting for other nodes. */
  public abstract void start() throws IOException;

  /** Hands the shards that this node leads to other nodes, ahead of a planned stop. */
  public abstract void drain();

  @Override
  public abstract void close();
}
