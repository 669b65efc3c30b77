package dev.legate.core.review.comment;

import com.google.common.hash.Hashing;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.review.ReviewTables;

/**
 * Hides the parts of a draft that format 4 or 5 published. Those formats could publish a draft at
 * another site, so its removal was a separate write, which an unanswered attempt did not make.
 */
public final class LegacyDrafts {
  private LegacyDrafts() {}

  public static void addComment(MutableTables tables, Comment comment) {
    if (comment.getDraftKey() != 0) {
      Key key =
          Key.of(comment.getReviewNumber())
              .add(comment.getAuthor().getId())
              .add(comment.getDraftKey());
      // Two sites could publish one draft during a cut, and they apply the records in either order.
      long otherId = tables.find(ReviewTables.PUBLISHED_DRAFTS, key).orElse(0L);
      tables.put(ReviewTables.PUBLISHED_DRAFTS, key, Math.max(otherId, comment.getId()));
    }
  }

  /** Returns {@code draft} without the parts whose publication this site has applied. */
  static ReviewDraft removePublished(Tables tables, int number, long userId, ReviewDraft draft) {
    Key prefix = Key.of(number).add(userId);
    ReviewDraft.Builder remaining = draft.toBuilder().clearComments();
    String summary = draft.getVerdict() + " " + draft.getRevision() + " " + draft.getBody();
    if (isPublished(tables, prefix, draft.getDraftId(), summary)) {
      remaining.clear();
    }
    draft.getCommentsList().stream()
        .filter(comment -> !isPublished(tables, prefix, comment.getDraftId(), comment.getBody()))
        .forEach(remaining::addComments);
    return remaining.build();
  }

  /** Returns the {@code draft_key} of a comment that published {@code text}. */
  public static long computeKey(long draftId, String text) {
    return Hashing.sha256().newHasher().putLong(draftId).putUnencodedChars(text).hash().asLong()
        >>> 1;
  }

  private static boolean isPublished(Tables tables, Key prefix, long draftId, String text) {
    return draftId != 0
        && tables
            .find(ReviewTables.PUBLISHED_DRAFTS, prefix.add(computeKey(draftId, text)))
            .isPresent();
  }
}
