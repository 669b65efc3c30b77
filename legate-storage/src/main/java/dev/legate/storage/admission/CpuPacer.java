package dev.legate.storage.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Slows long computations to the {@link CpuAllowance}. Each kind of request has its own schedule,
 * as have the background jobs, so that a clone delays only other fetches.
 */
final class CpuPacer {
  private final CpuAllowance allowance;
  private final Runnable sampleRequester;
  private final Map<RequestKind, CpuSchedule> requestSchedules;
  private final CpuSchedule jobSchedule;
  private final Counter pacedSeconds;

  CpuPacer(CpuAllowance allowance, Runnable sampleRequester, MeterRegistry meters) {
    this.allowance = allowance;
    this.sampleRequester = sampleRequester;
    requestSchedules =
        Maps.toMap(
            EnumSet.allOf(RequestKind.class),
            kind ->
                new CpuSchedule(
                    kind == RequestKind.PUSH
                        ? allowance::getPushProcessors
                        : allowance::getProcessors));
    jobSchedule = new CpuSchedule(allowance::getProcessors);
    pacedSeconds = meters.counter("legate.cpu.paced.seconds");
  }

  /** Charges a request of {@code owner} for {@code costNanos} of computation, and may sleep. */
  void chargeRequest(Owner owner, RequestKind kind, long costNanos) {
    CpuSchedule schedule = requireNonNull(requestSchedules.get(kind));
    charge(owner.getTurn(schedule), costNanos, schedule);
  }

  /** Returns the same for a job that keeps at most {@code maxProcessors} busy on average. */
  LongConsumer createJobCharger(Owner owner, double maxProcessors) {
    CpuSchedule ownSchedule = new CpuSchedule(() -> maxProcessors);
    return costNanos -> charge(owner.getTurn(jobSchedule), costNanos, jobSchedule, ownSchedule);
  }

  private void charge(Lock turn, long costNanos, CpuSchedule... schedules) {
    sampleRequester.run();
    turn.lock();
    try {
      allowance.recordCharge(costNanos);
      long nowNanos = System.nanoTime();
      long sleepNanos = 0;
      for (CpuSchedule schedule : schedules) {
        sleepNanos = Math.max(sleepNanos, schedule.addSlice(costNanos, nowNanos));
      }
      // A wake-up that comes early only lengthens the next sleep.
      LockSupport.parkNanos(sleepNanos);
      pacedSeconds.increment(sleepNanos / 1e9);
    } finally {
      turn.unlock();
    }
  }
}
