package dev.legate.server.merge;

import com.google.common.base.Ascii;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevWalk;

/** The merge methods that a project's settings and a target's protection leave. */
public final class MergeMethods {
  private MergeMethods() {}

  public static List<MergeMethod> listAllowed(Project project, ProtectionRule rule) {
    return Arrays.stream(MergeMethod.values())
        .filter(
            method -> !rule.getRefusedMergeMethodsList().contains(Ascii.toLowerCase(method.name())))
        .filter(method ->
            switch (method) {
              case MERGE -> !project.getMergeCommitDisabled() && !rule.getRequireLinearHistory();
              case SQUASH -> !project.getSquashDisabled();
              case REBASE -> !project.getRebaseDisabled();
              case UNRECOGNIZED -> false;
            })
        .toList();
  }

  static void requireAllowed(
      Project project, ReviewSnapshot snapshot, Review review, MergeMethod method)
      throws IOException {
    ProtectionRule rule = MergeRules.getEffectiveRule(snapshot.project(), review);
    // A rebase drops the merge commits of a branch, but keeps the one that is itself under review.
    if (rule.getRequireLinearHistory()
        && method == MergeMethod.REBASE
        && Reviews.isSingleCommit(review)
        && isMergeCommit(snapshot, Reviews.getHeadId(review))) {
      throw new RefusedException(
          Code.INVALID,
          "%s requires a linear history, and review #%d is a merge commit; squash it"
              .formatted(review.getTargetBranch(), review.getNumber()));
    }
    List<MergeMethod> allowed = listAllowed(project, rule);
    if (!allowed.contains(method)) {
      throw new RefusedException(
          Code.INVALID,
          "%s allows only the merge methods %s"
              .formatted(review.getTargetBranch(), Ascii.toLowerCase(allowed.toString())));
    }
  }

  private static boolean isMergeCommit(ReviewSnapshot snapshot, String commitId)
      throws IOException {
    try (RevWalk walk = new RevWalk(snapshot.reader())) {
      return walk.parseCommit(ObjectId.fromString(commitId)).getParentCount() > 1;
    }
  }
}
