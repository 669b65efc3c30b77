package dev.legate.server.git;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.ref.RefNames;
import dev.legate.server.auth.ProjectAccess;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;

/** Adds one user's aliases to the shared listing of a project's refs. */
final class AliasedListings {
  private AliasedListings() {}

  /** Keeps the stored names, because a CI job may use the token of the branch's creator. */
  static RefListing forFetch(RefListing listing, ProjectAccess access, ProjectView view)
      throws IOException {
    return addAliases(listing, access, view, /* hidesProvisionalRefs= */ false);
  }

  /**
   * Omits the stored names of provisional branches, which {@code git push --mirror} would delete.
   */
  static RefListing forPush(RefListing listing, ProjectAccess access, ProjectView view)
      throws IOException {
    return addAliases(listing, access, view, /* hidesProvisionalRefs= */ true);
  }

  private static RefListing addAliases(
      RefListing listing, ProjectAccess access, ProjectView view, boolean hidesProvisionalRefs)
      throws IOException {
    AliasView aliases = access.getAliases(view);
    // A clone needs the default branch, and whoever pushed its name meant that branch.
    String defaultRef = RefNames.BRANCH_PREFIX + access.project().getDefaultBranch();
    List<BranchAlias> effective =
        aliases.listAllAliases().values().stream()
            // A pull reaches the protected branch only if that has exactly the alias's name.
            .filter(alias ->
                aliases
                    .findOverridingRef(alias)
                    .map(ref -> ref.equals(alias.getName()) && !ref.equals(defaultRef))
                    .orElse(true))
            .toList();
    if (effective.isEmpty()) {
      return listing;
    }
    Map<ByteString, Optional<ListedRef>> changes = new HashMap<>();
    for (BranchAlias alias : effective) {
      // Git cannot store a ref beside a directory of the same name.
      RefNames.listSelfAndAncestors(alias.getName()).stream()
          .flatMap(name -> listing.find(name).stream())
          .forEach(ref -> changes.put(ref.name(), Optional.empty()));
      listing.list(alias.getName() + "/").forEach(ref -> changes.put(ref.name(), Optional.empty()));
      if (alias.getState() == BranchAlias.State.DELETED || aliases.isOverridden(alias)) {
        continue;
      }
      // The listing can be newer than the aliases, so the ID comes from their snapshot.
      ObjectId id = ObjectId.fromString(view.refs().getObjectId(alias.getStoredRef()));
      changes.put(alias.getNameBytes(), Optional.of(new ListedRef(alias.getNameBytes(), id, null)));
      if (hidesProvisionalRefs && alias.getState() == BranchAlias.State.PROVISIONAL) {
        changes.put(alias.getStoredRefBytes(), Optional.empty());
      }
    }
    return listing.withChanges(changes);
  }
}
