package dev.legate.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ReviewRate;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NumberReservationsTest extends TwoSiteFixture {
  private static final int REVIEWS_PER_HOUR = 150;

  @Test
  void adaptiveReserveLastsForA72HourCut() {
    workConnected(REVIEWS_PER_HOUR);

    assertThat(countOverflowNumbersInCut(72)).isZero();
  }

  @Test
  void quietProjectKeepsShortNumbers() {
    for (int day = 0; day < 30; day++) {
      bangalore.timeMillis += Duration.ofDays(1).toMillis();
      workConnected(1);
    }

    assertThat(openReview(frankfurt)).isLessThan(130);
  }

  @Test
  void peakHalvesInTwoWeeks() {
    ReviewRate rate = ReviewRate.newBuilder().setPeakPerHour(100).build();

    assertThat(NumberReservations.addReview(rate, Duration.ofDays(14).toMillis()).getPeakPerHour())
        .isEqualTo(50);
  }

  /** Each analysis starts from the stored estimate, as it does after a restart. */
  private void workConnected(int reviewCount) {
    for (int i = 0; i < reviewCount; i++) {
      assertThat(ReviewNumbers.isOverflow(openReview(bangalore))).isFalse();
      bangalore.deliverTo(frankfurt);
      ActivityAnalysis analysis = new ActivityAnalysis(frankfurt.view());
      analysis
          .planRefills()
          .forEach(refill -> frankfurt.accept(Command.newBuilder().setReserveNumbers(refill)));
      frankfurt.accept(Command.newBuilder().setLocalWrite(analysis.toLocalWrite()));
      frankfurt.deliverTo(bangalore);
    }
  }

  private long countOverflowNumbersInCut(int hours) {
    return IntStream.range(0, hours * REVIEWS_PER_HOUR)
        .map(_ -> openReview(bangalore))
        .filter(ReviewNumbers::isOverflow)
        .count();
  }

  private int openReview(TestSite site) {
    site.timeMillis += Duration.ofHours(1).toMillis() / REVIEWS_PER_HOUR;
    return site.openReview();
  }
}
