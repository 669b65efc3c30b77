package dev.legate.core.lease;

import dev.legate.core.kv.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Caches the keys of the scopes that cover a name, because each update of a ref looks its owner up
 * several times. The keys depend only on the name and are immutable, so the cache needs neither
 * invalidation nor a lock.
 */
final class ScopeKeys {
  private static final int SLOT_COUNT = 64;

  /** The keys of a name with many components take memory that is quadratic in its length. */
  private static final int MAX_CACHED_KEY_COUNT = 16;

  private record Slot(String name, List<Key> keys) {}

  private static final List<@Nullable Slot> slots =
      new ArrayList<>(Collections.<@Nullable Slot>nCopies(SLOT_COUNT, null));

  private ScopeKeys() {}

  /** Returns the keys of {@link Scopes#listSelfAndAncestors}. */
  static List<Key> listSelfAndAncestors(String name) {
    int index = Math.floorMod(name.hashCode(), SLOT_COUNT);
    Slot cached = slots.get(index);
    if (cached != null && cached.name().equals(name)) {
      return cached.keys();
    }
    List<Key> keys = Scopes.listSelfAndAncestors(name).stream().map(Key::of).toList();
    if (keys.size() <= MAX_CACHED_KEY_COUNT) {
      slots.set(index, new Slot(name, keys));
    }
    return keys;
  }
}
