package dev.legate.storage;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;

/** All persistent state of one node, except its Raft logs. */
public final class NodeStore implements AutoCloseable {
  private NodeStore() {}

  /** Opens or creates the store and starts its background maintenance. */
  public static NodeStore open(Path directory, StorageConfig config, MeterRegistry meters)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the shard's store, which is empty on first use. */
  public ShardStore openShard(int shardId) {
    throw new UnsupportedOperationException();
  }

  public void setRepairSource(RepairSource repairSource) {
    throw new UnsupportedOperationException();
  }

  /** Throws a refusal if the disk is nearly full. */
  public void requireFreeSpace() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
