package dev.legate.storage.admission;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Takes {@link LoadSample}s on a virtual thread, which exists only while someone needs them. */
final class LoadProbe {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private static final long SLEEP_NANOS = Duration.ofMillis(8).toNanos();
  private static final int MAX_IDLE_SAMPLE_COUNT = 10;

  /** Ignores the few wake-ups that a pause of the garbage collector delays. */
  private static final double DELAY_QUANTILE = 0.75;

  private final int processorCount;
  private final LongSupplier processCpuNanos;
  private final Consumer<LoadSample> listener;
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile boolean requested;

  LoadProbe(int processorCount, LongSupplier processCpuNanos, Consumer<LoadSample> listener) {
    this.processorCount = processorCount;
    this.processCpuNanos = processCpuNanos;
    this.listener = listener;
  }

  /** Has the listener called for about another second. */
  void requestSamples() {
    requested = true;
    if (!running.get() && running.compareAndSet(false, true)) {
      Thread.ofVirtual().name("load-probe").start(this::takeSamples);
    }
  }

  private void takeSamples() {
    try {
      for (int idleCount = 0; idleCount < MAX_IDLE_SAMPLE_COUNT; ) {
        requested = false;
        listener.accept(takeSample());
        idleCount = requested ? 0 : idleCount + 1;
      }
    } finally {
      running.set(false);
    }
    if (requested) {
      requestSamples();
    }
  }

  private LoadSample takeSample() {
    long startCpuNanos = processCpuNanos.getAsLong();
    long startNanos = System.nanoTime();
    long nowNanos = startNanos;
    List<Long> delays = new ArrayList<>();
    while (nowNanos - startNanos < SAMPLE_INTERVAL.toNanos()) {
      long dueNanos = nowNanos + SLEEP_NANOS;
      LockSupport.parkNanos(SLEEP_NANOS);
      nowNanos = System.nanoTime();
      delays.add(nowNanos - dueNanos);
    }
    Collections.sort(delays);
    long elapsedNanos = nowNanos - startNanos;
    return new LoadSample(
        Duration.ofNanos(elapsedNanos),
        (double) (processCpuNanos.getAsLong() - startCpuNanos) / elapsedNanos / processorCount,
        Duration.ofNanos(delays.get((int) (DELAY_QUANTILE * delays.size()))));
  }
}
