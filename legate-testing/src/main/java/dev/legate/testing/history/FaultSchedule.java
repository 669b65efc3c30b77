package dev.legate.testing.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Yields kinds of fault in shuffled rounds, so that even a short run includes each of them. */
final class FaultSchedule {
  private final List<Fault.Kind> remaining = new ArrayList<>();
  private final Set<Fault.Kind> kinds;
  private final RandomGenerator random;
  private final ReadWriteLock sitesLock = new ReentrantReadWriteLock(/* fair= */ true);
  private final BooleanSupplier ended;
  private boolean isRestoring;

  FaultSchedule(Set<Fault.Kind> kinds, RandomGenerator random, BooleanSupplier ended) {
    this.ended = ended;
    this.kinds = kinds;
    this.random = random;
  }

  /** Returns empty if no selected fault is possible now. */
  synchronized Optional<Fault.Kind> drawKind() {
    if (remaining.isEmpty()) {
      remaining.addAll(kinds);
      Collections.shuffle(remaining, random);
    }
    Fault.Kind kind = remaining.removeLast();
    if (kind == Fault.Kind.RESTORE_SITE) {
      // Two sites that are restored at once lose what each would have recovered from the other.
      if (isRestoring) {
        return Optional.of(Fault.Kind.CRASH_SITE).filter(kinds::contains);
      }
      isRestoring = true;
    }
    return Optional.of(kind);
  }

  /** Returns whether the run has ended, which it can while a fault waits for its lock. */
  boolean hasEnded() {
    return ended.getAsBoolean();
  }

  /** Returns the lock to hold during a fault. */
  Lock getLock(Fault.Kind kind) {
    return kind.involvesAllSites() ? sitesLock.writeLock() : sitesLock.readLock();
  }

  synchronized void endRestore() {
    isRestoring = false;
  }
}
