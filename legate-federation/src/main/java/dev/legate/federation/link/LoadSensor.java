package dev.legate.federation.link;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Senses the delays that users have before their commits start: processors and read barriers. */
final class LoadSensor {
  private static final double MAX_CPU_LOAD = 0.85;
  private static final double TARGET_CPU_LOAD = 0.75;

  /** One collection or compilation fills a single interval, but delays few users. */
  private static final double CPU_SAMPLE_WEIGHT = 0.5;

  /** A barrier takes a round trip inside the site, unless this node is behind in applying. */
  private static final double BARRIER_MILLIS_PER_LEVEL = 30;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final Timer barriers;
  private double cpuLoad;
  private long lastCount;
  private double lastTotalMillis;

  LoadSensor(MeterRegistry meters) {
    barriers = meters.timer("legate.cluster.read");
  }

  /** Returns the fraction of the processors that more backlog could use without delaying users. */
  double getHeadroom() {
    return TARGET_CPU_LOAD - cpuLoad;
  }

  /** Returns the level of congestion since the previous call, or 0 for none. */
  int measureLevel() {
    long count = barriers.count() - lastCount;
    double totalMillis = barriers.totalTime(TimeUnit.MILLISECONDS) - lastTotalMillis;
    lastCount += count;
    lastTotalMillis += totalMillis;
    int barrierLevel = count == 0 ? 0 : (int) (totalMillis / count / BARRIER_MILLIS_PER_LEVEL);
    cpuLoad += CPU_SAMPLE_WEIGHT * (system.getCpuLoad() - cpuLoad);
    return Math.max(barrierLevel, cpuLoad > MAX_CPU_LOAD ? 1 : 0);
  }
}
