package dev.legate.core.review;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewCommand;

/** The entry points through which the project state machine reaches reviews. */
public final class ReviewStateMachine {
  private ReviewStateMachine() {}

  public static void handle(CommandContext context, ReviewCommand command) {}

  /** Returns the site that must evaluate a push to {@code refs/for/}. */
  public static String findUploadOwner(CommandContext context, RefUpdate update) {
    return context.site();
  }

  /** Creates or updates the reviews of a push to {@code refs/for/}. */
  public static void handleUpload(CommandContext context, RefUpdate update) {}

  /** Runs after a push has created, updated or deleted a branch, while this site still owns it. */
  public static void handleBranchUpdate(CommandContext context, RefUpdate update) {}

  /** Keeps a change from a retired site's late {@code record} by emitting the primary's own. */
  public static void rescue(CommandContext context, ProjectRecord record, ReviewChange change) {}

  public static void apply(ChangeContext context, ReviewChange change) {}
}
