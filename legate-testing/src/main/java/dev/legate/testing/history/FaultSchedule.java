package dev.legate.testing.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Yields kinds of fault in shuffled rounds, so that even a short run includes each of them. */
final class FaultSchedule {
  private final List<Fault.Kind> remaining = new ArrayList<>();
  private final Set<Fault.Kind> kinds;
  private final RandomGenerator random;

  FaultSchedule(Set<Fault.Kind> kinds, RandomGenerator random) {
    this.kinds = kinds;
    this.random = random;
  }

  synchronized Fault.Kind drawKind() {
    if (remaining.isEmpty()) {
      remaining.addAll(kinds);
      Collections.shuffle(remaining, random);
    }
    return remaining.removeLast();
  }
}
