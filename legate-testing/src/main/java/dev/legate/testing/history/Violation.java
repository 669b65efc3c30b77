package dev.legate.testing.history;

import java.util.Arrays;
import java.util.List;

/** A broken promise, with the operations and the state that prove it. */
record Violation(Promise promise, String summary, List<String> evidence) {
  static Violation of(Promise promise, String summary, Object... evidence) {
    return new Violation(promise, summary, Arrays.stream(evidence).map(String::valueOf).toList());
  }

  @Override
  public String toString() {
    return "%s: %s\n    %s".formatted(promise, summary, String.join("\n    ", evidence));
  }
}
