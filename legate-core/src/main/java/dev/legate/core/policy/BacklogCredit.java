package dev.legate.core.policy;

/**
 * The rate at which a receiver lets one sending node deliver backlog. It grows while the receiver's
 * own writes stay fast, and shrinks when they slow down.
 *
 * @param growth the fraction by which the rate grows next. It restarts from zero at each
 *     congestion, so that the rate stays just below the congested one for most of the time.
 */
public record BacklogCredit(long bytesPerSecond, double growth) {
  /** What applying one record costs the receiver beyond its size. */
  public static final int RECORD_COST_BYTES = 16 << 10;

  /** A backlog must drain even if the receiver is slow for a reason of its own. */
  public static final long MINIMUM_RATE = 1 << 20;

  /** The credit that a slow sender may have without using it. */
  public static final long MIN_USABLE_RATE = 4 << 20;

  /** Above 1 Gbit/s. The sender's window limits the start, so the credit need not. */
  static final long INITIAL_RATE = 160 << 20;

  private static final double MAX_GROWTH = 0.5;
  private static final double GROWTH_STEP = 0.02;

  public static final BacklogCredit INITIAL = new BacklogCredit(INITIAL_RATE, MAX_GROWTH);

  /** For a receiver with many users, whom a start at the full rate would delay for seconds. */
  public static final BacklogCredit INITIAL_UNDER_LOAD =
      new BacklogCredit(2 * MIN_USABLE_RATE, MAX_GROWTH);

  /** Bounds the queue that a sender can build up in a link that is slower than its credit. */
  private static final double MAX_UNUSED_FACTOR = 2;

  private static final double DECREASE_FACTOR = 0.8;
  private static final int MAX_DECREASES_PER_INTERVAL = 3;

  /** Some growth always remains, so that the rate recovers on a node that stays busy. */
  public BacklogCredit limitGrowth(double maxGrowth) {
    return new BacklogCredit(bytesPerSecond, Math.min(growth, Math.max(GROWTH_STEP, maxGrowth)));
  }

  /** Returns the credit for the next interval, given the rate that the sender achieved. */
  public BacklogCredit advance(long achievedBytesPerSecond, int congestionLevel) {
    if (achievedBytesPerSecond == 0) {
      return INITIAL;
    }
    if (congestionLevel > 0) {
      // From the rate in use: withdrawing unused credit would relieve nothing.
      double factor =
          Math.pow(DECREASE_FACTOR, Math.min(congestionLevel, MAX_DECREASES_PER_INTERVAL));
      long reducedRate =
          Math.max(
              MINIMUM_RATE, (long) (Math.min(bytesPerSecond, achievedBytesPerSecond) * factor));
      return new BacklogCredit(reducedRate, 0);
    }

    // Until the first congestion, the rate that was achieved lags behind the growing window.
    long usableRate =
        Math.max(
            bytesPerSecond >= INITIAL_RATE ? INITIAL_RATE : MIN_USABLE_RATE,
            (long) (achievedBytesPerSecond * MAX_UNUSED_FACTOR));
    return new BacklogCredit(
        Math.min(usableRate, (long) (bytesPerSecond * (1 + growth))),
        Math.min(MAX_GROWTH, growth + GROWTH_STEP));
  }
}
