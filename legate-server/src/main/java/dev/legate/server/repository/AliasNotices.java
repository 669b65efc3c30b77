package dev.legate.server.repository;

import static dev.legate.core.ref.RefNames.shortenBranch;

import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.alias.NameAvailability;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.ref.RefView;
import java.util.Optional;

/** Explains an alias to its user, in the output of a push, in the API and on the pages. */
public final class AliasNotices {
  private AliasNotices() {}

  static String getStoredName(BranchAlias alias) {
    return alias.getRescueRef().isEmpty()
        ? shortenBranch(alias.getStoredRef())
        : alias.getRescueRef();
  }

  public static String describeAlias(AliasView aliases, BranchAlias alias) {
    ProjectView view = aliases.view();
    String name = shortenBranch(alias.getName());
    String stored = getStoredName(alias);
    boolean isSaved =
        alias.getState() != BranchAlias.State.DELETED || !alias.getRescueRef().isEmpty();
    Optional<String> overridingRef = aliases.findOverridingRef(alias);
    if (overridingRef.isPresent()) {
      String fate = isSaved ? "is saved as " + stored : "no longer exists";
      return overridingRef.get().equals(alias.getName())
          ? "Your branch %s could not get its name, which a protected branch has, and %s. Unless that is the default branch, Git does not list it for you."
              .formatted(name, fate)
          : "Your branch %s could not get its name, because the protected branch %s exists, and %s."
              .formatted(name, shortenBranch(overridingRef.get()), fate);
    }
    return switch (alias.getState()) {
      case PROVISIONAL ->
          "The name of your branch %s is provisional. Others see the branch as %s until the link returns."
              .formatted(name, stored);
      case UNCLAIMED ->
          "Your branch %1$s could not get its name%2$s. It is saved as %3$s, and for you %1$s still means your branch."
              .formatted(name, describeCause(view, alias), stored);
      case DELETED, REMOVED, UNRECOGNIZED ->
          "Your branch %s %s, and could not get its name%s. That branch is hidden from you."
              .formatted(
                  name,
                  isSaved ? "is saved as " + stored : "no longer exists",
                  describeCause(view, alias));
    };
  }

  private static String describeCause(ProjectView view, BranchAlias alias) {
    RefView refs = view.refs();
    return refs.findOverlappingRef(alias.getName())
        .flatMap(other ->
            refs.findCreation(other.getName())
                .map(creation ->
                    ", because %s created %s"
                        .formatted(creation.getUser(), shortenBranch(other.getName()))))
        .orElse(
            NameAvailability.isAvailable(view, alias.getName(), view.site())
                ? ""
                : ", because a protection rule reserves it");
  }
}
