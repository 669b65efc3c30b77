package dev.legate.core.alias;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.SiteScopes;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects the names under which a site stores provisional branches. */
public final class StoredNames {
  /** Ends the search where a protection pattern covers every candidate. */
  private static final int MAX_SUFFIX = 1000;

  private static final int MAX_FLATTENED_CODE_POINT_COUNT = 200;

  private StoredNames() {}

  /**
   * Returns {@code SITE/NAME} if this site can create it alone, and otherwise such a name with a
   * suffix. The result overlaps none of {@code excludedNames}.
   */
  public static Optional<String> selectName(
      ProjectView view, String name, NavigableSet<String> excludedNames) {
    String branch = RefNames.shortenBranch(name);
    // An existing branch can block every name in a directory.
    String flattened =
        branch
            .replace('/', '-')
            .codePoints()
            .limit(MAX_FLATTENED_CODE_POINT_COUNT)
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    return SiteScopes.findOwnScope(view)
        .flatMap(scope ->
            Stream.concat(
                    Stream.of(branch),
                    IntStream.rangeClosed(2, MAX_SUFFIX)
                        .mapToObj(suffix -> flattened + "-" + suffix))
                .map(candidate -> scope + "/" + candidate)
                .filter(candidate ->
                    RefNames.findOverlappingName(excludedNames, candidate).isEmpty()
                        && isUsable(view, candidate))
                .findFirst());
  }

  /**
   * Returns the stored ref of a user's deleted branch at this site, which a new branch of that name
   * takes again. It can then be a restoration, and the closed reviews still name it.
   */
  static Optional<String> findFormerName(
      AliasView aliases, String name, NavigableSet<String> excludedNames) {
    ProjectView view = aliases.view();
    return aliases.listRows(name).stream()
        .filter(alias ->
            alias.getState() == BranchAlias.State.DELETED
                && alias.getRescueRef().isEmpty()
                && alias.getSite().equals(view.site()))
        .map(BranchAlias::getStoredRef)
        .filter(storedRef ->
            RefNames.findOverlappingName(excludedNames, storedRef).isEmpty()
                && isCreatable(view, storedRef))
        .findFirst();
  }

  /** Returns the claim that renamed {@code storedRef}, while a branch has the claimed name. */
  static Optional<RefHistoryEntry> findClaim(ProjectView view, String storedRef) {
    RefState state = view.refs().getState(storedRef);
    return state.getVersion() == 0
        ? Optional.empty()
        : view.refs().listHistory(storedRef, state.getVersion(), 1).stream()
            .filter(last -> last.getClaim() && last.getNewId().isEmpty())
            .filter(last -> view.refs().find(last.getRenamedTo()).isPresent())
            .findFirst();
  }

  private static boolean isUsable(ProjectView view, String name) {
    return isCreatable(view, name) && AliasView.findByStoredRef(view, name).isEmpty();
  }

  private static boolean isCreatable(ProjectView view, String name) {
    return name.length() <= RefNames.MAX_LENGTH
        && NameAvailability.isAvailable(view, name, view.site())
        && NameAvailability.listMissingScopes(view, name, view.site()).isEmpty()
        && findClaim(view, name).isEmpty();
  }
}
