package dev.legate.core.alias;

import static java.util.Comparator.comparing;

import com.google.common.collect.Maps;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.BranchAlias.State;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads the aliases that are in effect for one user's requests at {@code site}. */
public record AliasView(ProjectView view, long userId, String site) {
  static final Table<BranchAlias> BY_STORED_REF = Table.ofMessages(0x69, BranchAlias.parser());

  /** Keyed by (user ID, name, stored ref). A user can push one name at several sites. */
  static final Table<BranchAlias> BY_USER = Table.ofMessages(0x6a, BranchAlias.parser());

  /** Keyed by (name, stored ref). It has only the rows of failed claims whose branches exist. */
  static final Table<BranchAlias> UNCLAIMED_BY_NAME = Table.ofMessages(0x6b, BranchAlias.parser());

  public AliasView(ProjectView view, long userId) {
    this(view, userId, view.site());
  }

  /** Returns the row of {@code storedRef}, whether or not it is in effect. */
  public static Optional<BranchAlias> findByStoredRef(ProjectView view, String storedRef) {
    return view.tables().find(BY_STORED_REF, Key.of(storedRef));
  }

  /** Returns a branch of any user that could not get its name, which overlaps {@code name}. */
  public static Optional<BranchAlias> findCollidingBranch(ProjectView view, String name) {
    return Stream.concat(
            RefNames.listSelfAndAncestors(name).stream().map(Key::of),
            Stream.of(Key.ofPrefix(name + "/")))
        .flatMap(prefix ->
            view.tables().findFirst(UNCLAIMED_BY_NAME, prefix, ScanOrder.ASCENDING).stream())
        .findFirst();
  }

  /** Returns the aliases by name. No two of them conflict. */
  public NavigableMap<String, BranchAlias> listAliases() {
    return Maps.filterValues(listAllAliases(), alias -> !isOverridden(alias));
  }

  /** Like {@link #listAliases}, with those that {@link #isOverridden are overridden}. */
  public NavigableMap<String, BranchAlias> listAllAliases() {
    return selectEffective(view.tables().list(BY_USER, Key.of(userId)));
  }

  /**
   * Returns whether a protected branch overlaps the alias's name. Everybody must see that branch,
   * so the alias cannot stand for the user's own.
   */
  public boolean isOverridden(BranchAlias alias) {
    return findOverridingRef(alias).isPresent();
  }

  /** Returns a protected branch that has the alias's name, is a directory of it, or is in it. */
  public Optional<String> findOverridingRef(BranchAlias alias) {
    String directory = alias.getName() + "/";
    Stream<RefState> selfAndAncestors =
        RefNames.listSelfAndAncestors(alias.getName()).stream()
            .filter(view::isProtected)
            .flatMap(name -> view.refs().find(name).stream());
    // The directory can hold many branches, so only the part that a rule can match is read.
    Stream<RefState> descendants =
        view.state().getProtectionRulesList().stream()
            .map(rule -> new BranchPattern(rule.getPattern()))
            .filter(pattern -> pattern.matchesBelow(alias.getName()))
            .map(BranchPattern::getLiteralPrefix)
            .map(prefix -> prefix.startsWith(directory) ? prefix : directory)
            .distinct()
            .flatMap(view.refs()::stream)
            .filter(ref -> view.isProtected(ref.getName()));
    return selfAndAncestors.findFirst().or(descendants::findFirst).map(RefState::getName);
  }

  public Optional<BranchAlias> findAlias(String name) {
    return findOverlappingAlias(name).filter(alias -> alias.getName().equals(name));
  }

  /** Returns an alias whose name is {@code name}, a directory of it, or in that directory. */
  public Optional<BranchAlias> findOverlappingAlias(String name) {
    return findAnyOverlappingAlias(name).filter(alias -> !isOverridden(alias));
  }

