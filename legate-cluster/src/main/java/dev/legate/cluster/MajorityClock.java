package dev.legate.cluster;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * A node's clock, unless that is far behind the time of most nodes. Retention would otherwise
 * delete the records that the node stamps too early.
 */
public record MajorityClock(InstantSource local, InstantSource majority) implements InstantSource {
  private static final Duration MAX_LAG = Duration.ofMinutes(1);

  @Override
  public Instant instant() {
    return Comparators.max(local.instant(), majority.instant().minus(MAX_LAG));
  }
}
