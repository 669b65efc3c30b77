package dev.legate.core.alias;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUpload;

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
    } else if (command.hasEdit()) {
      resolveTarget(aliases, resolved.getEditBuilder());
    }
    return resolved.build();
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
