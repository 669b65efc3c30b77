package dev.legate.core.request;

import dev.legate.core.LocalEntries;
import dev.legate.core.LocalView;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.LocalWrite;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The unanswered attempts that format 3 stored as local entries. A repeat must cancel them before
 * it is refused. They affect the evaluation of no command.
 */
final class Format3Attempts {
  private static final String PREFIX = "federation/attempts/unanswered/";
  private static final Pattern KEY =
      Pattern.compile(PREFIX + "(?<request>.+) (?<attempt>[^ ]+@(?<callee>.+))");

  private Format3Attempts() {}

  /** Returns the attempts of the request and of its steps. */
  static Stream<Attempt> streamAttempts(Tables tables, String requestId) {
    if (!RepeatableIds.isRepeatable(requestId)) {
      return Stream.empty();
    }
    return Stream.of(' ', RepeatableIds.STEP_SEPARATOR)
        .flatMap(separator ->
            new LocalView(tables).list(PREFIX + requestId + separator).keySet().stream())
        .map(KEY::matcher)
        .filter(Matcher::matches)
        .map(key ->
            Attempt.newBuilder()
                .setRequestId(key.group("request"))
                .setId(key.group("attempt"))
                .setCallee(key.group("callee"))
                .build());
  }

  static void endAttempt(MutableTables tables, String requestId, String attemptId) {
    // No ID of a later format names its callee.
    if (attemptId.contains("@")) {
      LocalView.write(
          tables,
          LocalWrite.newBuilder()
              .addMutations(LocalEntries.deleteKey(PREFIX + requestId + " " + attemptId))
              .build());
    }
  }
}
