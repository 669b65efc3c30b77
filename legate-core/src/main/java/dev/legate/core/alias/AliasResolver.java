package dev.legate.core.alias;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUpload;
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
