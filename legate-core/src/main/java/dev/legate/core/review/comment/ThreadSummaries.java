package dev.legate.core.review.comment;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.ThreadResolution;
import dev.legate.core.proto.ThreadSummary;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewTables;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Keeps one small row for each thread, so that no command reads the thread's comments. */
public final class ThreadSummaries {
  private ThreadSummaries() {}

  public static ThreadSummary getSummary(Tables tables, int number, long threadId) {
    return tables
        .find(ReviewTables.THREADS, Key.of(number).add(threadId))
        .orElse(ThreadSummary.getDefaultInstance());
  }

  /** Counts a new inline comment. The result does not depend on the order of the calls. */
  public static void addComment(MutableTables tables, Comment comment) {
    int number = comment.getReviewNumber();
    ThreadSummary previous = getSummary(tables, number, comment.getThreadId());
    ThreadSummary.Builder summary =
        ThreadSummary.newBuilder().setCommentCount(previous.getCommentCount() + 1);
    Stream.concat(previous.getParticipantsList().stream(), Stream.of(comment.getAuthor()))
        .distinct()
        .sorted(Comparator.comparingLong(ReviewUser::getId))
        .limit(ReviewLimits.MAX_REVIEWER_COUNT)
        .forEach(summary::addParticipants);
    tables.put(ReviewTables.THREADS, Key.of(number).add(comment.getThreadId()), summary.build());
  }

  /**
   * Also checks the comments of format 3, which no summary counts. {@code headers} are oldest
   * first.
   */
  public static boolean isResolved(Tables tables, List<Comment> headers) {
    Comment last = headers.getLast();
    return isResolved(tables, last.getReviewNumber(), last.getThreadId())
        && tables
            .find(ReviewTables.RESOLUTIONS, Key.of(last.getReviewNumber()).add(last.getThreadId()))
            .filter(resolution ->
                resolution.getCommentCount() > 0
                    || resolution.getStamp().getLogicalTime() >= last.getCreated().getLogicalTime())
            .isPresent();
  }

  /** A resolution holds until the thread has a comment that the resolving site did not have. */
  public static boolean isResolved(Tables tables, int number, long threadId) {
    return tables
        .find(ReviewTables.RESOLUTIONS, Key.of(number).add(threadId))
        .filter(ThreadResolution::getResolved)
        .filter(resolution ->
            resolution.getCommentCount() == getSummary(tables, number, threadId).getCommentCount())
        .isPresent();
  }
}
