package dev.legate.testing.benchmark.fault;

import com.google.common.base.Splitter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * One timed operation, stored as one line.
 *
 * @param failure empty if the operation succeeded
 */
record Sample(String operation, Instant start, Duration latency, String failure) {
  static Sample parseLine(String line) {
    List<String> fields = Splitter.on(',').limit(4).splitToList(line);
    return new Sample(
        fields.get(0),
        Instant.ofEpochMilli(Long.parseLong(fields.get(1))),
        Duration.ofNanos(Long.parseLong(fields.get(2))),
        fields.get(3));
  }

  String formatLine() {
    return "%s,%d,%d,%s"
        .formatted(
            operation, start.toEpochMilli(), latency.toNanos(), failure.replaceAll("\\R", " "));
  }

  Instant getEnd() {
    return start.plus(latency);
  }
}
