package dev.legate.server.web.review;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.server.diff.DiffLine;
import dev.legate.server.review.CommentMarkup;
import dev.legate.server.review.ThreadLocation;
import java.util.List;
import java.util.function.Supplier;

/**
 * An inline thread with the user's unpublished replies.
 *
 * @param id 0 if the thread's only comment is a draft
 * @param location where the thread is in the displayed revision
 * @param lines supplies the commented rows of the anchor's revision, after two rows of context
 */
public record ThreadView(
    long id,
    CommentAnchor anchor,
    List<Comment> comments,
    List<NewComment> drafts,
    boolean resolved,
    ThreadLocation location,
    Supplier<List<DiffLine>> lines)
    implements TimelineItem {
  private static final int MAX_EXCERPT_LINE_COUNT = 10;

  public String elementId() {
    return id == 0 ? "draft-thread-" + drafts.getFirst().getDraftId() : "thread-" + id;
  }

  /** Returns the last commented rows, which the conversation shows above the comments. */
  public List<DiffLine> listExcerpt() {
    List<DiffLine> rows = lines.get();
    return rows.subList(Math.max(0, rows.size() - MAX_EXCERPT_LINE_COUNT), rows.size());
  }

  /** Returns the lines that a suggestion in {@code body} would replace. */
  public List<String> listReplacedLines(String body) {
    if (!hasSuggestion(body)) {
      return List.of();
    }
    return lines.get().stream()
        .filter(line -> line.newNumber() >= anchor.getStartLine())
        .map(DiffLine::text)
        .toList();
  }

  public boolean hasSuggestion(String body) {
    return anchor.getSide() == CommentAnchor.Side.NEW
        && anchor.getLine() > 0
        && !CommentMarkup.listSuggestions(body).isEmpty();
  }
}
