package dev.legate.cluster.topology;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates how many requests each node can serve, relative to the others, from its work and its
 * CPU time. Only busy intervals count, because an idle node's time says nothing about its speed.
 */
final class NodeSpeeds {
  /** Of the median node, because one node is also busy when it compiles or repacks. */
  private static final double MIN_BUSY_UTILIZATION = 1.0 / 3;

  private static final Duration MIN_MEASURED_TIME = Duration.ofMinutes(2);

  /** In busy time. */
  private static final Duration HALF_LIFE = Duration.ofMinutes(5);

  private static final double MIN_NODE_REQUEST_COUNT = 1000;
  private static final double MAX_SPEED_RATIO = 4;

  private final Map<String, Double> requestCounts = new HashMap<>();
  private final Map<String, Double> busySeconds = new HashMap<>();
  private Duration measuredTime = Duration.ZERO;

  /** What one node did in an interval. {@code busyTime} is its CPU time for each processor. */
  record Sample(double requestCount, Duration busyTime) {}

  void addInterval(Duration elapsed, Map<String, Sample> samplesByNode) {
    double medianNanos =
        Quantiles.median()
            .compute(
                samplesByNode.values().stream()
                    .map(sample -> sample.busyTime().toNanos())
                    .toList());
    if (medianNanos < MIN_BUSY_UTILIZATION * elapsed.toNanos()) {
      return;
    }
    measuredTime = measuredTime.plus(elapsed);
    double decay = Math.pow(0.5, (double) elapsed.toNanos() / HALF_LIFE.toNanos());
    samplesByNode.forEach((node, sample) -> {
      requestCounts.merge(node, sample.requestCount(), (old, added) -> old * decay + added);
      busySeconds.merge(
          node, sample.busyTime().toNanos() / 1e9, (old, added) -> old * decay + added);
    });
  }

  /** Returns multiples of the average speed, for the nodes that have had enough requests. */
  Map<String, Double> computeSpeeds() {
    if (measuredTime.compareTo(MIN_MEASURED_TIME) < 0) {
      return Map.of();
    }
    Map<String, Double> rates = new HashMap<>();
    Maps.filterValues(requestCounts, count -> count >= MIN_NODE_REQUEST_COUNT)
        .forEach((node, count) -> rates.put(node, count / busySeconds.getOrDefault(node, 0.0)));
    double average = rates.values().stream().mapToDouble(rate -> rate).average().orElse(1);
    return Map.copyOf(
        Maps.transformValues(
            rates, rate -> Math.clamp(rate / average, 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO)));
  }
}
