package dev.legate.server.web.admin;

import dev.legate.federation.SiteStatus;
import dev.legate.server.web.admin.StatusHistory.Sample;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** A time series as the points of an SVG polyline, scaled from zero to its peak. */
public record Plot(String points, long peak, Instant start) {
  public static final int WIDTH = 300;
  public static final int HEIGHT = 100;

  static Plot create(List<Sample> samples, String site, ToLongFunction<SiteStatus.Peer> metric) {
    Instant start = samples.getFirst().time();
    long spanMillis = Math.max(1, Duration.between(start, samples.getLast().time()).toMillis());
    // Samples that share a column keep their maximum, so that no spike is lost.
    SortedMap<Long, Long> valuesByX = new TreeMap<>();
    for (Sample sample : samples) {
      long x = Duration.between(start, sample.time()).toMillis() * WIDTH / spanMillis;
      sample.peers().stream()
          .filter(peer -> peer.link().site().equals(site))
          .forEach(peer -> valuesByX.merge(x, metric.applyAsLong(peer), Math::max));
    }
    valuesByX.putIfAbsent((long) WIDTH, valuesByX.lastEntry().getValue());
    long peak = Collections.max(valuesByX.values());
    String points =
        valuesByX.entrySet().stream()
            .map(point ->
                point.getKey() + "," + (HEIGHT - point.getValue() * HEIGHT / Math.max(1, peak)))
            .collect(Collectors.joining(" "));
    return new Plot(points, peak, start);
  }
}
