package dev.legate.core.ref;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads a project's refs and their histories. */
public class RefView {
  static final Table<RefState> REFS = Table.ofMessages(0x01, RefState.parser());

  /** Kept apart so that an advertisement does not step over every branch that ever existed. */
  static final Table<RefState> DELETED_REFS = Table.ofMessages(0x02, RefState.parser());

  /** Kept apart because a project can have a hundred times more of them than branches. */
  static final Table<RefState> REVIEW_REFS = Table.ofMessages(0x03, RefState.parser());

  /** Keyed by (name, version). */
  static final Table<RefHistoryEntry> HISTORY = Table.ofMessages(0x04, RefHistoryEntry.parser());

  private static final int HISTORY_PAGE_SIZE = 256;

  private final Tables tables;

  public RefView(Tables tables) {
    this.tables = tables;
  }

  /** Returns the update that last created {@code name}. */
  public Optional<RefHistoryEntry> findCreation(String name) {
    return streamHistoryBackward(name).filter(update -> update.getOldId().isEmpty()).findFirst();
  }

  /** Returns the existing ref with this name, which may be a review ref. */
  public Optional<RefState> find(String name) {
    return tables.find(RefNames.isReviewRef(name) ? REVIEW_REFS : REFS, Key.of(name));
  }

  /** Returns the ID that {@code name} points to, or the empty string. */
  public String getObjectId(String name) {
    return find(name).map(RefState::getObjectId).orElse("");
  }

  /** Returns the state of a name, whether its ref exists, was deleted or never existed. */
  public RefState getState(String name) {
    return find(name)
        .or(() -> tables.find(DELETED_REFS, Key.of(name)))
        .orElseGet(() -> RefState.newBuilder().setName(name).build());
  }

  /** Visits existing refs that start with {@code prefix}, in Git's order, except review refs. */
  public void scan(String prefix, Predicate<RefState> visitor) {
    tables.scan(REFS, Key.ofPrefix(prefix), ScanOrder.ASCENDING, visitor);
  }

  /** Returns the refs that {@link #scan} visits. */
  public List<RefState> list(String prefix) {
    return tables.list(REFS, Key.ofPrefix(prefix));
  }

  /** Streams the refs that {@link #scan} visits. */
  public Stream<RefState> stream(String prefix) {
    return tables.stream(REFS, Key.ofPrefix(prefix));
  }

  /** Streams all refs but the review refs and those below {@code refs/imported}, in Git's order. */
  public Stream<RefState> streamWithoutImported() {
    // In that order "0" follows "/".
    Key firstLaterKey = Key.ofPrefix(RefNames.IMPORTED_PREFIX.replaceFirst("/$", "0"));
    return Stream.concat(
        stream("").takeWhile(ref -> ref.getName().compareTo(RefNames.IMPORTED_PREFIX) < 0),
        tables.streamRange(REFS, firstLaterKey, Key.EMPTY));
  }

  /** Returns the first {@code limit} names that {@link #scan} visits and {@code filter} accepts. */
  public List<String> listNames(String prefix, Predicate<String> filter, int limit) {
    List<String> names = new ArrayList<>();
    scan(
        prefix,
        ref -> !filter.test(ref.getName()) || (names.add(ref.getName()) && names.size() < limit));
    return names;
  }

  /** Visits the refs under {@code refs/changes/} and {@code refs/pull/} with {@code prefix}. */
  public void scanReviewRefs(String prefix, Predicate<RefState> visitor) {
    tables.scan(REVIEW_REFS, Key.ofPrefix(prefix), ScanOrder.ASCENDING, visitor);
  }

  /** Visits every existing ref, including the review refs. */
  public void forEachRef(Consumer<RefState> visitor) {
    tables.forEach(REFS, visitor);
    tables.forEach(REVIEW_REFS, visitor);
  }

  /** Returns updates of {@code name}, oldest first. Versions are gap-free from 1. */
  public List<RefHistoryEntry> listHistory(String name, long firstVersion, int limit) {
    return tables.listRange(
        HISTORY, Key.of(name).add(firstVersion), Key.of(name), ScanOrder.ASCENDING, limit);
  }

  /** Streams the updates of {@code name} from {@code firstVersion}, oldest first. */
  public Stream<RefHistoryEntry> streamHistory(String name, long firstVersion) {
    long lastVersion = getState(name).getVersion();
    return Stream.iterate(
            firstVersion, first -> first <= lastVersion, first -> first + HISTORY_PAGE_SIZE)
        .flatMap(first -> listHistory(name, first, HISTORY_PAGE_SIZE).stream());
  }

  /** Streams the updates of {@code name}, newest first. */
  public Stream<RefHistoryEntry> streamHistoryBackward(String name) {
    return Stream.iterate(
            getState(name).getVersion(), last -> last > 0, last -> last - HISTORY_PAGE_SIZE)
        .flatMap(last -> {
          int count = (int) Math.min(last, HISTORY_PAGE_SIZE);
          return listHistory(name, last - count + 1, count).reversed().stream();
        });
  }

  /**
   * Returns a time that exceeds that of every record that the writer of {@code update} had. For an
   * update of a format before 6 it is only a lower bound.
   */
  public static long getLogicalTime(RefHistoryEntry update) {
    return Math.max(update.getLogicalTime(), update.getTimeMillis() * 1000);
  }

  /** Visits the updates of {@code name}, newest first, until the visitor returns false. */
  public void scanHistoryBackward(String name, Predicate<RefHistoryEntry> visitor) {
    tables.scan(HISTORY, Key.of(name), ScanOrder.DESCENDING, visitor);
  }

  /** Visits every name that has a history, including those of deleted refs. */
  public void forEachWrittenName(Consumer<String> visitor) {
    tables.forEach(REFS, ref -> visitor.accept(ref.getName()));
    tables.forEach(DELETED_REFS, ref -> visitor.accept(ref.getName()));
  }

  /** Returns the time of the latest update or deletion, or 0, at the cost of a scan. */
  public long computeLastUpdateTime() {
    AtomicLong latestMillis = new AtomicLong();
    for (Table<RefState> table : List.of(REFS, DELETED_REFS)) {
      tables.forEach(
          table, ref -> latestMillis.accumulateAndGet(ref.getUpdatedAtMillis(), Math::max));
    }
    return latestMillis.get();
  }

  /** Returns the ref {@code name}, or one that prevents its creation. */
  public Optional<RefState> findOverlappingRef(String name) {
    return find(name).or(() -> findConflictingRef(name));
  }

  /** Returns an existing ref that is a directory of {@code name}, or lies in that directory. */
  public Optional<RefState> findConflictingRef(String name) {
    return RefNames.listSelfAndAncestors(name).stream()
        .skip(1)
        .flatMap(ancestor -> find(ancestor).stream())
        .findFirst()
        .or(() -> tables.findFirst(REFS, Key.ofPrefix(name + "/"), ScanOrder.ASCENDING));
  }
}
