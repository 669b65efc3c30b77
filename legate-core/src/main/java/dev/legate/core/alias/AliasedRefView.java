package dev.legate.core.alias;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The refs with one user's aliases. An alias hides every ref that Git cannot store beside it.
 * Histories are read by stored name.
 */
final class AliasedRefView extends RefView {
  private static final Comparator<RefState> NAME_ORDER =
      Comparator.comparing(RefState::getNameBytes, ByteString.unsignedLexicographicalComparator());

  private final Function<String, Optional<BranchAlias>> overlapFinder;
  private final Supplier<NavigableMap<String, BranchAlias>> aliasLister;

  AliasedRefView(
      Tables tables,
      Function<String, Optional<BranchAlias>> overlapFinder,
      Supplier<NavigableMap<String, BranchAlias>> aliasLister) {
    super(tables);
    this.overlapFinder = overlapFinder;
    this.aliasLister = aliasLister;
  }

  @Override
  public Optional<RefState> find(String name) {
    Optional<BranchAlias> alias = overlapFinder.apply(name);
    return alias.isEmpty()
        ? super.find(name)
        : alias.filter(found -> found.getName().equals(name)).flatMap(this::findTarget);
  }

  @Override
  public void scan(String prefix, Predicate<RefState> visitor) {
    boolean _ = stream(prefix).allMatch(visitor);
  }

  @Override
  public List<RefState> list(String prefix) {
    return stream(prefix).toList();
  }

  @Override
  public Stream<RefState> stream(String prefix) {
    NavigableMap<String, BranchAlias> aliasesByName = aliasLister.get();
    if (aliasesByName.isEmpty()) {
      return super.stream(prefix);
    }
    Stream<RefState> visible =
        super.stream(prefix)
            .filter(ref ->
                RefNames.findOverlappingName(aliasesByName.navigableKeySet(), ref.getName())
                    .isEmpty());
    Stream<RefState> targets =
        aliasesByName.values().stream()
            .filter(alias -> alias.getName().startsWith(prefix))
            .flatMap(alias -> findTarget(alias).stream())
            .sorted(NAME_ORDER);
    return Streams.stream(
        Iterators.mergeSorted(List.of(visible.iterator(), targets.iterator()), NAME_ORDER));
  }

  private Optional<RefState> findTarget(BranchAlias alias) {
    return super.find(alias.getStoredRef())
        .filter(_ -> alias.getState() != BranchAlias.State.DELETED)
        .map(target -> target.toBuilder().setName(alias.getName()).build());
  }
}
