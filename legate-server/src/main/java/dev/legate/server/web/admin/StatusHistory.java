package dev.legate.server.web.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteStatus;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recent samples of the site's backlog, for plots. Each node keeps its own, in memory. */
public final class StatusHistory implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(StatusHistory.class);
  private static final Duration INTERVAL = Duration.ofSeconds(30);
  private static final Duration RETENTION = Duration.ofHours(12);

  private final Federation federation;
  private final Clock clock;
  private final Queue<Sample> samples = EvictingQueue.create((int) RETENTION.dividedBy(INTERVAL));
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("status-history").factory());

  record Sample(Instant time, List<SiteStatus.Peer> peers) {}

  public StatusHistory(Federation federation, Clock clock) {
    this.federation = federation;
    this.clock = clock;
  }

  public void start() {
    var _ =
        sampler.scheduleWithFixedDelay(
            this::takeSample, INTERVAL.toSeconds(), INTERVAL.toSeconds(), SECONDS);
  }

  /** Returns the stored samples, oldest first, followed by {@code current}. */
  synchronized List<Sample> listSamples(SiteStatus current) {
    return Stream.concat(samples.stream(), Stream.of(new Sample(clock.instant(), current.peers())))
        .toList();
  }

  @Override
  public void close() {
    sampler.shutdownNow();
    sampler.close();
  }

  private void takeSample() {
    try {
      Sample sample = new Sample(clock.instant(), federation.getStatus().peers());
      synchronized (this) {
        samples.add(sample);
      }
    } catch (RuntimeException e) {
      // A shard without a majority is reported elsewhere, and must not end the sampling.
      logger.debug("The site's status was not sampled", e);
    }
  }
}
