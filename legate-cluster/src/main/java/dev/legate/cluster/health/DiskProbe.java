package dev.legate.cluster.health;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times a small synced write, which unlike the real ones is the same work on every node. */
final class DiskProbe {
  private static final Logger logger = LoggerFactory.getLogger(DiskProbe.class);

  /** The latency of a failed write. A write that takes longer counts before it has ended. */
  private static final Duration FAILURE_LATENCY = Duration.ofSeconds(1);

  private final Path file;
  private final LatencyWindow median = new LatencyWindow(4, 7);
  private volatile Optional<Stopwatch> pendingWrite = Optional.empty();

  DiskProbe(Path file) {
    this.file = file;
  }

  void measureWrite() {
    if (Files.notExists(file.getParent())) {
      return;
    }
    Stopwatch write = Stopwatch.createStarted();
    pendingWrite = Optional.of(write);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      channel.force(/* metaData= */ false);
      median.addSample(write.elapsed());
    } catch (IOException e) {
      logger.debug("Cannot write {}", file, e);
      median.addSample(FAILURE_LATENCY);
    } finally {
      pendingWrite = Optional.empty();
    }
  }

  long computeLatencyMicros() {
    return pendingWrite
        .map(Stopwatch::elapsed)
        .filter(elapsed -> elapsed.compareTo(FAILURE_LATENCY) > 0)
        .map(TimeUnit.MICROSECONDS::convert)
        .orElseGet(median::computeMicros);
  }
}
