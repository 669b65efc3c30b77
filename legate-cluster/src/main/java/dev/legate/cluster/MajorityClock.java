package dev.legate.cluster;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * A node's clock, unless that is far from the time of most nodes. Retention would otherwise delete
 * the records that the node stamps too early, and a revocation that it stamps too late would hide
 * audit flags.
 */
public record MajorityClock(InstantSource local, InstantSource lowerBound, InstantSource upperBound)
    implements InstantSource {
  private static final Duration MAX_LAG = Duration.ofMinutes(1);
  private static final Duration MAX_LEAD = Duration.ofSeconds(5);

  @Override
  public Instant instant() {
    return Comparators.max(
        Comparators.min(local.instant(), upperBound.instant().plus(MAX_LEAD)),
        lowerBound.instant().minus(MAX_LAG));
  }
}
