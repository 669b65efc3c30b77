package dev.legate.cluster.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.concurrent.FailureIsolator.Result;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureIsolatorTest {
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final FailureIsolator isolator = new FailureIsolator("search", meters);

  @Test
  void countsFailuresThatWouldRecur() {
    assertThat(runThrowing(new DateTimeException("out of range"))).isEqualTo(Result.FAILED);
    assertThat(runThrowing(new RefusedException(Code.INVALID, "too large")))
        .isEqualTo(Result.FAILED);
    assertThat(meters.get("legate.consumer.failures").counter().count()).isEqualTo(2);
  }

  @Test
  void postponesTaskDuringOutageWithoutCountingIt() {
    assertThat(runThrowing(new RefusedException(Code.UNAVAILABLE, "no leader")))
        .isEqualTo(Result.POSTPONED);
    assertThat(runThrowing(new OutcomeUnknownException("timeout"))).isEqualTo(Result.POSTPONED);
    assertThat(meters.get("legate.consumer.failures").counter().count()).isZero();
  }

  @Test
  void postponesItemWithReadErrorAndCountsItOnce() {
    RuntimeException failure = new UncheckedIOException(new IOException("corrupt pack"));

    assertThat(List.of(runThrowing(failure), runThrowing(failure))).containsOnly(Result.POSTPONED);
    assertThat(meters.get("legate.consumer.failures").counter().count()).isEqualTo(1);
  }

  @Test
  void givesUpItemWhoseReadErrorOutlastsTheTimeout() {
    Result result =
        new FailureIsolator("search", meters, Duration.ZERO)
            .runTask(
                "item",
                () -> {
                  throw new IOException("corrupt pack");
                });

    assertThat(result).isEqualTo(Result.FAILED);
  }

  private Result runThrowing(RuntimeException failure) {
    return isolator.runTask(
        "item",
        () -> {
          throw failure;
        });
  }
}
