package dev.legate.storage.admission;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** What the tasks of one user, or of one kind of background job, share. */
final class Owner {
  final String name;
  final boolean isJob;

  /** The fraction that this owner may hold of the memory that the other owners leave. */
  final double memoryShare;

  final AtomicInteger taskCount = new AtomicInteger();
  final AtomicLong grantedBytes = new AtomicLong();
  final AtomicInteger memoryWaiterCount = new AtomicInteger();

  /** The one task that may use the last part of the share, so that one can always finish. */
  final AtomicReference<@Nullable MemoryAccount> priorityAccount = new AtomicReference<>();

  private final Map<CpuSchedule, Lock> turns = new ConcurrentHashMap<>();

  Owner(String name, boolean isJob, double memoryShare) {
    this.name = name;
    this.isJob = isJob;
    this.memoryShare = memoryShare;
  }

  /** Returns the lock whose holder alone has a slice in {@code schedule}, so owners take turns. */
  Lock getTurn(CpuSchedule schedule) {
    return turns.computeIfAbsent(schedule, _ -> new ReentrantLock(/* fair= */ true));
  }
}
