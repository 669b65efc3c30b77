package dev.legate.storage.admission;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;

/**
 * The tasks that wait for memory, oldest first. The first one's thread serves them all: it makes
 * their grants, evicts stalled clients and resolves deadlocks. So a task that releases memory only
 * wakes that thread, and never waits for a lock.
 */
final class MemoryQueue {
  /** No event says that a client has stalled. */
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private record Waiter(
      MemoryAccount account, long byteCount, Thread thread, CompletableFuture<Boolean> granted) {
    Owner getOwner() {
      return account.owner;
    }
  }

  private final MemoryBudget budget;
  private final Collection<MemoryAccount> accounts;
  private final AdmissionConfig config;
  private final Counter refusals;
  private final Counter evictions;
  private final ConcurrentNavigableMap<Long, Waiter> waiters = new ConcurrentSkipListMap<>();
  private long evictionPassNanos = System.nanoTime();

  /** {@code accounts} is a live view of all tasks. */
  MemoryQueue(
      MemoryBudget budget,
      Collection<MemoryAccount> accounts,
      AdmissionConfig config,
      MeterRegistry meters) {
    this.budget = budget;
    this.accounts = accounts;
    this.config = config;
    refusals = meters.counter("legate.memory.refusals");
    evictions = meters.counter("legate.memory.evictions");
    meters.gaugeMapSize("legate.memory.queued", List.of(), waiters);
  }

  /** Returns whether {@code byteCount} was granted in time. */
  boolean awaitGrant(MemoryAccount account, long byteCount) {
    var waiter = new Waiter(account, byteCount, Thread.currentThread(), new CompletableFuture<>());
    long deadlineNanos = System.nanoTime() + config.queueTimeout().toNanos();
    account.owner.memoryWaiterCount.incrementAndGet();
    waiters.put(account.sequenceNumber, waiter);
    wakeFirstWaiter();
    while (!waiter.granted().isDone()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0 || Thread.currentThread().isInterrupted()) {
        finishWait(waiter, false);
      } else if (waiters.lowerKey(account.sequenceNumber) == null) {
        serveWaiters();
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      } else {
        LockSupport.parkNanos(remainingNanos);
      }
    }
    wakeFirstWaiter();
    return waiter.granted().join();
  }

  void wakeFirstWaiter() {
    Map.Entry<Long, Waiter> first = waiters.firstEntry();
    if (first != null) {
      LockSupport.unpark(first.getValue().thread());
    }
  }

  private synchronized void serveWaiters() {
    Map<Owner, Waiter> firstBlockedByOwner = new HashMap<>();
    List<Waiter> blocked = new ArrayList<>();
    for (Waiter waiter : waiters.values()) {
      if (budget.tryGrant(
          waiter.account(),
          waiter.byteCount(),
          firstBlockedByOwner.containsKey(waiter.getOwner()))) {
        finishWait(waiter, true);
      } else {
        firstBlockedByOwner.putIfAbsent(waiter.getOwner(), waiter);
        blocked.add(waiter);
      }
    }
    evictStalledClients(firstBlockedByOwner.values());
    for (Waiter waiter : List.copyOf(blocked)) {
      if (!waiter.granted().isDone()
          && waiter.account().equals(waiter.getOwner().priorityAccount.get())) {
        resolveDeadlock(waiter, blocked);
      }
    }
  }

  private synchronized void finishWait(Waiter waiter, boolean granted) {
    if (waiters.remove(waiter.account().sequenceNumber, waiter)) {
      waiter.getOwner().memoryWaiterCount.decrementAndGet();
      if (!granted) {
        refusals.increment();
      }
      waiter.granted().complete(granted);
      LockSupport.unpark(waiter.thread());
    }
  }

  private void evictStalledClients(Collection<Waiter> blocked) {
    if (System.nanoTime() - evictionPassNanos < POLL_INTERVAL_NANOS) {
      return;
    }
    evictionPassNanos = System.nanoTime();
    for (MemoryAccount account : accounts) {
      if (blocked.stream().anyMatch(waiter -> isObstacle(account, waiter))
          && account.client.evictIfStalled(config.stallTimeout())) {
        evictions.increment();
      }
    }
  }

  /**
   * A lighter user's task is in the way only if it is large, and the waiter would not fit even
   * after its own user's other tasks have ended.
   */
  private boolean isObstacle(MemoryAccount account, Waiter waiter) {
    Owner owner = waiter.getOwner();
    return account.owner.grantedBytes.get() >= owner.grantedBytes.get()
        || (account.isLargeWith(0)
            && !budget.fitsAlone(owner, waiter.account().getGrantedBytes() + waiter.byteCount()));
  }

  /**
   * Fails the youngest waiters until {@code survivor} would fit beside the memory of the remaining
   * ones, which nobody else will release.
   */
  private void resolveDeadlock(Waiter survivor, List<Waiter> blocked) {
    Owner owner = survivor.getOwner();
    for (int index = blocked.size() - 1; index >= 0 && !canFit(survivor, blocked); index--) {
      MemoryAccount victim = blocked.get(index).account();
      boolean yields =
          victim.owner.equals(owner)
              ? !victim.equals(survivor.account()) && victim.getGrantedBytes() > 0
              : victim.isLargeWith(0) && victim.sequenceNumber > survivor.account().sequenceNumber;
      if (yields) {
        finishWait(blocked.remove(index), false);
      }
    }
  }

  private boolean canFit(Waiter waiter, List<Waiter> blocked) {
    long ownerBytes = waiter.byteCount();
    long otherBytes = 0;
    for (Waiter other : blocked) {
      if (other.getOwner().equals(waiter.getOwner())) {
        ownerBytes += other.account().getGrantedBytes();
      } else {
        otherBytes += other.account().getGrantedBytes();
      }
    }
    return ownerBytes <= budget.computeShareBytes(waiter.getOwner(), otherBytes);
  }
}
