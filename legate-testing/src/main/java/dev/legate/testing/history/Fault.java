package dev.legate.testing.history;

/** A fault that was in force for the whole time from {@code startNanos} to {@code endNanos}. */
record Fault(Kind kind, String target, long startNanos, long endNanos) {
  enum Kind {
    KILL_NODE,
    PAUSE_NODE,
    ISOLATE_NODE,
    WIPE_NODE,
    ROLL_BACK_NODE,
    CRASH_SITE,
    /** A node that lost its data and one that missed writes restart without the third. */
    STALE_MAJORITY,
    CUT_LINK,
    CUT_LINK_ONE_WAY,
    FLAP_LINK
  }

  boolean covers(Operation<?> operation) {
    return startNanos < operation.startNanos() && operation.endNanos() < endNanos;
  }
}
