package dev.legate.testing.history;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.local.Polling;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Prints what a run does and waits for, so that one that is stopped early leaves a diagnosis. */
final class Progress {
  private final PrintStream out;

  Progress(PrintStream out) {
    this.out = out;
  }

  void printMessage(String message) {
    out.printf("%s %s%n", Instant.now().truncatedTo(ChronoUnit.SECONDS), message);
  }

  void printViolations(String heading, List<Violation> violations) {
    if (!violations.isEmpty()) {
      printMessage(heading + ":" + Report.formatViolations(violations));
    }
  }

  /**
   * Repeats a check of background work until it passes, or returns its violations after {@code
   * timeout}. Prints them whenever they change.
   */
  List<Violation> awaitCheck(String name, Duration timeout, Supplier<List<Violation>> check) {
    printMessage("Checking " + name);
    AtomicReference<List<Violation>> latest = new AtomicReference<>(List.of());
    Polling.waitUntil(
        timeout,
        () -> {
          List<Violation> violations = check.get();
          if (!violations.equals(latest.getAndSet(violations))) {
            printViolations("The check of " + name + " waits for", violations);
          }
          return violations.isEmpty();
        });
    return requireNonNull(latest.get());
  }
}
