package dev.legate.testing.history;

import java.util.List;

/** The lease rows and the protection patterns of one project, as {@code site} lists them. */
record LeaseTable(String site, String project, List<Row> rows, List<String> patterns) {
  /** {@code pinnedTo} and {@code returnsTo} are empty for a scope without a pin or a loan. */
  record Row(String scope, String owner, String pinnedTo, String returnsTo) {}
}
