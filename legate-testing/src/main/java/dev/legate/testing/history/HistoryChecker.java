package dev.legate.testing.history;

import java.util.ArrayList;
import java.util.List;

/** Checks a {@link History} against every {@link Promise}. A pure function. */
final class HistoryChecker {
  private HistoryChecker() {}

  static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    for (Check check :
        List.of(
            new ConvergenceCheck(history),
            new RefWriteCheck(history),
            new RefReadCheck(history),
            new NewBranchCheck(history),
            new ReviewCheck(history),
            new ProjectCheck(history),
            new WebhookCheck(history),
            new ServerErrorCheck(history),
            new AvailabilityCheck(history),
            new DisconnectionCheck(history))) {
      violations.addAll(check.findViolations());
    }
    history.operations().stream()
        .filter(operation -> operation.outcome() == Outcome.TIMED_OUT)
        .map(operation -> Violation.of(Promise.P6, "A request did not end", operation))
        .forEach(violations::add);
    return violations;
  }
}
