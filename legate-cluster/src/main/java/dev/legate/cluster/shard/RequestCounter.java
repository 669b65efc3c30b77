package dev.legate.cluster.shard;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.legate.cluster.proto.LoadReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts this node's requests by project, with exponential decay. The counts survive a restart,
 * after which shards would otherwise move as if no project were busy.
 */
final class RequestCounter {
  private static final Logger logger = LoggerFactory.getLogger(RequestCounter.class);

  /** Long, so that shards do not move with the time of day. */
  private static final Duration HALF_LIFE = Duration.ofDays(1);

  private static final Duration SAVE_INTERVAL = Duration.ofHours(1);

  private final Path file;
  private final AtomicLongMap<Long> counts = AtomicLongMap.create();
  private final Stopwatch sinceLastSave;

  RequestCounter(Path file, Ticker ticker) {
    this.file = file;
    sinceLastSave = Stopwatch.createStarted(ticker);
    try {
      counts.putAll(LoadReport.parseFrom(Files.readAllBytes(file)).getRequestCountsMap());
    } catch (IOException e) {
      logger.debug("Starting without request counts: file={}", file, e);
    }
  }

  void countRequest(long projectId) {
    counts.incrementAndGet(projectId);
  }

  /** Returns the counts by project ID. */
  synchronized Map<Long, Long> readCounts() {
    Duration elapsed = sinceLastSave.elapsed();
    if (elapsed.compareTo(SAVE_INTERVAL) >= 0) {
      sinceLastSave.reset().start();
      double decay = Math.pow(0.5, (double) elapsed.toMillis() / HALF_LIFE.toMillis());
      for (long projectId : counts.asMap().keySet()) {
        counts.updateAndGet(projectId, count -> (long) (count * decay));
      }
      counts.removeAllZeros();
      saveCounts();
    }
    return counts.asMap();
  }

  private void saveCounts() {
    try {
      Files.write(
          file, LoadReport.newBuilder().putAllRequestCounts(counts.asMap()).build().toByteArray());
    } catch (IOException e) {
      logger.warn("Cannot save the request counts: {}", e.toString());
    }
  }
}
