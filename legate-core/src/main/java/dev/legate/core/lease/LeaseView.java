package dev.legate.core.lease;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.ref.RefNames;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads a project's lease table. */
public final class LeaseView {
  static final Table<Lease> ROWS = Table.ofMessages(0x05, Lease.parser()).asPermissions();
  static final Table<LeasePin> PINS = Table.ofMessages(0x06, LeasePin.parser());

  /** The scopes whose row has a home site. */
  static final Table<String> LOANS = Table.ofStrings(0x10);

  private final Tables tables;
  private final String primary;

  public LeaseView(Tables tables, String primary) {
    this.tables = tables;
    this.primary = primary;
  }

  /** Returns the site that owns a ref name or scope, whether or not the ref exists. */
  public String getOwner(String name) {
    return findLongestMatch(name).getSite();
  }

  /** Returns the row that decides {@code name}; without one, the primary with an empty scope. */
  public Lease findLongestMatch(String name) {
    return findLongestMatch(ROWS, name)
        .orElseGet(() -> Lease.newBuilder().setSite(primary).build());
  }

  private <V> Optional<V> findLongestMatch(Table<V> table, String name) {
    if (Scopes.isBranchScope(name) || Scopes.isReview(name)) {
      for (String scope : RefNames.listSelfAndAncestors(name)) {
        Optional<V> row = tables.find(table, Key.of(scope));
        if (row.isPresent()) {
          return row;
        }
      }
    }
    return Optional.empty();
  }

  /** Orders the record of {@code tables} as if it changed the row of {@code scope}. */
  public static void declareWrite(MutableTables tables, String scope) {
    tables.tracker().addWrite(ROWS, Key.of(scope));
  }

  /** Returns the row of exactly this scope. */
  public Optional<Lease> findRow(String scope) {
    return tables.find(ROWS, Key.of(scope));
  }

  public List<Lease> listRowsBelow(String scope) {
    return tables.list(ROWS, Key.ofPrefix(scope + "/"));
  }

  /** Visits the rows whose scope starts with {@code prefix} until the visitor returns false. */
  public void scanRows(String prefix, Predicate<Lease> visitor) {
    tables.scan(ROWS, Key.ofPrefix(prefix), ScanOrder.ASCENDING, visitor);
  }

  /** Returns the row of exactly this scope if the scope is on loan. */
  public Optional<Lease> findLoan(String scope) {
    return findRow(scope).filter(row -> !row.getHomeSite().isEmpty());
  }

  List<String> listScopesOnLoan() {
    return tables.list(LOANS, Key.EMPTY);
  }

  Optional<LeasePin> findExactPin(String scope) {
    return tables.find(PINS, Key.of(scope));
  }

  /** Returns the narrowest pin that covers {@code name}. */
  public Optional<LeasePin> findPin(String name) {
    return findLongestMatch(PINS, name);
  }

  public List<LeasePin> listPins() {
    return tables.list(PINS, Key.EMPTY);
  }
}
