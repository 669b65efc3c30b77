package dev.legate.cluster.admin;

import dev.legate.cluster.NodeAddress;
import java.util.List;
import java.util.Map;

/**
 * One node as an operator sees it.
 *
 * @param shards the shards of which it is a member
 * @param movingShards the shards that are being created on it, or moving to it or away from it
 * @param problems by shard ID, why a copy does not serve requests
 */
public record NodeDescription(
    NodeAddress address,
    State state,
    boolean leaving,
    List<Integer> shards,
    List<Integer> ledShards,
    List<Integer> movingShards,
    Map<Integer, String> problems) {
  /** Whether the node takes requests. */
  public enum State {
    READY,
    NOT_READY,
    UNREACHABLE
  }
}
