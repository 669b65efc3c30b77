package dev.legate.testing.history;

/** A fault that was in force for the whole time from {@code startNanos} to {@code endNanos}. */
record Fault(Kind kind, String target, long startNanos, long endNanos) {
  enum Kind {
    KILL_NODE,
    /** A planned stop, with SIGTERM. */
    STOP_NODE,
    PAUSE_NODE,
    ISOLATE_NODE,
    /** One node alone cannot reach the other sites. */
    CUT_NODE_LINK,
    WIPE_NODE,
    ROLL_BACK_NODE,
    /** The syncs of one node block. */
    HANG_DISK,
    /** The syncs or the writes of one node fail with EIO. */
    FAIL_DISK,
    FILL_DISK,
    CRASH_SITE,
    /** A node that lost its data and one that missed writes restart without the third. */
    STALE_MAJORITY,
    /** A node joins, and then a running node is removed. */
    ADD_AND_REMOVE_NODE,
    /** A node is lost with its disk, and another replaces it. */
    REPLACE_NODE,
    /** All disks of a site are lost. The fault lasts until the restored site has recovered. */
    RESTORE_SITE,
    CUT_LINK,
    CUT_LINK_ONE_WAY,
    FLAP_LINK
  }

  boolean covers(Operation<?> operation) {
    return startNanos < operation.startNanos() && operation.endNanos() < endNanos;
  }
}
