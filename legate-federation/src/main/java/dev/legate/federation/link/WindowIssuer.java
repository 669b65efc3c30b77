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

  private final Map<NodeIdentity, Deadline> bulkSenders = new HashMap<>();

  /** Returns the bytes that {@code sender} may have in flight. */
  synchronized long issueWindow(NodeIdentity sender, boolean sendingBulk) {
    bulkSenders.put(sender, Deadline.after(sendingBulk ? SENDER_TIMEOUT : Duration.ZERO));
    bulkSenders.values().removeIf(Deadline::isExpired);
    return BUDGET_BYTES / Sets.union(bulkSenders.keySet(), Set.of(sender)).size();
  }
}
