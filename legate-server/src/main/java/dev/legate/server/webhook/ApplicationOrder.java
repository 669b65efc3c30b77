package dev.legate.server.webhook;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.EarlyRecords;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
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
  /** The marker of a record that no later log entry may apply. */
  private static final ByteString NO_POSITION = LocalEntries.encodeCounter(-1);

  private final ProjectView project;
  private final String prefix;
  private final Map<String, LocalMutation> mutationsByKey = new LinkedHashMap<>();

  ApplicationOrder(ProjectView project, String prefix) {
    this.project = project;
    this.prefix = prefix;
  }

  /**
   * Returns the records that took effect with {@code entry} and that {@code processed} lacks. Call
   * it in log order.
   */
  List<ProjectRecord> listAppliedRecords(LoggedRecord entry, VersionVector processed) {
    String key = getKey(RecordId.of(entry.record()));
    if (findMarker(key).isPresent()) {
      mutationsByKey.put(key, LocalEntries.deleteKey(key));
      return List.of();
    }
    List<ProjectRecord> records = new ArrayList<>(List.of(entry.record()));
    ByteString position = LocalEntries.encodeCounter(entry.position());
    for (ProjectRecord embedded : Records.flatten(entry.record()).skip(1).distinct().toList()) {
      if (!isProcessed(RecordId.of(embedded), processed, entry.position())) {
        putMarker(embedded, position);
        records.add(embedded);
      }
    }
    return records;
  }

  /** Returns whether the events of {@code id} are done before the entry at {@code nextPosition}. */
  boolean isProcessed(RecordId id, VersionVector processed, long nextPosition) {
    // The marker has this position if an earlier batch ended in the middle of the entry.
    ByteString position = LocalEntries.encodeCounter(nextPosition);
    return id.isCoveredBy(processed) || !findMarker(getKey(id)).orElse(position).equals(position);
  }

  /** Marks all records that have taken effect, for a queue that starts at the end of the log. */
  void skipAppliedRecords() {
    EarlyRecords.listPending(project).forEach(this::skipEarlyRecord);
  }

  /** Marks {@code record}, which its stream has yet to reach, as done. */
  void skipEarlyRecord(ProjectRecord record) {
    putMarker(record, NO_POSITION);
  }

  /** Returns the changes of markers, which must commit together with the cursor. */
  Collection<LocalMutation> getMutations() {
    return mutationsByKey.values();
  }

  private Optional<ByteString> findMarker(String key) {
    LocalMutation pending = mutationsByKey.get(key);
    return pending == null
        ? project.local().find(key)
        : Optional.of(pending).filter(LocalMutation::hasValue).map(LocalMutation::getValue);
  }

  private void putMarker(ProjectRecord record, ByteString position) {
    String key = getKey(RecordId.of(record));
    mutationsByKey.put(key, LocalEntries.putValue(key, position).build());
  }

  private String getKey(RecordId id) {
    // Markers of format version 2 lack the time.
    String key = prefix + id.origin() + "/" + id.sequence();
    return findMarker(key).isPresent() ? key : key + "/" + id.timeMillis();
  }
}
