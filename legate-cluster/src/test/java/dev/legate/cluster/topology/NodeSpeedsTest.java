package dev.legate.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeSpeedsTest {
  private static final Duration INTERVAL = Duration.ofSeconds(100);

  private final NodeSpeeds speeds = new NodeSpeeds();

  @Test
  void comparesNodesOnlyWhileOneIsBusy() {
    speeds.addInterval(INTERVAL, Map.of("a", createSample(9000, 10), "b", createSample(2000, 9)));
    assertThat(speeds.computeSpeeds()).isEmpty();

    speeds.addInterval(
        INTERVAL,
        Map.of("a", createSample(9000, 90), "b", createSample(9000, 30), "c", createSample(0, 9)));

    assertThat(speeds.computeSpeeds()).isEqualTo(Map.of("a", 0.5, "b", 1.5));
  }

  private static NodeSpeeds.Sample createSample(int requestCount, int busySeconds) {
    return new NodeSpeeds.Sample(requestCount, Duration.ofSeconds(busySeconds));
  }
}
