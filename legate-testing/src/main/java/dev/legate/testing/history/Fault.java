package dev.legate.testing.history;

import java.util.List;

/**
 * A fault that was in force for the whole time from {@code startNanos} to {@code endNanos}.
 *
 * @param servingNodes the nodes on which no local write may fail meanwhile
 */
record Fault(Kind kind, String target, long startNanos, long endNanos, List<String> servingNodes) {
  enum Kind {
    KILL_NODE,
    /** A planned stop, with SIGTERM. */
    STOP_NODE,
    PAUSE_NODE,
    /** A pause that lasts until the site has routed around the node. */
    FREEZE_NODE,
    /** A node's connections to its site stall again and again, as packet loss makes them do. */
    DELAY_NODE,
    ISOLATE_NODE,
    /** Two nodes cannot reach each other, and both reach the rest of their site. */
    SEPARATE_NODES,
    /** One node alone cannot reach the other sites. */
    CUT_NODE_LINK,
    WIPE_NODE,
    ROLL_BACK_NODE,
    /** Each sync of one node takes 50 ms longer. */
    SLOW_DISK,
    /** The syncs of one node block. */
    HANG_DISK,
    /** The syncs or the writes of one node fail with EIO. */
    FAIL_DISK,
    FILL_DISK,
    /** One node is down, and a second has restarted with its own, an old or an empty disk. */
    RESTART_SECOND_NODE,
    CRASH_SITE,
    /** A node that lost its data and one that missed writes restart without the third. */
    STALE_MAJORITY,
    /** A node joins, and then a running node is removed. */
    ADD_AND_REMOVE_NODE,
    /** A node is lost with its disk, and another replaces it. */
    REPLACE_NODE,
    /**
     * The primary is killed and rejoins a promoted replica, and the same then happens in reverse.
     */
    FAIL_OVER,
    /**
     * All disks of a site are lost. The fault lasts until the restored site has rejoined or is
     * promoted.
     */
    RESTORE_SITE,
    CUT_LINK,
    CUT_LINK_ONE_WAY,
    /** The link has less bandwidth than the clients need, so requests overtake a backlog. */
    THROTTLE_LINK,
    FLAP_LINK,
    /** A project moves to another shard of its site. */
    MOVE_PROJECT
  }

  Fault(Kind kind, String target, long startNanos, long endNanos) {
    this(kind, target, startNanos, endNanos, List.of());
  }

  boolean overlaps(Operation<?> operation) {
    return startNanos < operation.endNanos() && operation.startNanos() < endNanos;
  }

  boolean covers(Operation<?> operation) {
    return startNanos < operation.startNanos() && operation.endNanos() < endNanos;
  }
}
