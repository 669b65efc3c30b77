package dev.legate.server.repository;

import com.google.common.base.Strings;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.BranchIdentity;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Release;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.Branches;
import dev.legate.core.ref.RefNames;
import dev.legate.core.release.FieldStamps;
import dev.legate.server.browse.Revisions;
import dev.legate.server.git.RefFormat;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/**
 * Resolves a release's target when a user sets it. To whoever publishes the draft later, the name
 * can mean another branch.
 */
final class ReleaseTargets {
  private ReleaseTargets() {}

  /** Returns {@code base} with {@code input} applied, and with the identity of its target. */
  static Release bindTarget(AliasView aliases, Release base, ReleaseInput input) {
    Release release = input.applyTo(base);
    // Clients send an unchanged target back.
    boolean keepsTarget =
        Strings.isNullOrEmpty(input.targetCommitish())
            || (release.getTargetCommitish().equals(base.getTargetCommitish())
                && (!isBound(base) || getBranch(aliases.view(), base).exists()));
    if (base.getId() != 0 && keepsTarget) {
      // Marked together with the name, so that concurrent edits keep the two consistent.
      return release.containsFieldStamps("target_commitish")
          ? setBranch(release, base.getTargetBranch())
          : release;
    }
    return setBranch(
        release,
        findBranch(aliases, release.getTargetCommitish())
            .map(Branches::getIdentity)
            .orElse(BranchIdentity.getDefaultInstance()));
  }

  /** Returns the stored branch that {@code release} is of, or empty if it names none. */
  static Optional<RefState> findTarget(AliasView publisher, Release release) {
    ProjectView view = publisher.view();
    String target = release.getTargetCommitish();
    AliasView author = new AliasView(view, release.getAuthor().getId());
    if (!isBound(release)) {
      // The name was set before format version 7, or before its branch existed.
      return findBranch(author, target);
    }
    Branch branch = getBranch(view, release);
    if (!branch.exists()) {
      throw new RefusedException(
          Code.CONFLICT,
          "the release's branch %s was deleted; set target_commitish again"
              .formatted(branch.getName()));
    }
    if (Stream.of(author, publisher)
        .map(aliases -> findBranch(aliases, target))
        .allMatch(
            named -> named.filter(other -> !other.getName().equals(branch.ref())).isPresent())) {
      throw new RefusedException(
          Code.CONFLICT,
          "the release's branch is now %s, and %s is another branch; set target_commitish to the full name of one"
              .formatted(branch.getName(), target));
    }
    return view.refs().find(branch.ref());
  }

  /**
   * Returns the stored branch that {@code revision} means to the user of {@code aliases}. A name
   * that a tag has too means only a protected branch, because any writer can create another.
   */
  static Optional<RefState> findBranch(AliasView aliases, String revision) {
    boolean isFullName = RefNames.isBranch(revision);
    String name = isFullName ? RefNames.shortenBranch(revision) : revision;
    String storedRef = RefNames.BRANCH_PREFIX + aliases.resolveBranch(name);
    boolean meansBranch =
        isFullName
            || (!RefFormat.isObjectId(revision)
                && !revision.equals(Constants.HEAD)
                && !revision.startsWith(Constants.R_REFS)
                && (aliases.view().isProtected(storedRef)
                    || Revisions.formatBranch(aliases.refs(), name).equals(name)));
    return aliases.view().refs().find(storedRef).filter(_ -> meansBranch);
  }

  private static boolean isBound(Release release) {
    return !release.getTargetBranch().getRef().isEmpty();
  }

  private static Branch getBranch(ProjectView view, Release release) {
    return new Branches(view.tables()).getBranch(release.getTargetBranch());
  }

  private static Release setBranch(Release release, BranchIdentity identity) {
    Release.Builder edit = release.toBuilder();
    FieldStamps.editField(edit, "target_branch", identity);
    return edit.build();
  }
}
