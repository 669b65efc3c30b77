package dev.legate.server.webhook;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import dev.legate.server.webhook.proto.Delivery;
import java.time.Duration;

/** Decides whether and when a failed delivery is attempted again. */
final class RetryPolicy {
  /** After this many consecutive rejections, the payload is suspected, and later ones are tried. */
  static final int REJECTIONS_BEFORE_PROBE = 6;

  private static final Duration FIRST_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_DELAY = Duration.ofMinutes(1);
  private static final Duration MAX_OVERTAKEN_DELAY = Duration.ofHours(1);
  static final Duration MAX_DELIVERY_AGE = Duration.ofDays(3);

  /** No response, or one that says that the receiver is down or busy. */
  private static final ImmutableSet<Integer> OUTAGE_STATUSES =
      ImmutableSet.of(0, 408, 429, 502, 503, 504);

  private RetryPolicy() {}

  /** Sets {@code pending} and {@code rejection_count} from the result of the latest attempt. */
  static void classifyAttempt(Delivery.Builder delivery, long majorityMillis) {
    int status = delivery.getStatusCode();
    boolean outage = OUTAGE_STATUSES.contains(status);
    // Either a restarting receiver or the payload can cause these.
    boolean rejected = !outage && (status == 404 || status >= 500);
    // One node's fast clock must not end the attempts.
    long ageMillis = majorityMillis - delivery.getCreatedAtMillis();
    delivery
        .setRejectionCount(rejected ? delivery.getRejectionCount() + 1 : 0)
        .setPending((outage || rejected) && ageMillis < MAX_DELIVERY_AGE.toMillis());
  }

  /** Returns the delay after a failed attempt of the first delivery in a queue. */
  static Duration getDelay(Delivery delivery) {
    return computeBackoff(delivery, MAX_DELAY);
  }

  /** Returns the time of the next attempt of a delivery that later ones have overtaken. */
  static long getDueMillis(Delivery delivery) {
    return delivery.getAttemptedAtMillis()
        + computeBackoff(delivery, MAX_OVERTAKEN_DELAY).toMillis();
  }

  private static Duration computeBackoff(Delivery delivery, Duration maxDelay) {
    int doublings = Math.clamp(delivery.getAttemptCount() - 1L, 0, Short.SIZE);
    return Comparators.min(FIRST_DELAY.multipliedBy(1L << doublings), maxDelay);
  }
}
