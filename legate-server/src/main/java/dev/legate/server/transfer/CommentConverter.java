package dev.legate.server.transfer;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.review.ReviewLimits;
import dev.legate.server.transfer.SourceValues.Rank;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Converts the comments of one {@link SourceReview}. Their IDs count from 1. */
final class CommentConverter {
  private static final int MAX_PATH_LENGTH = 4096;

  private final SourceReview review;
  private final SourceValues values;
  private final List<Comment.Builder> comments = new ArrayList<>();
  private final Map<String, Comment.Builder> commentsByKey = new HashMap<>();
  private final Map<String, Comment.Builder> firstCommentsByThread = new HashMap<>();
  private final Set<Long> resolvedThreadIds = new TreeSet<>();

  CommentConverter(SourceReview review, SourceValues values) {
    this.review = review;
    this.values = values;
    ReviewLimits.checkCount(
        "comments on one review", review.comments().size(), ReviewLimits.MAX_REVIEW_COMMENT_COUNT);
    review.comments().stream()
        .sorted(Comparator.comparing(SourceReview.Comment::createdAt))
        .forEach(this::addComment);
    for (SourceReview.Comment source : review.comments()) {
      SourceReview.Inline inline = source.inline();
      if (inline != null) {
        commentsByKey.computeIfPresent(
            source.key(), (_, comment) -> comment.setSummaryId(findSummaryId(inline.summary())));
      }
    }
  }

  /** Returns 0 unless {@code key} is that of a summary. */
  long findSummaryId(String key) {
    Comment.Builder comment = commentsByKey.get(key);
    return comment != null && comment.getKind() == Comment.Kind.SUMMARY ? comment.getId() : 0;
  }

  void addTo(ImportedReview.Builder imported) {
    comments.forEach(imported::addComments);
    imported.addAllResolvedThreadIds(resolvedThreadIds);
  }

  private void addComment(SourceReview.Comment source) {
    ReviewLimits.checkNotBlank("key of a comment", source.key());
    ReviewLimits.checkLine("key of a comment", source.key(), ReviewLimits.MAX_NAME_LENGTH);
    Comment.Builder comment =
        Comment.newBuilder()
            .setId(comments.size() + 1)
            .setAuthor(values.toUser(source.author()))
            .setRevision(SourceValues.checkRevision(review, source.revision()))
            .setCreated(values.toStamp(source.createdAt(), Rank.COMMENT));
    if (source.editedAt() != null) {
      comment.setEdited(values.toStamp(source.editedAt(), Rank.COMMENT));
    }
    if (source.inline() != null) {
      joinThread(comment, source.inline());
    } else if (source.score() != null) {
      comment.setKind(Comment.Kind.SUMMARY).setVerdict(SourceValues.toVerdict(source.score()));
    }
    addParts(comment, source.key(), source.body());
  }

  /** Splits a text beyond the limit of a comment, such as a build log, into several comments. */
  private void addParts(Comment.Builder first, String key, String body) {
    int start = 0;
    do {
      int end = Math.min(body.length(), start + ReviewLimits.MAX_BODY_LENGTH);
      end -= end < body.length() && Character.isLowSurrogate(body.charAt(end)) ? 1 : 0;
      Comment.Builder part =
          start == 0
              ? first.setImportKey(key)
              : first
                  .clone()
                  .setId(comments.size() + 1)
                  .setImportKey(key + "+" + start)
                  .clearVerdict();
      if (commentsByKey.put(part.getImportKey(), part) != null) {
        throw SourceValues.createRefusal("two comments have the key " + key);
      }
      comments.add(part.setBody(body.substring(start, end)));
      start = end;
    } while (start < body.length());
  }

  private void joinThread(Comment.Builder comment, SourceReview.Inline inline) {
    ReviewLimits.checkNotBlank("path", inline.path());
    ReviewLimits.checkCount("characters in the path", inline.path().length(), MAX_PATH_LENGTH);
    int line = Math.max(0, inline.line());
    comment
        .setKind(Comment.Kind.INLINE)
        .setAnchor(
            CommentAnchor.newBuilder()
                .setRevision(comment.getRevision())
                .setPath(inline.path())
                .setSide(inline.oldSide() ? CommentAnchor.Side.OLD : CommentAnchor.Side.NEW)
                .setStartLine(inline.startLine() < 1 ? line : Math.min(inline.startLine(), line))
                .setLine(line));
    Comment.Builder first = firstCommentsByThread.computeIfAbsent(inline.thread(), _ -> comment);
    comment.setThreadId(first.getId()).setAnchor(first.getAnchor());
    if (inline.resolved()) {
      resolvedThreadIds.add(first.getId());
    } else {
      resolvedThreadIds.remove(first.getId());
    }
  }
}
