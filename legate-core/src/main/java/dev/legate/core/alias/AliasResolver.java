package dev.legate.core.alias;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;

/**
 * Replaces the actor's aliases in review commands. The state machine does this, because a claim can
 * rename the branch between a server's read and its command.
 */
public final class AliasResolver {
  private AliasResolver() {}

  public static ReviewCommand resolveReviewCommand(CommandContext context, ReviewCommand command) {
    AliasView aliases = AliasRows.openActorView(context);
    ReviewCommand.Builder resolved = command.toBuilder();
    if (command.hasCreate()) {
      resolved
          .getCreateBuilder()
          .setSourceBranch(aliases.resolveBranch(command.getCreate().getSourceBranch()));
      resolveTarget(aliases, resolved.getCreateBuilder().getPropertiesBuilder());
    } else if (command.getEdit().hasTargetBranch() && !repeatsTarget(context, command)) {
      resolveTarget(aliases, resolved.getEditBuilder());
    }
    return resolved.build();
  }

  /**
   * Refuses a request that names {@code branch} for everybody, if that name means another branch to
   * the actor.
   */
  public static void requireSharedName(CommandContext context, String branch) {
    AliasRows.openActorView(context)
        .findOverlappingAlias(RefNames.BRANCH_PREFIX + branch)
        .ifPresent(alias -> {
          String name = RefNames.shortenBranch(alias.getName());
          String stored =
              alias.getRescueRef().isEmpty()
                  ? RefNames.shortenBranch(alias.getStoredRef())
                  : alias.getRescueRef();
          throw new RefusedException(
              Code.CONFLICT,
              alias.getState() == BranchAlias.State.PROVISIONAL
                  ? "your branch %s is provisional, and is stored as %s; repeat the request when it has its name"
                      .formatted(name, stored)
                  : "%s is your alias of %s, and hides any other branch %s; rename your branch and use that name, or dismiss the alias to select the other"
                      .formatted(name, stored, branch));
        });
  }

  /**
   * Clients send a review's base back unchanged, also where it names a branch that an alias hides.
   */
  private static boolean repeatsTarget(CommandContext context, ReviewCommand command) {
    return new ReviewView(context.view())
        .findReview(command.getNumber())
        .filter(review -> review.getTargetBranch().equals(command.getEdit().getTargetBranch()))
        .isPresent();
  }

  static void resolveUpload(AliasView aliases, ReviewUpload.Builder upload) {
    if (!upload.getTargetBranch().isEmpty()) {
      upload.setTargetBranch(aliases.resolveBranch(upload.getTargetBranch()));
    }
    if (upload.hasEdit()) {
      resolveTarget(aliases, upload.getEditBuilder());
    }
  }

  private static void resolveTarget(AliasView aliases, ReviewEdit.Builder edit) {
    if (edit.hasTargetBranch()) {
      edit.setTargetBranch(aliases.resolveBranch(edit.getTargetBranch()));
    }
  }
}
