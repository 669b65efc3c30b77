package dev.legate.server.webhook;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.stream.EarlyRecords;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads a log in the order in which its records took effect. A record that overtook a backlog is in
 * the log twice: embedded where it was applied, and later in its own stream. A marker in the hook's
 * queue links the two, and holds the position of the first.
 */
final class ApplicationOrder {
  private final ProjectView project;
  private final String prefix;
  private final Map<String, LocalMutation> mutationsByKey = new LinkedHashMap<>();

  ApplicationOrder(ProjectView project, String prefix) {
    this.project = project;
    this.prefix = prefix;
  }

  /** Returns the records that took effect with {@code entry}. Call it in log order. */
  List<ProjectRecord> listAppliedRecords(LoggedRecord entry) {
    String key = formatKey(entry.record());
    if (findMarker(key).isPresent()) {
      mutationsByKey.put(key, LocalEntries.deleteKey(key));
      return List.of();
    }
    List<ProjectRecord> records = new ArrayList<>(List.of(entry.record()));
    ByteString position = LocalEntries.encodeCounter(entry.position());
    for (ProjectRecord embedded :
        EarlyRecords.flatten(entry.record()).skip(1).distinct().toList()) {
      // The marker has this position if an earlier batch ended in the middle of the entry.
      if (!isLoggedBefore(embedded, entry.position())
          && findMarker(formatKey(embedded)).orElse(position).equals(position)) {
        putMarker(embedded, position);
        records.add(embedded);
      }
    }
    return records;
  }

  /** Marks all records that have taken effect, for a queue that starts at the end of the log. */
  void skipAppliedRecords() {
    ByteString position = LocalEntries.encodeCounter(project.log().state().getPosition());
    EarlyRecords.listPending(project).forEach(record -> putMarker(record, position));
  }

  /** Returns the changes of markers, which must commit together with the cursor. */
  Collection<LocalMutation> getMutations() {
    return mutationsByKey.values();
  }

  private boolean isLoggedBefore(ProjectRecord record, long position) {
    LogView log = project.log();
    return VersionVectors.covers(log.getApplied(), record)
        && log.findIndexEntry(record.getOrigin(), record.getSequence())
            .map(index -> index.getPosition() < position)
            .orElse(true);
  }

  private Optional<ByteString> findMarker(String key) {
    LocalMutation pending = mutationsByKey.get(key);
    return pending == null
        ? project.local().find(key)
        : Optional.of(pending).filter(LocalMutation::hasValue).map(LocalMutation::getValue);
  }

  private void putMarker(ProjectRecord record, ByteString position) {
    String key = formatKey(record);
    mutationsByKey.put(key, LocalEntries.putValue(key, position).build());
  }

  private String formatKey(ProjectRecord record) {
    return prefix + record.getOrigin() + "/" + record.getSequence();
  }
}
