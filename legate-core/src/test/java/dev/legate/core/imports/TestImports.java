package dev.legate.core.imports;

import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;

/** Builds imported reviews. */
public final class TestImports {
  private static final ReviewUser STRANGER =
      ReviewUser.newBuilder().setLogin("Gerrit User 7").build();

  private TestImports() {}

  /** Returns an open review of one commit, with a revision for each of {@code commits}. */
  public static ImportedReview.Builder buildReview(int number, int... commits) {
    ImportedReview.Builder imported = ImportedReview.newBuilder();
    imported.getStateBuilder().setSourceVersion("v1").setUpdatedAtMillis(500);
    imported
        .getReviewBuilder()
        .setNumber(number)
        .setTitle("Title")
        .setAuthor(STRANGER)
        .setTargetBranch("main")
        .setChangeId("I" + number)
        .setCreated(createStamp(1));
    for (int commit : commits) {
      Revision.Builder revision =
          imported
              .addRevisionsBuilder()
              .setNumber(imported.getRevisionsCount())
              .setHeadId(TestSite.formatId(commit))
              .setUploader(STRANGER)
              .setCreated(createStamp(imported.getRevisionsCount()));
      revision.getFactsBuilder();
      revision.getImportedBuilder().setCommitId(revision.getHeadId());
    }
    return imported;
  }

  /** Adds an inline comment to the thread that the review's first comment starts. */
  public static void addComment(ImportedReview.Builder imported, String key, String body) {
    imported
        .addCommentsBuilder()
        .setId(imported.getCommentsCount())
        .setThreadId(1)
        .setKind(Comment.Kind.INLINE)
        .setImportKey(key)
        .setBody(body)
        .setAuthor(STRANGER)
        .setRevision(1)
        .setAnchor(CommentAnchor.newBuilder().setRevision(1).setPath("README"))
        .setCreated(createStamp(key.charAt(0)));
  }

  public static Command.Builder buildImport(ImportedReview.Builder review) {
    Command.Builder command = Command.newBuilder().setActor(TestSite.ADMIN);
    command.getImportReviewsBuilder().addReviews(review);
    return command;
  }

  private static WriteStamp createStamp(long millis) {
    return WriteStamp.newBuilder().setTimeMillis(millis).setLogicalTime(millis * 1000).build();
  }
}
