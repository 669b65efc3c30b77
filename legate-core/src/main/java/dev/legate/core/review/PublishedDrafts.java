package dev.legate.core.review;

import com.google.common.hash.Hashing;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.Verdict;
import java.util.Optional;

/**
 * The drafts that one user has published on one review. A draft's key covers its text, so sending
 * it again adds nothing, and an edit made after an unanswered attempt is not lost.
 */
public record PublishedDrafts(Tables tables, int number, long userId) {
  public static long computeKey(NewComment comment) {
    return hashText(comment.getDraftId(), comment.getBody());
  }

  static long computeSummaryKey(long draftId, Verdict verdict, int revision, String body) {
    return hashText(draftId, verdict + " " + revision + " " + body);
  }

  /** Returns whether {@code summary} published the summary of {@code batch}. */
  public static boolean isSummaryOf(Comment summary, PublishComments batch) {
    return summary.getDraftKey()
        == computeSummaryKey(
            batch.getDraftId(), batch.getVerdict(), batch.getRevision(), batch.getBody());
  }

  private static long hashText(long draftId, String text) {
    return draftId == 0
        ? 0
        : Hashing.sha256().newHasher().putLong(draftId).putUnencodedChars(text).hash().asLong()
            >>> 1;
  }

  static void addComment(MutableTables tables, Comment comment) {
    if (comment.getDraftKey() != 0) {
      Key key =
          Key.of(comment.getReviewNumber())
              .add(comment.getAuthor().getId())
              .add(comment.getDraftKey());
      // Two sites can publish one draft during a cut, and they apply the records in either order.
      long otherId = tables.find(ReviewTables.PUBLISHED_DRAFTS, key).orElse(0L);
      tables.put(ReviewTables.PUBLISHED_DRAFTS, key, Math.max(otherId, comment.getId()));
    }
  }

  Optional<Long> findCommentId(long draftKey) {
    return tables.find(ReviewTables.PUBLISHED_DRAFTS, Key.of(number).add(userId).add(draftKey));
  }

  /** Returns {@code draft} without the parts whose publication this site has seen. */
  public ReviewDraft removeFrom(ReviewDraft draft) {
    ReviewDraft.Builder remaining = draft.toBuilder().clearComments();
    long summaryKey =
        computeSummaryKey(
            draft.getDraftId(), draft.getVerdict(), draft.getRevision(), draft.getBody());
    if (findCommentId(summaryKey).isPresent()) {
      // The ID stays for a page that still shows the summary as unsent.
      remaining.clear().setDraftId(draft.getDraftId());
    }
    draft.getCommentsList().stream()
        .filter(comment -> findCommentId(computeKey(comment)).isEmpty())
        .forEach(remaining::addComments);
    return remaining.build();
  }
}
