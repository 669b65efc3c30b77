package dev.legate.testing.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.legate.cli.client.TextTable;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/** The result of a run. */
record Report(History history, List<Violation> violations) {
  private static final int MAX_EXAMPLES = 3;

  String format() {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    TextTable table =
        new TextTable("OPERATION", "ACKNOWLEDGED", "REFUSED", "UNKNOWN", "TIMED OUT", "MAX MS");
    history.operations().stream()
        .collect(
            groupingBy(
                operation -> operation.action().getClass().getSimpleName(), TreeMap::new, toList()))
        .forEach((name, operations) -> addRow(table, name, operations));
    table.print(out);
    out.printf(
        "%nAcknowledged: %s%n",
        history.operations().stream()
            .filter(Operation::wasAcknowledged)
            .collect(groupingBy(Operation::client, TreeMap::new, counting())));
    out.printf(
        "Status 500, which only a disk fault should cause: %d%n",
        history.operations().stream().filter(ServerErrorCheck::hasStatus500).count());
    out.printf("Commits under rescue refs: %d%n", countRescuedCommits());
    out.printf("Webhook deliveries: %d%n", history.deliveries().size());
    out.printf(
        "Faults: %s%n",
        history.faults().stream().collect(groupingBy(Fault::kind, TreeMap::new, counting())));
    out.print(formatViolations(violations));
    out.printf(
        "%n%d operations, %d faults, %d violations%n",
        history.operations().size(), history.faults().size(), violations.size());
    return text.toString();
  }

  /** Returns the count and the first examples of each kind of violation. */
  static String formatViolations(List<Violation> violations) {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    violations.stream()
        .collect(groupingBy(Violation::summary, TreeMap::new, toList()))
        .forEach((summary, group) -> {
          out.printf("%n%d x %s%n", group.size(), summary);
          group.stream().limit(MAX_EXAMPLES).forEach(out::println);
        });
    return text.toString();
  }

  int countRescuedCommits() {
    return history.listReferenceStates().stream()
        .mapToInt(state -> state.listRescuedIds().size())
        .sum();
  }

  private static void addRow(TextTable table, String name, List<Operation<?>> operations) {
    long maxNanos =
        operations.stream()
            .mapToLong(operation -> operation.endNanos() - operation.startNanos())
            .max()
            .orElse(0);
    table.addRow(
        name,
        countOutcome(operations, Outcome.ACKNOWLEDGED),
        operations.stream().filter(Operation::wasRefused).count(),
        countOutcome(operations, Outcome.UNKNOWN),
        countOutcome(operations, Outcome.TIMED_OUT),
        Duration.ofNanos(maxNanos).toMillis());
  }

  private static long countOutcome(List<Operation<?>> operations, Outcome outcome) {
    return operations.stream().filter(operation -> operation.outcome() == outcome).count();
  }
}
