package dev.legate.server.pulls;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.merge.MergeBlocker.Kind;
import dev.legate.server.auth.Permission;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewUsers;

/** GitHub's names for the state of a review, which its REST and GraphQL APIs share. */
public final class GitHubStates {
  private GitHubStates() {}

  /** Bots trust a "COLLABORATOR" to trigger builds, so only users with write permission are one. */
  public static String getAssociation(ReviewUsers users, Project project, ReviewUser user) {
    return users.hasPermission(project, user.getId(), Permission.WRITE) ? "COLLABORATOR" : "NONE";
  }

  public static String getVoteState(
      MergeChecker checker, ReviewSnapshot snapshot, Project project, Comment summary) {
    if (summary.getVerdict() == Verdict.NO_VERDICT) {
      return "COMMENTED";
    }
    if (checker.isVoteDismissed(snapshot, project, summary)) {
      return "DISMISSED";
    }
    return summary.getVerdict() == Verdict.APPROVE ? "APPROVED" : "CHANGES_REQUESTED";
  }

  /** Returns whether Git can merge the review, whatever the rules say. */
  public static boolean isMergeable(MergeCheck check) {
    return !check.hasBlocker(Kind.CONFLICT) && !check.hasBlocker(Kind.TARGET_MISSING);
  }

  public static String getMergeState(MergeCheck check) {
    if (check.hasBlocker(Kind.CONFLICT)) {
      return "dirty";
    }
    if (check.hasBlocker(Kind.DRAFT)) {
      return "draft";
    }
    if (check.hasBlocker(Kind.BEHIND)) {
      return "behind";
    }
    return check.isMergeable() ? "clean" : "blocked";
  }
}
