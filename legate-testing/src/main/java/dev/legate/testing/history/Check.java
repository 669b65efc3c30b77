package dev.legate.testing.history;

import java.util.ArrayList;
import java.util.List;

/** A group of related assertions about one {@link History}. */
abstract class Check {
  final History history;

  private final List<Violation> violations = new ArrayList<>();

  Check(History history) {
    this.history = history;
  }

  abstract void run();

  final List<Violation> findViolations() {
    run();
    return violations;
  }

  final void report(Promise promise, String summary, Object... evidence) {
    violations.add(Violation.of(promise, summary, evidence));
  }
}
