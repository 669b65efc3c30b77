package dev.legate.core;

import dev.legate.core.proto.CommandResult;
import dev.legate.core.stream.LoggedRecord;
import java.util.List;

/**
 * The effect of one command.
 *
 * @param records the records appended to the project's log: local or received
 * @param storesObjects whether the command's object payload, prune or purge takes effect, and so
 *     must be stored in the same atomic batch as the key-value mutations
 */
public record Outcome(CommandResult result, List<LoggedRecord> records, boolean storesObjects) {}
