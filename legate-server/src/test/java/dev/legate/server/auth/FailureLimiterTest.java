package dev.legate.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FailureLimiterTest {
  private final AtomicLong nanos = new AtomicLong();
  private final FailureLimiter limiter = new FailureLimiter(nanos::get);

  @Test
  void limitsDistinctFailuresOfOneAddressForOneWindow() {
    for (int index = 0; index < FailureLimiter.MAX_FAILURES_PER_WINDOW; index++) {
      limiter.recordFailure("guessing", "hash-" + index);
      limiter.recordFailure("repeating", "hash");
    }
    assertThat(limiter.isLimited("guessing")).isTrue();
    assertThat(limiter.isLimited("repeating")).isFalse();

    nanos.addAndGet(FailureLimiter.WINDOW.toNanos());
    assertThat(limiter.isLimited("guessing")).isFalse();
  }
}
