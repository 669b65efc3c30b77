package dev.legate.federation;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The state of the link to another site.
 *
 * @param since when {@code connected} took its value
 * @param roundTripTime the last measurement, or zero if there is none
 */
public record PeerState(String site, boolean connected, Instant since, Duration roundTripTime) {
  /** Returns {@link #since} as users see it in messages. */
  public String formatSince() {
    return since.truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
