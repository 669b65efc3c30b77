package dev.legate.testing.history;

import java.util.ArrayList;
import java.util.List;

/** Checks a {@link History} against every {@link Promise}. A pure function. */
final class HistoryChecker {
  private HistoryChecker() {}

  static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    History surviving = SurvivingHistory.derive(history);
    for (Check check :
        List.of(
            new ConvergenceCheck(history),
            new RescueCheck(history),
            new RefWriteCheck(surviving),
            new RefReadCheck(surviving),
            new NewBranchCheck(surviving),
            new ReviewCheck(surviving),
            new ProjectCheck(surviving),
            new WebhookCheck(surviving),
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
