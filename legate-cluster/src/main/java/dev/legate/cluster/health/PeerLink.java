package dev.legate.cluster.health;

import com.google.common.base.Stopwatch;
import dev.legate.cluster.proto.NodeHealth;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** What pings show about the direct connection to one peer. */
final class PeerLink {
  private record Report(NodeHealth health, Stopwatch sincePing) {}

  /**
   * Counting pings, unlike reading a clock, does not blame the peer for a pause of this process.
   */
  private static final int MAX_UNANSWERED_PINGS = 3;

  /**
   * TCP's retransmission backoff leaves a connection silent for about as long again as its outage.
   */
  private static final int PINGS_IN_LONG_OUTAGE = 20;

  /** A lost packet delays few round trips, but by 200 ms, so the tail counts with this divisor. */
  private static final int TAIL_DIVISOR = 10;

  private final LatencyWindow median = new LatencyWindow(8, 15);
  private final LatencyWindow tail = new LatencyWindow(3, 100);
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicInteger unansweredCount = new AtomicInteger();
  private final Supplier<CompletableFuture<NodeHealth>> ping;
  private final Runnable outageListener;
  private volatile Optional<Report> report = Optional.empty();
  private volatile Duration silence = Duration.ZERO;

  /** Calls {@code outageListener} at the end of each long outage. */
  PeerLink(Supplier<CompletableFuture<NodeHealth>> ping, Runnable outageListener) {
    this.ping = ping;
    this.outageListener = outageListener;
  }

  /** Does not wait for earlier pings, so one lost packet is not taken for an outage. */
  void sendPing() {
    unansweredCount.incrementAndGet();
    if (pendingCount.get() >= MAX_UNANSWERED_PINGS) {
      return;
    }
    // One pause must give one slow sample.
    boolean sampled = pendingCount.getAndIncrement() == 0 && findReport().isPresent();
    Stopwatch roundTrip = Stopwatch.createStarted();
    var _ =
        ping.get()
            .thenAccept(health -> {
              if (unansweredCount.getAndSet(0) >= PINGS_IN_LONG_OUTAGE) {
                median.clear();
                tail.clear();
                outageListener.run();
              } else if (sampled) {
                median.addSample(roundTrip.elapsed());
                tail.addSample(roundTrip.elapsed());
              }
              report = Optional.of(new Report(health, roundTrip));
            })
            .whenComplete((_, _) -> pendingCount.decrementAndGet());
  }

  /** Returns the peer's latest answer, or empty if it has stopped answering. */
  Optional<NodeHealth> findReport() {
    return findCurrentReport().map(Report::health);
  }

  /**
   * Returns a wall time that the peer's clock has not passed. The age counts from the ping, because
   * a pause of this process can also delay the reply.
   */
  Optional<Long> findClockUpperBoundMillis() {
    return findCurrentReport()
        .filter(last -> last.health().getWallClockMillis() != 0)
        .map(last -> last.health().getWallClockMillis() + last.sincePing().elapsed().toMillis());
  }

  long computeLatencyMicros() {
    return Math.max(median.computeMicros(), tail.computeMicros() / TAIL_DIVISOR);
  }

  Duration getSilence() {
    return silence;
  }

  void setSilence(Duration silence) {
    this.silence = silence;
  }

  private Optional<Report> findCurrentReport() {
    return unansweredCount.get() > MAX_UNANSWERED_PINGS ? Optional.empty() : report;
  }
}
