package dev.legate.core.policy;

import dev.legate.core.ProjectView;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.ReviewRate;
import dev.legate.core.proto.SiteState;
import java.time.Duration;
import java.util.OptionalInt;

/** Decides how many review numbers a replica holds. */
public final class NumberReservations {
  /** The length of cut that the reserve lasts for at the peak rate. */
  public static final int RESERVE_HOURS = 72;

  /** Keeps one scripted burst from using up a project's short numbers. */
  static final int MAX_RESERVE = 100_000;

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** Long enough that a weekend or a holiday does not shrink the next working day's reserve. */
  private static final double PEAK_HALF_LIFE_HOURS = 14 * 24;

  /** A refill overshoots, so that the next review does not cause another. */
  private static final double REFILL_FACTOR = 1.25;

  private NumberReservations() {}

  /** Returns {@code rate} with one more review, created at {@code timeMillis}. */
  public static ReviewRate addReview(ReviewRate rate, long timeMillis) {
    // A clock that stepped back counts in the current hour.
    long hour = Math.max(timeMillis / HOUR_MILLIS, rate.getHour());
    long elapsedHours = hour - rate.getHour();
    ReviewRate.Builder updated = rate.toBuilder();
    if (elapsedHours > 0) {
      updated
          .setHour(hour)
          .setCountInHour(0)
          .setCountInPreviousHour(elapsedHours == 1 ? rate.getCountInHour() : 0)
          .setPeakPerHour(
              rate.getPeakPerHour() * Math.pow(0.5, elapsedHours / PEAK_HALF_LIFE_HOURS));
    }
    int count = updated.getCountInHour() + 1;
    double previousHourWeight = 1 - (double) (timeMillis % HOUR_MILLIS) / HOUR_MILLIS;
    double slidingCount = count + updated.getCountInPreviousHour() * previousHourWeight;
    return updated
        .setCountInHour(count)
        .setPeakPerHour(Math.max(updated.getPeakPerHour(), slidingCount))
        .build();
  }

  /** Returns the reserve with which a new incarnation of {@code replica} starts. */
  public static int planAdmission(ProjectView view, String replica) {
    ReviewRate rate =
        StoredActivity.readActivity(view)
            .getReviewRatesBySiteOrDefault(replica, ReviewRate.getDefaultInstance());
    return planRefill(SiteState.getDefaultInstance(), rate).orElseThrow();
  }

  /** Returns the count to top the reserve of {@code site} up to, or empty if it has enough. */
  public static OptionalInt planRefill(SiteState site, ReviewRate rate) {
    int requiredCount =
        Math.clamp(
            (long) Math.ceil(rate.getPeakPerHour() * RESERVE_HOURS),
            ReviewNumbers.MINIMUM_RESERVE,
            MAX_RESERVE);
    if (ReviewNumbers.countReserved(site) >= requiredCount
        && ReviewNumbers.countNumbers(site.getOverflowNumbers()) > 0) {
      return OptionalInt.empty();
    }
    return OptionalInt.of((int) (requiredCount * REFILL_FACTOR));
  }
}
