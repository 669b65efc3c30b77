package dev.legate.core;

import com.google.protobuf.ByteString;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Refusal.Code;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** A project's site-local key-value data. */
public final class LocalView {
  /** Follows the tables of the log and the request table. */
  public static final int TABLE_ID = 0x85;

  private static final Table<LocalMutation> ENTRIES =
      Table.ofMessages(TABLE_ID, LocalMutation.parser());

  private final Tables tables;

  public LocalView(Tables tables) {
    this.tables = tables;
  }

  public Optional<ByteString> find(String key) {
    return tables.find(ENTRIES, Key.of(key)).map(LocalMutation::getValue);
  }

  /** Visits the entries whose key starts with {@code prefix} until the visitor returns false. */
  public void scan(String prefix, ScanOrder order, BiPredicate<String, ByteString> visitor) {
    tables.scan(
        ENTRIES,
        Key.ofPrefix(prefix),
        order,
        entry -> visitor.test(entry.getKey(), entry.getValue()));
  }

  /** Returns the entries whose key starts with {@code prefix}, in key order. */
  public Map<String, ByteString> list(String prefix) {
    Map<String, ByteString> entries = new LinkedHashMap<>();
    tables
        .list(ENTRIES, Key.ofPrefix(prefix))
        .forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
    return entries;
  }

  public static void write(MutableTables tables, LocalWrite write) {
    LocalView view = new LocalView(tables);
    for (LocalMutation mutation : write.getMutationsList()) {
      requireExpectedValue(mutation, view::find);
      if (mutation.hasValue()) {
        tables.put(
            ENTRIES, Key.of(mutation.getKey()), mutation.toBuilder().clearExpectedValue().build());
      } else {
        tables.delete(ENTRIES, Key.of(mutation.getKey()));
      }
    }
  }

  static void requireExpectedValue(
      LocalMutation mutation, Function<String, Optional<ByteString>> reader) {
    if (mutation.hasExpectedValue()
        && !reader
            .apply(mutation.getKey())
            .orElse(ByteString.EMPTY)
            .equals(mutation.getExpectedValue())) {
      throw new RefusedException(
          Code.CONFLICT, "%s was changed concurrently".formatted(mutation.getKey()));
    }
  }
}
