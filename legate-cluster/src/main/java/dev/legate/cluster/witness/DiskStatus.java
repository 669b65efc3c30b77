package dev.legate.cluster.witness;

/**
 * Whether a site's disks may continue the streams of their incarnation.
 *
 * @param reason a clause for operators, such as "it was restored from a backup"; empty if the state
 *     is {@link State#CURRENT}
 */
public record DiskStatus(State state, String reason) {
  /** Until an incarnation begins on these disks, or is admitted on others. */
  public static final DiskStatus RESTORED =
      new DiskStatus(State.OUTDATED, "it was restored from a backup");

  static final DiskStatus CURRENT = new DiskStatus(State.CURRENT, "");
  static final DiskStatus CHECKING =
      new DiskStatus(
          State.CHECKING, "it has restarted, and is comparing its disks with its witness");

  /** Only {@link #CURRENT} allows the site to serve users or to append to a stream. */
  public enum State {
    /** The node has started, and has no result yet. */
    CHECKING,
    CURRENT,
    /** Nothing excludes a rollback. Ends when the witness, a node or an operator answers. */
    UNCONFIRMED,
    /** The disks were restored, rolled back, emptied or sealed. Ends with a new incarnation. */
    OUTDATED
  }

  public boolean isCurrent() {
    return state == State.CURRENT;
  }
}
