package dev.legate.core.kv;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Typed reads and writes of one project's tables, for the duration of one command. */
public final class MutableTables extends Tables {
  private final WriteBuffer buffer;
  private final KeyTracker tracker = new KeyTracker();

  /** Rows with the empty key hold project-wide state, which one command reads many times. */
  private final Map<Table<?>, Optional<?>> decodedSingletons = new HashMap<>();

  public MutableTables(WriteBuffer buffer, long projectId) {
    super(buffer, projectId);
    this.buffer = buffer;
  }

  /** Returns the tables of another project in the same buffer. */
  public MutableTables withProject(long projectId) {
    return new MutableTables(buffer, projectId);
  }

  public KeyTracker tracker() {
    return tracker;
  }

  @Override
  void trackRead(Table<?> table, Key firstKey, Key lastPrefix) {
    tracker.addRead(table, firstKey, lastPrefix);
  }

  @Override
  @SuppressWarnings("unchecked") // A Table<V> maps only to an Optional<V>.
  public <V> Optional<V> find(Table<V> table, Key key) {
    tracker.addRead(table, key, key);
    if (!key.isEmpty()) {
      return super.find(table, key);
    }
    return (Optional<V>) decodedSingletons.computeIfAbsent(table, _ -> super.find(table, key));
  }

  public <V> void put(Table<V> table, Key key, V value) {
    tracker.addWrite(table, key);
    buffer.put(table.encodeKey(projectId(), key), table.encodeValue(value));
    if (key.isEmpty()) {
      decodedSingletons.put(table, Optional.of(value));
    }
  }

  public <V> void putOrDelete(Table<V> table, Key key, V value, boolean present) {
    if (present) {
      put(table, key, value);
    } else {
      delete(table, key);
    }
  }

  public void delete(Table<?> table, Key key) {
    tracker.addWrite(table, key);
    buffer.delete(table.encodeKey(projectId(), key));
    decodedSingletons.remove(table);
  }
}
