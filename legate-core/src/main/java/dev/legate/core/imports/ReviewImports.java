package dev.legate.core.imports;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.ImportState;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.ImportedReviewList;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewImport;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.review.ReviewStateMachine;

/** The entry points through which the project state machine reaches imported reviews. */
public final class ReviewImports {
  private static final String SUBJECT = "an import of reviews";

  private ReviewImports() {}

  /** The caller must have confirmed that no other site can still issue the reviews' numbers. */
  public static void handle(CommandContext context, ImportedReviewList command) {
    context.requirePrimary(SUBJECT);
    if (!context.actor().getAdmin()) {
      throw new RefusedException(Code.FORBIDDEN, "only a project administrator imports reviews");
    }
    for (ImportedReview review : command.getReviewsList()) {
      new ReviewImporter(context, review, _ -> context.allocateId()).importReview();
    }
  }

  /** Imports an orphan's review. It keeps its IDs, which the replies of later orphans name. */
  public static void rescueReview(RescueContext rescue, ImportedReview review) {
    String description = "import of review #" + review.getReview().getNumber();
    if (!rescue.isWritePermitted() || !rescue.hasRole(Grant.Role.ADMIN)) {
      rescue.listUnappliedEdit(description);
      return;
    }
    try {
      new ReviewImporter(rescue.context(), review, id -> id).importReview();
    } catch (RefusedException e) {
      rescue.listUnappliedEdit(description + ": " + e.getMessage());
    }
  }

  public static void apply(ChangeContext context, ReviewImport change) {
    context.checkFromPrimary(SUBJECT);
    ImportState state = change.getState();
    // The review's last activity is that at its source, and the primary owns its comments.
    ChangeContext embedded =
        context.withRecord(
            ProjectRecord.newBuilder()
                .setFormatVersion(context.record().getFormatVersion())
                .setOrigin(context.record().getOrigin())
                .setWriterSite(context.record().getOrigin())
                .setTimeMillis(state.getUpdatedAtMillis()));
    change.getChangesList().forEach(part -> ReviewStateMachine.apply(embedded, part));
    context.tables().put(ImportView.STATES, Key.of(state.getNumber()), state);
  }
}
