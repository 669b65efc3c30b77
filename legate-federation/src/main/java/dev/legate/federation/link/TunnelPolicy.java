package dev.legate.federation.link;

import java.time.Duration;

/**
 * Decides when a {@link Tunnel} carries a link's requests. It takes over as soon as the link's own
 * path is down, and hands back only after that path has worked for {@code holdTime} without a gap.
 * It is not thread-safe.
 */
final class TunnelPolicy {
  enum State {
    CLOSED,
    /** Only heartbeats use the tunnel. */
    PROBING,
    ACTIVE,
    /** New requests take the link's own path, and those in the tunnel have time to end. */
    DRAINING
  }

  /** The state of the path that needs no third site. */
  enum OwnPath {
    UP,
    /** A heartbeat is overdue, but has not timed out. */
    LATE,
    DOWN
  }

  private final Duration trialTime;
  private final Duration holdTime;
  private final Duration drainTime;
  private State state = State.CLOSED;
  private Duration lastFaultTime = Duration.ZERO;
  private Duration trialEndTime = Duration.ZERO;

  /**
   * @param trialTime a new tunnel hands back at once within this time, because it may only have
   *     been the first to notice the end of a full cut
   */
  TunnelPolicy(Duration trialTime, Duration holdTime, Duration drainTime) {
    this.trialTime = trialTime;
    this.holdTime = holdTime;
    this.drainTime = drainTime;
  }

  /** {@code time} is monotonic, from any origin. */
  State updateState(Duration time, OwnPath ownPath, boolean tunnelAnswers) {
    if (ownPath != OwnPath.UP) {
      lastFaultTime = time;
    }
    Duration stableTime = time.minus(lastFaultTime);
    if (!tunnelAnswers) {
      state = ownPath == OwnPath.UP ? State.CLOSED : State.PROBING;
    } else if (ownPath == OwnPath.DOWN) {
      if (state != State.ACTIVE) {
        trialEndTime = state == State.DRAINING ? time : time.plus(trialTime);
      }
      state = State.ACTIVE;
    } else if (state == State.ACTIVE) {
      boolean holds = stableTime.compareTo(holdTime) < 0 && time.compareTo(trialEndTime) >= 0;
      state = holds ? State.ACTIVE : State.DRAINING;
    } else if (state == State.DRAINING) {
      state = stableTime.compareTo(holdTime.plus(drainTime)) < 0 ? State.DRAINING : State.CLOSED;
    } else {
      state = ownPath == OwnPath.UP ? State.CLOSED : State.PROBING;
    }
    return state;
  }
}
