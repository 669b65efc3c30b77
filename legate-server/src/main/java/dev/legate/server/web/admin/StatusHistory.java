package dev.legate.server.web.admin;

import com.google.common.collect.EvictingQueue;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteStatus;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Recent samples of the site's backlog, for plots. Each node keeps its own, in memory. */
public final class StatusHistory implements AutoCloseable {

  private static final Duration INTERVAL = Duration.ofSeconds(30);
  private static final Duration RETENTION = Duration.ofHours(12);

  private final Federation federation;
  private final Clock clock;
  private final Queue<Sample> samples = EvictingQueue.create((int) RETENTION.dividedBy(INTERVAL));
  private final PeriodicTask sampler;

  record Sample(Instant time, List<SiteStatus.Peer> peers) {}

  public StatusHistory(Federation federation, Scheduler scheduler, Clock clock) {
    this.federation = federation;
    this.clock = clock;
    this.sampler = scheduler.createTask("status-history", INTERVAL, this::takeSample);
  }

  public void start() {
    sampler.start();
  }

  /** Returns the stored samples, oldest first, followed by {@code current}. */
  synchronized List<Sample> listSamples(SiteStatus current) {
    return Stream.concat(samples.stream(), Stream.of(new Sample(clock.instant(), current.peers())))
        .toList();
  }

  @Override
  public void close() {

    sampler.close();
  }

  private void takeSample() {
    Sample sample = new Sample(clock.instant(), federation.getStatus().peers());
    synchronized (this) {
      samples.add(sample);
    }
  }
}
