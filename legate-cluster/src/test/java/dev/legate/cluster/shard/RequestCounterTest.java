package dev.legate.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestCounterTest {
  @Test
  void countsDecayAndSurviveRestart(@TempDir Path directory) {
    AtomicLong nanos = new AtomicLong();
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nanos.get();
          }
        };
    RequestCounter counter = new RequestCounter(directory.resolve("counts"), ticker);
    IntStream.range(0, 100).forEach(_ -> counter.countRequest(7));
    counter.countRequest(8);
    nanos.set(Duration.ofDays(1).toNanos());

    assertThat(counter.readCounts()).isEqualTo(Map.of(7L, 50L));
    assertThat(new RequestCounter(directory.resolve("counts"), ticker).readCounts())
        .isEqualTo(Map.of(7L, 50L));
  }
}
