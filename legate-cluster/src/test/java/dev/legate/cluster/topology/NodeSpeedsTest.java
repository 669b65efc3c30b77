package dev.legate.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeSpeedsTest {
  private static final Duration INTERVAL = Duration.ofSeconds(100);

  private final NodeSpeeds speeds = new NodeSpeeds();

  @Test
  void oneBusyNodeChangesNoSpeed() {
    for (int round = 0; round < 10; round++) {
      speeds.addInterval(
          INTERVAL,
          Map.of("a", createSample(900, 99), "b", createSample(900, 9), "c", createSample(900, 9)));
    }

    assertThat(speeds.computeSpeeds()).isEmpty();
  }

  @Test
  void comparesNodesOfSiteThatStaysBusy() {
    Map<String, NodeSpeeds.Sample> samples =
        Map.of("a", createSample(9000, 90), "b", createSample(18_000, 60), "c", createSample(0, 9));
    speeds.addInterval(INTERVAL, samples);
    assertThat(speeds.computeSpeeds()).isEmpty();

    speeds.addInterval(INTERVAL, samples);

    assertThat(Maps.transformValues(speeds.computeSpeeds(), speed -> Math.round(100 * speed)))
        .isEqualTo(Map.of("a", 50L, "b", 150L));
  }

  private static NodeSpeeds.Sample createSample(int requestCount, int busySeconds) {
    return new NodeSpeeds.Sample(requestCount, Duration.ofSeconds(busySeconds));
  }
}
