package dev.legate.core.lease;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProjectState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reads a project's lease table. A retired site's rows read as the primary's, and its pins as
 * absent.
 */
public final class LeaseView {
  static final Table<Lease> ROWS = Table.ofMessages(0x05, Lease.parser()).asPermissions();
  static final Table<LeasePin> PINS = Table.ofMessages(0x06, LeasePin.parser());

  /** The scopes whose row has a home site or is temporary. */
  static final Table<String> LOANS = Table.ofStrings(0x10);

  private final Tables tables;
  private final ProjectState state;

  public LeaseView(Tables tables, ProjectState state) {
    this.tables = tables;
    this.state = state;
  }

  /** Returns the site that owns a ref name or scope, whether or not the ref exists. */
  public String getOwner(String name) {
    return findLongestMatch(name).getSite();
  }

  /** Returns the site that would own {@code scope} if it had no row. */
  String getEnclosingOwner(String scope) {
    List<String> scopes = Scopes.listSelfAndAncestors(scope);
    return scopes.size() > 1 ? getOwner(scopes.get(1)) : state.getPrimary();
  }

  /** Makes {@code site} the owner of {@code scope}, in tables that the caller will discard. */
  public static void assumeOwner(MutableTables tables, String scope, String site) {
    tables.put(
        ROWS,
        Key.of(scope),
        Lease.newBuilder().setScope(scope).setSite(site).setHolder(Lease.Holder.SITE).build());
  }

  /** Returns the row that decides {@code name}; without one, the primary with an empty scope. */
  public Lease findLongestMatch(String name) {
    return findLongestMatch(this::findRow, name)
        .orElseGet(() -> Lease.newBuilder().setSite(state.getPrimary()).build());
  }

  private <V> Optional<V> findLongestMatch(Function<Key, Optional<V>> findExact, String name) {
    if (Scopes.isTreeScope(name) || Scopes.isReview(name)) {
      for (Key key : ScopeKeys.listSelfAndAncestors(name)) {
        Optional<V> row = findExact.apply(key);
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
    return findRow(Key.of(scope));
  }

  private Optional<Lease> findRow(Key key) {
    Optional<Lease> row = tables.find(ROWS, key).map(this::resolveOwner);
    // A call that reads a temporary row must not overtake the records that lead to its deletion.
    if (row.isPresent() && row.get().getTemporary()) {
      var _ = getEnclosingOwner(row.get().getScope());
      var _ = findExactPin(key);
    }
    return row;
  }

  public List<Lease> listRowsBelow(String scope) {
    return tables.list(ROWS, Key.ofPrefix(Scopes.getNamePrefix(scope))).stream()
        .filter(row -> !row.getScope().equals(scope))
        .map(this::resolveOwner)
        .toList();
  }

  /** Visits the rows whose scope starts with {@code prefix} until the visitor returns false. */
  public void scanRows(String prefix, Predicate<Lease> visitor) {
    tables.scan(
        ROWS, Key.ofPrefix(prefix), ScanOrder.ASCENDING, row -> visitor.test(resolveOwner(row)));
  }

  /** Returns the row of exactly this scope if the scope is on loan. */
  public Optional<Lease> findLoan(String scope) {
    return findRow(scope).filter(row -> !row.getHomeSite().isEmpty());
  }

  List<String> listScopesOnLoan() {
    return tables.list(LOANS, Key.EMPTY);
  }

  Optional<LeasePin> findExactPin(String scope) {
    return findExactPin(Key.of(scope));
  }

  private Optional<LeasePin> findExactPin(Key key) {
    return tables.find(PINS, key).filter(pin -> !isRetired(pin.getSite()));
  }

  /** Returns the pin of exactly this scope, even one that awaits the return of its site. */
  Optional<LeasePin> findStoredPin(String scope) {
    return tables.find(PINS, Key.of(scope));
  }

  /** Returns the narrowest pin that covers {@code name}. */
  public Optional<LeasePin> findPin(String name) {
    return findLongestMatch(this::findExactPin, name);
  }

  /** Returns whether any pin covers {@code name}, even one that awaits the return of its site. */
  public boolean hasStoredPin(String name) {
    return findLongestMatch(key -> tables.find(PINS, key), name).isPresent();
  }

  /**
   * Returns the retired site that gets {@code name} from the primary at its next admission: the one
   * that its row names, or under whose name it lies.
   */
  public Optional<String> findAwaitedSite(String name) {
    return findLongestMatch(key -> tables.find(ROWS, key), name)
        .flatMap(row ->
            namesRole(row)
                ? findLongestMatch(key -> tables.find(PINS, key), name)
                    .map(LeasePin::getSite)
                    .filter(site -> name.startsWith(Scopes.ofSite(site) + "/"))
                : Optional.of(row.getSite()))
        .filter(this::isRetired);
  }

  public List<LeasePin> listPins() {
    return tables.list(PINS, Key.EMPTY).stream().filter(pin -> !isRetired(pin.getSite())).toList();
  }

  /** Returns the scopes whose row names {@code site}, even while that is sealed. */
  public List<String> listScopesNaming(String site) {
    List<String> scopes = new ArrayList<>();
    tables.scan(
        ROWS,
        Key.EMPTY,
        ScanOrder.ASCENDING,
        row -> {
          if (row.getSite().equals(site) && !namesRole(row)) {
            scopes.add(row.getScope());
          }
          return true;
        });
    return scopes;
  }

  /** Returns whether the row of exactly this scope belongs to whichever site is the primary. */
  public boolean followsRole(String scope) {
    return tables
        .find(ROWS, Key.of(scope))
        .filter(row -> namesRole(row) || isRetired(row.getSite()))
        .isPresent();
  }

  boolean namesRole(Lease row) {
    return row.getHolder() == Lease.Holder.UNSPECIFIED
        ? state.getSitesList().stream()
            .anyMatch(site -> site.getIndex() == 0 && site.getName().equals(row.getSite()))
        : row.getHolder() == Lease.Holder.ROLE;
  }

  private Lease resolveOwner(Lease row) {
    return namesRole(row) || isRetired(row.getSite())
        ? row.toBuilder().setSite(state.getPrimary()).build()
        : row;
  }

  boolean isRetired(String site) {
    return state.getSitesList().stream()
        .anyMatch(member -> member.getRetired() && member.getName().equals(site));
  }
}
