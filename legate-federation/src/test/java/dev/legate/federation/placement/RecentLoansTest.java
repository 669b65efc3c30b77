package dev.legate.federation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Lease;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentLoansTest {
  private static final long PROJECT_ID = 7;
  private static final String FIRST_SCOPE = "refs/heads/builds/0";

  private Duration elapsedTime = Duration.ZERO;
  private final RecentLoans loans =
      new RecentLoans(
          Duration.ofSeconds(3),
          Duration.ofSeconds(20),
          new Ticker() {
            @Override
            public long read() {
              return elapsedTime.toNanos();
            }
          });

  @Test
  void firstLoanOfABulkRecallLastsUntilTheRecallStops() {
    for (int batch = 0; batch < 10; batch++) {
      observeLoans(batch * 500, 500);
      elapsedTime = elapsedTime.plusSeconds(5);

      assertThat(loans.isRecent(PROJECT_ID, FIRST_SCOPE)).isTrue();
    }
    assertThat(loans.isRecent(PROJECT_ID + 1, FIRST_SCOPE)).isFalse();

    elapsedTime = elapsedTime.plusSeconds(20);

    assertThat(loans.isRecent(PROJECT_ID, FIRST_SCOPE)).isFalse();
  }

  @Test
  void singleLoansDoNotProlongEachOther() {
    observeLoans(0, 1);
    elapsedTime = elapsedTime.plusSeconds(2);
    observeLoans(1, 1);
    assertThat(loans.isRecent(PROJECT_ID, FIRST_SCOPE)).isTrue();

    elapsedTime = elapsedTime.plusSeconds(2);

    assertThat(loans.isRecent(PROJECT_ID, FIRST_SCOPE)).isFalse();
  }

  private void observeLoans(int firstIndex, int count) {
    loans.observeChanges(
        PROJECT_ID,
        IntStream.range(firstIndex, firstIndex + count)
            .mapToObj(index ->
                Lease.newBuilder()
                    .setScope("refs/heads/builds/" + index)
                    .setSite("frankfurt")
                    .setHomeSite("bangalore"))
            .map(lease -> Change.newBuilder().setLease(lease).build())
            .toList());
  }
}
