package dev.legate.server.merge;

import com.google.common.base.Ascii;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.MergeRules;
import java.util.Arrays;
import java.util.List;

/** The merge methods that a project's settings and a target's protection leave. */
public final class MergeMethods {
  private MergeMethods() {}

  public static List<MergeMethod> listAllowed(Project project, ProtectionRule rule) {
    return Arrays.stream(MergeMethod.values())
        .filter(method ->
            switch (method) {
              case MERGE -> !project.getMergeCommitDisabled() && !rule.getRequireLinearHistory();
              case SQUASH -> !project.getSquashDisabled();
              case REBASE -> !project.getRebaseDisabled();
              case UNRECOGNIZED -> false;
            })
        .toList();
  }

  static void requireAllowed(Project project, ProjectView view, Review review, MergeMethod method) {
    List<MergeMethod> allowed = listAllowed(project, MergeRules.getEffectiveRule(view, review));
    if (!allowed.contains(method)) {
      throw new RefusedException(
          Code.INVALID,
          "%s allows only the merge methods %s"
              .formatted(review.getTargetBranch(), Ascii.toLowerCase(allowed.toString())));
    }
  }
}