  /** Like {@link #findOverlappingAlias}, with those that are overridden. */
  Optional<BranchAlias> findAnyOverlappingAlias(String name) {
    if (!RefNames.isBranch(name)) {
      return Optional.empty();
    }
    List<BranchAlias> rows =
        new ArrayList<>(view.tables().list(BY_USER, Key.of(userId).addPrefix(name + "/")));
    RefNames.listSelfAndAncestors(name).stream()
        .filter(RefNames::isBranch)
        .forEach(ancestor -> rows.addAll(listRows(ancestor)));
    NavigableMap<String, BranchAlias> aliases = selectEffective(rows);
    return RefNames.findOverlappingName(aliases.navigableKeySet(), name).map(aliases::get);
  }

  /** Returns the stored name of {@code branch}. Neither has {@code refs/heads/}. */
  public String resolveBranch(String branch) {
    return findAlias(RefNames.BRANCH_PREFIX + branch)
        .map(alias -> RefNames.shortenBranch(alias.getStoredRef()))
        .orElse(branch);
  }

  /** The inverse of {@link #resolveBranch}. */
  public String getVisibleName(String storedBranch) {
    String storedRef = RefNames.BRANCH_PREFIX + storedBranch;
    return findByStoredRef(view, storedRef)
        .flatMap(row -> findAlias(row.getName()))
        .filter(alias -> alias.getStoredRef().equals(storedRef))
        .map(alias -> RefNames.shortenBranch(alias.getName()))
        .orElse(storedBranch);
  }

  /** Like {@link #getVisibleName}, but also returns the name of an alias that is overridden. */
  public String getPushedName(String storedBranch) {
    String storedRef = RefNames.BRANCH_PREFIX + storedBranch;
    return findByStoredRef(view, storedRef)
        .flatMap(row -> findAnyOverlappingAlias(row.getName()))
        .filter(alias -> alias.getStoredRef().equals(storedRef))
        .map(alias -> RefNames.shortenBranch(alias.getName()))
        .orElse(storedBranch);
  }

  /** Returns whether the name of the stored {@code branch} means another branch to the user. */
  public boolean isHidden(String branch) {
    return findOverlappingAlias(RefNames.BRANCH_PREFIX + branch).isPresent();
  }

  /** Returns the refs as the user sees them. */
  public RefView refs() {
    return new AliasedRefView(view.tables(), this::findOverlappingAlias, this::listAliases);
  }

  /** Returns whether the user has an alias or a stored redirect, in effect or not. */
  boolean hasAnyRow() {
    return view.tables().findFirst(BY_USER, Key.of(userId), ScanOrder.ASCENDING).isPresent()
        || !StoredRedirects.listAliases(view, userId).isEmpty();
  }

  List<BranchAlias> listRows(String name) {
    return view.tables().list(BY_USER, Key.of(userId).add(name));
  }

  private NavigableMap<String, BranchAlias> selectEffective(List<BranchAlias> rows) {
    List<BranchAlias> candidates = new ArrayList<>(rows);
    if (site.equals(view.site())) {
      candidates.addAll(StoredRedirects.listAliases(view, userId));
    }
    candidates.sort(
        comparing((BranchAlias alias) -> alias.getState() == State.DELETED)
            .thenComparing(alias -> !alias.getSite().equals(site)));
    NavigableMap<String, BranchAlias> aliases = new TreeMap<>();
    for (BranchAlias alias : candidates) {
      if (isEffective(alias)
          && RefNames.findOverlappingName(aliases.navigableKeySet(), alias.getName()).isEmpty()) {
        aliases.put(alias.getName(), alias);
      }
    }
    return aliases;
  }

  /**
   * An account that several machines share can create one name at two sites. Each site then keeps
   * showing the branch that was pushed to it.
   */
  private boolean isEffective(BranchAlias alias) {
    boolean deleted = alias.getState() == State.DELETED;
    if (!deleted && alias.getSite().equals(site)) {
      return true;
    }
    RefView refs = view.refs();
    return (!deleted || refs.findOverlappingRef(alias.getName()).isPresent())
        && Stream.concat(
                refs.findOverlappingRef(alias.getName()).stream(),
                refs.stream(alias.getName() + "/"))
            .flatMap(other -> refs.findCreation(other.getName()).stream())
            .noneMatch(creation -> creation.getUserId() == userId);
  }
}
