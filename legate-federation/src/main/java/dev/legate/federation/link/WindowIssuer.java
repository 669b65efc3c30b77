package dev.legate.federation.link;

import com.google.common.collect.Sets;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.tls.NodeIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The receiver's side of flow control: divides a part of this node's heap among its senders. */
final class WindowIssuer {
  private static final Duration SENDER_TIMEOUT = Duration.ofSeconds(3);

  /** A node that stalls can hold all that its senders have in flight, each byte twice. */
  private static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /**
   * A node with users stores a backlog slower than the link delivers it. More bytes in flight would
   * only arrive in bursts, and wait in the heap, where each collection copies them.
   */
  private static final long BUDGET_BYTES_WITH_USERS = 40 << 20;

  /** Many senders spread their bytes over as many receivers, and so cause no queue with this. */
  private static final long MIN_REDUCED_WINDOW_BYTES = 8 << 20;

  private final Map<NodeIdentity, Deadline> bulkSenders = new HashMap<>();

  /** Returns the bytes that {@code sender} may have in flight. */
  synchronized long issueWindow(NodeIdentity sender, boolean sendingBulk, boolean hasUsers) {
    bulkSenders.put(sender, Deadline.after(sendingBulk ? SENDER_TIMEOUT : Duration.ZERO));
    bulkSenders.values().removeIf(Deadline::isExpired);
    int senderCount = Sets.union(bulkSenders.keySet(), Set.of(sender)).size();
    long windowBytes = BUDGET_BYTES / senderCount;
    return hasUsers
        ? Math.min(
            windowBytes, Math.max(MIN_REDUCED_WINDOW_BYTES, BUDGET_BYTES_WITH_USERS / senderCount))
        : windowBytes;
  }
}
