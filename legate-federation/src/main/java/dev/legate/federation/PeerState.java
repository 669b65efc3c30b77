package dev.legate.federation;

import java.time.Duration;
import java.time.Instant;

/**
 * The state of the link to another site.
 *
 * @param since when {@code connected} took its value
 * @param roundTripTime the last measurement, or zero if there is none
 */
public record PeerState(String site, boolean connected, Instant since, Duration roundTripTime) {}
