package dev.legate.server.git;

import static dev.legate.core.ref.RefNames.shortenBranch;
import static dev.legate.server.git.ShellWords.quoteWord;

import com.google.common.collect.Lists;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.alias.ClaimPlan;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.repository.AliasNotices;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Waits for the claims that a push depends on, and tells its user about provisional branches. */
record ProvisionalPushes(SiteLog cluster, Federation federation) {
  /** Lets the owner of a new name decide the push, for a script that uses a branch as a lock. */
  private static final String EXCLUSIVE_OPTION = "exclusive";

  private static final int MAX_LISTED_ALIAS_COUNT = 5;

  static boolean isExclusive(IncomingPush push) {
    return push.request().options().contains(EXCLUSIVE_OPTION);
  }

  /**
   * The first branch of a project becomes its default and is protected, which needs the primary.
   */
  boolean allowsProvisional(IncomingPush push, ProjectView staleView) {
    String defaultRef = RefNames.BRANCH_PREFIX + push.access().project().getDefaultBranch();
    return !isExclusive(push)
        && (staleView.refs().find(defaultRef).isPresent()
            || !federation.isConnected(federation.primary()));
  }

  /**
   * Lets a name that another user has just pushed be refused now, instead of colliding later. An
   * atomic push also waits for its user's own claims, because a provisional branch cannot be lent.
   */
  void awaitCompetingClaims(IncomingPush push, ProjectView staleView) {
    PushRequest request = push.request();
    NavigableSet<String> names =
        new TreeSet<>(
            request.isAtomic()
                ? Lists.transform(request.commands(), PushRequest.RefCommand::name)
                : request.listCreatedNames());
    if (!names.isEmpty()) {
      federation.awaitClaims(
          staleView,
          alias ->
              (request.isAtomic() || alias.getUserId() != push.access().principal().id())
                  && RefNames.findOverlappingName(names, alias.getName()).isPresent());
    }
  }

  /**
   * Adds the push's provisional branches in a cut, and the collisions that concern its user, to the
   * report.
   */
  void reportAliases(IncomingPush push) {
    try (ProjectHandle project = cluster.readStale(push.access().projectId())) {
      ProjectView view = project.view();
      push.report().getNewAliases().stream()
          .filter(alias ->
              !federation.isConnected(
                  ClaimPlan.findNextOwner(view, alias).orElse(federation.primary())))
          .limit(MAX_LISTED_ALIAS_COUNT)
          .forEach(alias -> push.report().addParagraph(describeProvisional(alias)));
      push.access().getAliases(view).listAllAliases().values().stream()
          .filter(alias -> alias.getState() != BranchAlias.State.PROVISIONAL)
          .limit(MAX_LISTED_ALIAS_COUNT)
          .forEach(alias -> push.report().addParagraph(describeUnclaimed(push, view, alias)));
      push.request().commands().stream()
          .map(PushRequest.RefCommand::name)
          .filter(name -> RefNames.isBranch(name) && push.report().isAccepted(name))
          .limit(MAX_LISTED_ALIAS_COUNT)
          .flatMap(name -> AliasView.findCollidingBranch(view, name).stream())
          .filter(alias -> alias.getUserId() != push.access().principal().id())
          .forEach(alias -> push.report().addParagraph(describeCollision(alias)));
    } catch (RefusedException e) {
      // The outcome of the push is settled, and the next push repeats the notices.
    }
  }

  private static List<String> describeProvisional(BranchAlias alias) {
    return List.of(
        "The name %s is provisional until the link returns. Keep using it; others see the branch as %s until then."
            .formatted(shortenBranch(alias.getName()), shortenBranch(alias.getStoredRef())));
  }

  private static List<String> describeCollision(BranchAlias alias) {
    return List.of(
        "%s also created a branch named %s. It is saved as %s, and nothing was merged."
            .formatted(
                alias.getLogin(),
                shortenBranch(alias.getName()),
                shortenBranch(alias.getStoredRef())));
  }

  private static List<String> describeUnclaimed(
      IncomingPush push, ProjectView view, BranchAlias alias) {
    String name = shortenBranch(alias.getName());
    String stored = shortenBranch(alias.getStoredRef());
    List<String> lines =
        new ArrayList<>(List.of(AliasNotices.describeAlias(push.access().getAliases(view), alias)));
    if (alias.getState() == BranchAlias.State.UNCLAIMED) {
      lines.add("To switch your clone to the stored name, run:");
      lines.add(
          "    git fetch origin && git branch -m %1$s %2$s && git branch -u %3$s %2$s"
              .formatted(quoteWord(name), quoteWord(stored), quoteWord("origin/" + stored)));
    }
    lines.add("Once no clone of yours tracks %s, dismiss the alias:".formatted(name));
    lines.add("    %s/%s/branches".formatted(push.origin().baseUrl(), push.access().fullName()));
    return lines;
  }
}
