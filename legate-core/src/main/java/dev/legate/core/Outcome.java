package dev.legate.core;

import dev.legate.core.proto.CommandResult;
import dev.legate.core.stream.LoggedRecord;
import java.util.List;
import java.util.Optional;

/**
 * The effect of one command.
 *
 * @param records the records appended to the project's log: local or received
 * @param storesObjects whether the command's object payload, prune or purge takes effect, and so
 *     must be stored in the same atomic batch as the key-value mutations
 * @param defect the unexpected exception for which the command was refused, for the node's log
 */
public record Outcome(
    CommandResult result,
    List<LoggedRecord> records,
    boolean storesObjects,
    Optional<RuntimeException> defect) {
  Outcome(CommandResult result, List<LoggedRecord> records, boolean storesObjects) {
    this(result, records, storesObjects, Optional.empty());
  }

  Outcome withDefect(RuntimeException exception) {
    return new Outcome(result, records, storesObjects, Optional.of(exception));
  }
}
