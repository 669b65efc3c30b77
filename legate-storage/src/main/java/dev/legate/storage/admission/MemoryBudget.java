package dev.legate.storage.admission;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that a node's tasks may reserve. An owner gets a share of what the other owners leave,
 * so some memory stays free for the next user however many users are at their limit. A grant that
 * fits takes no lock.
 */
final class MemoryBudget {
  /** The part of an owner's share up to which its large tasks grow. Small ones pass them. */
  private static final double LARGE_TASK_FRACTION = 5.0 / 8;

  /** The same for small tasks. The rest is for {@link Owner#priorityAccount}. */
  private static final double SMALL_TASK_FRACTION = 3.0 / 4;

  /** A task that needed a whole share could run only on an idle node. */
  private static final double SINGLE_TASK_FRACTION = 7.0 / 8;

  /** Ranks jobs behind all requests, because a job that is refused repeats itself. */
  private static final long JOB_SEQUENCE_OFFSET = 1L << 62;

  private final long capacityBytes;
  private final AtomicLong grantedBytes = new AtomicLong();
  private final AtomicLong accountCount = new AtomicLong();
  private final Set<MemoryAccount> accounts = ConcurrentHashMap.newKeySet();
  private final MemoryQueue queue;

  MemoryBudget(AdmissionConfig config, MeterRegistry meters) {
    capacityBytes = config.memoryBytes();
    queue = new MemoryQueue(this, accounts, config, meters);
    Gauge.builder("legate.memory.budget.bytes", () -> capacityBytes).register(meters);
    Gauge.builder("legate.memory.reserved.bytes", grantedBytes::get).register(meters);
  }

  MemoryAccount openAccount(Owner owner, ClientWatch client, long transportBytes) {
    long sequenceNumber = accountCount.incrementAndGet() + (owner.isJob ? JOB_SEQUENCE_OFFSET : 0);
    var account = new MemoryAccount(this, owner, client, sequenceNumber, transportBytes);
    accounts.add(account);
    return account;
  }

  void removeAccount(MemoryAccount account) {
    accounts.remove(account);
  }

  long computeMaxTaskBytes(double share) {
    return (long) (SINGLE_TASK_FRACTION * share * capacityBytes);
  }

  /** Grants {@code byteCount}, after a wait if necessary. Returns false if the wait fails. */
  boolean tryAcquire(MemoryAccount account, long byteCount) {
    return tryGrant(account, byteCount, account.owner.memoryWaiterCount.get() > 0)
        || queue.awaitGrant(account, byteCount);
  }

  void release(MemoryAccount account, long byteCount) {
    addGrantedBytes(account.owner, -byteCount);
    account.owner.priorityAccount.compareAndSet(account, null);
    queue.wakeFirstWaiter();
  }

  /** {@code hasEarlierWaiter} says that another task of the same owner is ahead in the queue. */
  boolean tryGrant(MemoryAccount account, long byteCount, boolean hasEarlierWaiter) {
    Owner owner = account.owner;
    if (account.equals(owner.priorityAccount.get())) {
      return tryAdd(owner, byteCount, 1);
    }
    boolean isLarge = account.isLargeWith(byteCount);
    if (isLarge && hasEarlierWaiter) {
      return false;
    }
    return tryAdd(owner, byteCount, isLarge ? LARGE_TASK_FRACTION : SMALL_TASK_FRACTION)
        || ((isLarge || account.getGrantedBytes() > 0)
            && owner.priorityAccount.compareAndSet(null, account)
            && tryAdd(owner, byteCount, 1));
  }

  /** Returns the most that {@code owner} may hold while the others hold {@code otherBytes}. */
  long computeShareBytes(Owner owner, long otherBytes) {
    return (long) (owner.memoryShare * (capacityBytes - otherBytes));
  }

  /** Returns whether {@code owner} could hold {@code byteCount} if it held nothing else. */
  boolean fitsAlone(Owner owner, long byteCount) {
    return fitsShare(owner, byteCount - owner.grantedBytes.get(), 1);
  }

  private boolean tryAdd(Owner owner, long byteCount, double fraction) {
    if (!fitsShare(owner, byteCount, fraction)) {
      return false;
    }
    // Of several concurrent grants, the last one to be added sees all the others.
    addGrantedBytes(owner, byteCount);
    if (fitsShare(owner, 0, fraction)) {
      return true;
    }
    addGrantedBytes(owner, -byteCount);
    return false;
  }

  private boolean fitsShare(Owner owner, long additionalBytes, double fraction) {
    long ownerBytes = owner.grantedBytes.get();
    return ownerBytes + additionalBytes
        <= fraction * computeShareBytes(owner, Math.max(0, grantedBytes.get() - ownerBytes));
  }

  private void addGrantedBytes(Owner owner, long byteCount) {
    grantedBytes.addAndGet(byteCount);
    owner.grantedBytes.addAndGet(byteCount);
  }
}
