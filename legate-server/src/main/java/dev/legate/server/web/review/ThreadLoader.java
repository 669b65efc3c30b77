package dev.legate.server.web.review;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.comment.CommentThread;
import dev.legate.server.diff.DiffLine;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TextDiff;
import dev.legate.server.review.CommentAnchors;
import dev.legate.server.review.RevisionRanges;
import dev.legate.server.review.ThreadLocation;
import dev.legate.server.web.diff.DiffOverlay.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectReader;

/** Joins a review's threads with the user's drafts, and locates them in a revision. */
public final class ThreadLoader {
  private static final int CONTEXT_ROW_COUNT = 2;
  private static final int MAX_ROW_COUNT = 1000;

  private final CommentAnchors anchors;
  private final RevisionRanges ranges;
  private final DiffService diffs;

  public ThreadLoader(CommentAnchors anchors, RevisionRanges ranges, DiffService diffs) {
    this.anchors = anchors;
    this.ranges = ranges;
    this.diffs = diffs;
  }

  /** Returns the published threads, oldest first, and then those that are only drafts. */
  List<ThreadView> loadThreads(ReviewContext context, int revision) {
    ListMultimap<Long, NewComment> draftsByThread = LinkedListMultimap.create();
    for (NewComment draft : context.draft().getCommentsList()) {
      draftsByThread.put(
          context.reviews().findComment(draft.getReplyToId()).map(Comment::getThreadId).orElse(0L),
          draft);
    }
    List<ThreadView> threads = new ArrayList<>();
    for (CommentThread thread : context.reviews().listThreads(context.number())) {
      CommentAnchor anchor = thread.anchor();
      threads.add(
          new ThreadView(
              thread.id(),
              anchor,
              thread.comments(),
              draftsByThread.removeAll(thread.id()),
              thread.isResolved(),
              Suppliers.memoize(() -> locateAnchor(context, anchor, revision)),
              Suppliers.memoize(() -> readLines(context, anchor))));
    }
    for (NewComment draft : draftsByThread.values()) {
      CommentAnchor anchor = draft.getAnchor();
      threads.add(
          new ThreadView(
              0,
              anchor,
              List.of(),
              List.of(draft),
              false,
              Suppliers.memoize(() -> locateAnchor(context, anchor, revision)),
              Suppliers.memoize(() -> readLines(context, anchor))));
    }
    return threads;
  }

  /**
   * Returns the line at which a diff shows {@code thread}. Between two revisions, a thread whose
   * lines were changed stays beside them on the old side, and the base's threads have no position.
   */
  Optional<Position> findPosition(
      ReviewContext context, ThreadView thread, RevisionSelection selection) {
    ThreadLocation location = thread.location();
    boolean onBase = location.side() == CommentAnchor.Side.OLD;
    if (location.line() == 0) {
      return Optional.of(Position.WHOLE_FILE);
    }
    if (selection.startsAtBase()) {
      return Optional.of(new Position(onBase, location.line()));
    }
    if (onBase) {
      return Optional.empty();
    }
    ThreadLocation oldLocation = locateAnchor(context, thread.anchor(), selection.from());
    boolean oldSide = location.outdated() && !oldLocation.outdated();
    return Optional.of(new Position(oldSide, oldSide ? oldLocation.line() : location.line()));
  }

  /** Groups threads by the path of their file in {@code revision}, without locating their lines. */
  Map<String, List<ThreadView>> loadThreadsByPath(ReviewContext context, int revision) {
    Map<CommentAnchor, String> paths = new HashMap<>();
    return loadThreads(context, revision).stream()
        .collect(
            Collectors.groupingBy(thread ->
                paths.computeIfAbsent(
                    thread.anchor().toBuilder().clearStartLine().clearLine().build(),
                    file -> locateAnchor(context, file, revision).path())));
  }

  private ThreadLocation locateAnchor(ReviewContext context, CommentAnchor anchor, int revision) {
    try {
      return anchors.locateAnchor(
          context.snapshot(),
          context.review(),
          anchor,
          context.reviews().getRevision(context.review(), revision));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<DiffLine> readLines(ReviewContext context, CommentAnchor anchor) {
    ObjectReader reader = context.snapshot().reader();
    Revision revision = context.reviews().getRevision(context.review(), anchor.getRevision());
    try {
      Optional<FileDiff> file =
          diffs
              .diffCommits(
                  reader,
                  ranges.getAnchorRange(
                      context.snapshot(), context.review(), revision, anchor.getBaseId()))
              .findFile(anchor.getPath());
      if (anchor.getLine() == 0
          || file.isEmpty()
          || file.get().content() != FileDiff.Content.TEXT) {
        return List.of();
      }
      TextDiff text = diffs.readText(reader, file.get());
      IntUnaryOperator toRow =
          anchor.getSide() == CommentAnchor.Side.OLD ? text::findOldRow : text::findNewRow;
      return readRowsWithinLimits(
          text,
          toRow.applyAsInt(anchor.getStartLine()) - CONTEXT_ROW_COUNT,
          toRow.applyAsInt(anchor.getLine()) + 1,
          ThreadView.getMaxQuotedLength(anchor));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns nothing for a huge range, because a conversation holds the rows of all its threads. */
  private static List<DiffLine> readRowsWithinLimits(
      TextDiff text, int startRow, int endRow, long maxLength) {
    if (endRow - startRow > MAX_ROW_COUNT) {
      return List.of();
    }
    List<DiffLine> rows = text.readRows(startRow, endRow);
    return rows.stream().mapToInt(row -> row.text().length()).sum() > maxLength ? List.of() : rows;
  }
}
