package dev.legate.testing.history;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * A fault that was in force for the whole time from {@code startNanos} to {@code endNanos}.
 *
 * @param servingNodes the nodes on which no local write may fail meanwhile
 * @param forks the parts of that time in which a site's writes could become orphans
 */
record Fault(
    Kind kind,
    String target,
    long startNanos,
    long endNanos,
    List<String> servingNodes,
    List<Fork> forks) {
  /** From the last moment at which all sites had the records of {@code site} until its rejoin. */
  record Fork(String site, long startNanos, long endNanos) {
    boolean overlaps(Operation<?> operation) {
      return startNanos < operation.endNanos() && operation.startNanos() < endNanos;
    }
  }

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
     * Like {@link #FAIL_OVER}, but with orphans: one primary is killed under load, and the other is
     * cut off and keeps writing.
     */
    LOSE_PRIMARY,
    /** A replica is cut off and retired, keeps writing, and rejoins. */
    LOSE_REPLICA,
    /** The primary role moves to a replica and back, which no local write may notice. */
    SWITCH_OVER,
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
    /** One replica loses only its link to the primary, and so needs a tunnel. Needs three sites. */
    BREAK_ONE_LINK,
    /** A project moves to another shard of its site. */
    MOVE_PROJECT,
    /**
     * A replica stops storing or writing some projects, until it has been admitted to them again.
     */
    CHANGE_SUBSCRIPTION;

    /** A site of fewer nodes would lose its data, or lacks the nodes that the fault involves. */
    boolean needsThreeNodes() {
      return switch (this) {
        case DELAY_NODE,
            ISOLATE_NODE,
            SEPARATE_NODES,
            WIPE_NODE,
            ROLL_BACK_NODE,
            HANG_DISK,
            FAIL_DISK,
            FILL_DISK,
            RESTART_SECOND_NODE,
            STALE_MAJORITY,
            ADD_AND_REMOVE_NODE,
            REPLACE_NODE ->
            true;
        default -> false;
      };
    }

    boolean movesPrimary() {
      return this == FAIL_OVER || this == LOSE_PRIMARY || this == SWITCH_OVER;
    }

    /** Such a fault needs an operator at several sites, and so runs alone. */
    boolean involvesAllSites() {
      return movesPrimary() || this == LOSE_REPLICA;
    }
  }

  Fault(Kind kind, String target, long startNanos, long endNanos) {
    this(kind, target, startNanos, endNanos, List.of(), List.of());
  }

  /** Returns the {@code target} of a change of subscription. */
  static String formatSubscription(String site, List<String> patterns) {
    return site + " " + String.join(" ", patterns);
  }

  /** Returns whether {@code site} may have passed requests for {@code project} to the primary. */
  boolean changesSubscription(String site, String project) {
    if (kind != Kind.CHANGE_SUBSCRIPTION || !target.startsWith(site + " ")) {
      return false;
    }
    List<String> patterns = Splitter.on(' ').splitToList(target);
    return patterns.contains(project)
        || patterns.stream().anyMatch(owner -> project.startsWith(owner + "/"));
  }

  boolean overlaps(Operation<?> operation) {
    return startNanos < operation.endNanos() && operation.startNanos() < endNanos;
  }

  boolean covers(Operation<?> operation) {
    return startNanos < operation.startNanos() && operation.endNanos() < endNanos;
  }
}
