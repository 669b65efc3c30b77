package dev.legate.core.alias;

import static dev.legate.core.ref.RefNames.shortenBranch;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.Branches;
import dev.legate.core.ref.RefNames;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks the new branches of one user's push for names that other users have renamed. Git sends a
 * creation for a branch that the site lacks, also if its user meant an update. That would fork the
 * branch, and miss its reviews.
 */
public final class FormerNames {
  private final ProjectView view;
  private final long userId;
  private final Supplier<ListMultimap<String, BranchAlias>> aliasesByName;

  public FormerNames(ProjectView view, long userId) {
    this.view = view;
    this.userId = userId;
    this.aliasesByName =
        Suppliers.memoize(() ->
            Multimaps.index(
                view.tables().list(AliasView.BY_USER, Key.of(userId)), BranchAlias::getName));
  }

  /** Returns whether the ref {@code name} has ever meant a branch to the user. */
  public boolean wasUsed(String name) {
    return !listStates(name).isEmpty();
  }

  /**
   * Refuses the creation of {@code name} while a branch that another user has renamed from it
   * exists, and is not among the push's {@code deletedNames}.
   */
  public void requireNotRenamed(String name, Set<String> deletedNames) {
    for (RefState state : listStates(name)) {
      RefHistoryEntry last =
          view.refs().listHistory(state.getName(), state.getVersion(), 1).getFirst();
      if (last.getRenamedTo().isEmpty() || last.getClaim() || last.getUserId() == userId) {
        continue;
      }
      Branch branch = new Branches(view.tables()).getBranch(Branches.getIdentity(state));
      if (branch.exists() && !branch.ref().equals(name) && !deletedNames.contains(branch.ref())) {
        throw new RefusedException(
            Code.CONFLICT,
            "%1$s renamed %2$s, which is now %3$s; fetch, and push to that name, or create a new %2$s with -o new-branch"
                .formatted(last.getUser(), shortenBranch(name), branch.getName()));
      }
    }
  }

  /** Returns the states of the name and of the stored refs of its aliases that have a history. */
  private List<RefState> listStates(String name) {
    if (!RefNames.isBranch(name)) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(name), aliasesByName.get().get(name).stream().map(BranchAlias::getStoredRef))
        .map(view.refs()::getState)
        .filter(state -> state.getVersion() > 0)
        .toList();
  }
}
