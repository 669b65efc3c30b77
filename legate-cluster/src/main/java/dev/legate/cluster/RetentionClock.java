package dev.legate.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.cluster.proto.ClockHistory;
import dev.legate.cluster.proto.ClockHistory.Interval;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the age of data in this node's monotonic running time, so that no jump of the wall clock
 * expires it. A stop cannot be told from a jump, and so adds no age either.
 */
final class RetentionClock {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final Logger logger = LoggerFactory.getLogger(RetentionClock.class);
  private static final long WRITE_INTERVAL_MILLIS = 60_000;
  private static final long OFFSET_TOLERANCE_MILLIS = 1_000;
  private static final int MAX_INTERVAL_COUNT = 1_000;

  private final Path file;
  private final InstantSource wallClock;
  private final Stopwatch sinceStart;
  private final long previousRunsMillis;
  private final Deque<Interval> intervals = new ArrayDeque<>();
  private Interval lastWritten = Interval.getDefaultInstance();

  RetentionClock(Path dataDirectory, InstantSource wallClock, Ticker ticker) throws IOException {
    this.wallClock = wallClock;
    file = dataDirectory.resolve("clock-history");
    sinceStart = Stopwatch.createStarted(ticker);
    try {
      if (Files.exists(file)) {
        intervals.addAll(ClockHistory.parseFrom(Files.readAllBytes(file)).getIntervalsList());
      }
    } catch (InvalidProtocolBufferException e) {
      logger.warn("{} is damaged, so the running time starts again at zero", file, e);
    }
    previousRunsMillis = intervals.isEmpty() ? 0 : intervals.getLast().getEndMillis();
  }

  Duration getRunningTime() {
    return sinceStart.elapsed().plusMillis(previousRunsMillis);
  }

  /** Returns the wall time without its forward jumps in the last {@code period} of running time. */
  synchronized Instant getTime(Duration period) {
    long runningMillis = recordSample().getEndMillis();
    Interval oldest =
        intervals.stream()
            .filter(interval -> interval.getEndMillis() >= runningMillis - period.toMillis())
            .findFirst()
            .orElseThrow();
    return Instant.ofEpochMilli(runningMillis + oldest.getOffsetMillis());
  }

  /** One thread must call this in each {@link #SAMPLE_INTERVAL}. */
  void updateHistory() throws IOException {
    Interval latest;
    ClockHistory history;
    synchronized (this) {
      latest = recordSample();
      history = ClockHistory.newBuilder().addAllIntervals(intervals).build();
    }
    if (latest.getEndMillis() - lastWritten.getEndMillis() >= WRITE_INTERVAL_MILLIS
        || Math.abs(latest.getOffsetMillis() - lastWritten.getOffsetMillis())
            >= WRITE_INTERVAL_MILLIS) {
      DurableFiles.write(file, history.toByteArray());
      lastWritten = latest;
    }
  }

  private Interval recordSample() {
    long wallMillis = wallClock.millis();
    long runningMillis = getRunningTime().toMillis();
    long sampledOffsetMillis = wallMillis - runningMillis;
    long offsetMillis = sampledOffsetMillis;
    while (!intervals.isEmpty()
        && intervals.getLast().getOffsetMillis() >= sampledOffsetMillis - OFFSET_TOLERANCE_MILLIS) {
      offsetMillis = Math.min(offsetMillis, intervals.removeLast().getOffsetMillis());
    }
    intervals.add(
        Interval.newBuilder().setEndMillis(runningMillis).setOffsetMillis(offsetMillis).build());
    if (intervals.size() > MAX_INTERVAL_COUNT) {
      Interval.Builder merged = intervals.removeFirst().toBuilder();
      intervals.addFirst(merged.setEndMillis(intervals.removeFirst().getEndMillis()).build());
    }
    return intervals.getLast();
  }
}
