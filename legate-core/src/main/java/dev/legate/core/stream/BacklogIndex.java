package dev.legate.core.stream;

import dev.legate.core.proto.Change;
import dev.legate.core.proto.Footprint;
import dev.legate.core.proto.ProjectRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;

/**
 * The footprints of the records that wait for their stream to the primary. It applies the rules of
 * {@link Dependencies} to each new record without reading the backlog again.
 */
public final class BacklogIndex {
  private record Entry(long position, Footprint footprint) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  public int size() {
    return entries.size();
  }

  /** Adds a record that follows all earlier ones in the log. */
  public void addRecord(LoggedRecord logged, String primary) {
    if (Dependencies.isRedundant(logged.record(), /* peer= */ primary, primary)) {
      return;
    }
    Records.flatten(logged.record())
        .forEach(record -> {
          Footprint.Builder footprint = record.getFootprint().toBuilder().clearRead();
          if (!Dependencies.isOvertakable(record)) {
            footprint.setChangesSettings(true);
          }
          entries.add(new Entry(logged.position(), footprint.build()));
        });
  }

  public void removeBefore(long position) {
    while (!entries.isEmpty() && entries.element().position() < position) {
      entries.remove();
    }
  }

  /** Returns whether {@code record} is an ordinary write that depends on no indexed record. */
  public boolean mayOvertake(ProjectRecord record) {
    if (!Dependencies.isOvertakable(record)
        || record.getFootprint().getChangesSettings()
        || Records.endsCommand(record)
        || record.getChangesList().stream().anyMatch(Change::hasEarlyRecord)) {
      return false;
    }
    Dependencies dependencies = new Dependencies(Set.of(), /* requestId= */ "");
    dependencies.addKeys(record.getFootprint());
    return entries.stream().map(Entry::footprint).noneMatch(dependencies::dependsOn);
  }
}
