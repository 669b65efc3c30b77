package dev.legate.testing.benchmark.push;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Draws p99 latency against offered load as SVG, with logarithmic axes. */
final class LoadPlot {
  private static final List<String> COLORS =
      List.of("#0969da", "#cf222e", "#1a7f37", "#8250df", "#656d76");
  private static final List<Integer> TICKS = List.of(1, 10, 100, 1000, 10_000);
  private static final int LEFT = 70;
  private static final int TOP = 20;
  private static final int WIDTH = 520;
  private static final int HEIGHT = 300;

  private record Point(double x, double y) {}

  private final Map<String, List<Point>> pointsByServer = new LinkedHashMap<>();

  void add(String server, double ratePerSecond, double latencyMillis) {
    pointsByServer
        .computeIfAbsent(server, _ -> new ArrayList<>())
        .add(new Point(toX(ratePerSecond), toY(latencyMillis)));
  }

  String toSvg() {
    StringBuilder svg = new StringBuilder();
    for (int tick : TICKS) {
      svg.append(
          "<path d='M%.0f %dv%dM%d %.0fh%d' stroke='#d0d7de'/>\n"
              .formatted(toX(tick), TOP, HEIGHT, LEFT, toY(tick), WIDTH));
      svg.append(
          "<text x='%.0f' y='%d' text-anchor='middle'>%,d</text>\n"
              .formatted(toX(tick), TOP + HEIGHT + 18, tick));
      svg.append(
          "<text x='%d' y='%.0f' text-anchor='end'>%,d</text>\n"
              .formatted(LEFT - 6, toY(tick) + 4, tick));
    }
    int index = 0;
    for (Map.Entry<String, List<Point>> series : pointsByServer.entrySet()) {
      String color = COLORS.get(index++ % COLORS.size());
      String coordinates =
          series.getValue().stream()
              .sorted(Comparator.comparingDouble(Point::x))
              .map(point -> "%.0f,%.0f".formatted(point.x(), point.y()))
              .collect(joining(" "));
      svg.append(
          "<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>\n"
              .formatted(coordinates, color));
      series
          .getValue()
          .forEach(point ->
              svg.append(
                  "<circle cx='%.0f' cy='%.0f' r='3' fill='%s'/>\n"
                      .formatted(point.x(), point.y(), color)));
      svg.append(
          "<text x='%d' y='%d' fill='%s'>%s</text>\n"
              .formatted(LEFT + WIDTH + 14, TOP + 20 * index, color, series.getKey()));
    }
    return """
    <svg xmlns='http://www.w3.org/2000/svg' width='720' height='370' font-family='sans-serif' font-size='13'>
    <rect width='720' height='370' fill='white'/>
    <text x='330' y='360' text-anchor='middle'>Offered load (pushes/s)</text>
    <text transform='translate(16 170) rotate(-90)' text-anchor='middle'>p99 latency (ms)</text>
    %s</svg>
    """
        .formatted(svg);
  }

  private static double toX(double value) {
    return LEFT + WIDTH * toFraction(value);
  }

  private static double toY(double value) {
    return TOP + HEIGHT * (1 - toFraction(value));
  }

  private static double toFraction(double value) {
    return Math.clamp(Math.log10(value) / Math.log10(TICKS.getLast()), 0, 1);
  }
}
