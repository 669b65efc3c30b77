package dev.legate.server.web.review;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.server.diff.DiffLine;
import dev.legate.server.review.ThreadLocation;
import dev.legate.server.web.markdown.Markdown;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An inline thread with the user's unpublished replies.
 *
 * @param id 0 if the thread's only comment is a draft
 * @param comments headers
 * @param locator supplies where the thread is in the displayed revision
 * @param lines supplies the commented rows of the anchor's revision, after two rows of context
 */
public record ThreadView(
    long id,
    CommentAnchor anchor,
    List<Comment> comments,
    List<NewComment> drafts,
    boolean resolved,
    Supplier<ThreadLocation> locator,
    Supplier<List<DiffLine>> lines)
    implements TimelineItem {
  private static final int MAX_EXCERPT_LINE_COUNT = 10;
  private static final int MAX_PREVIEW_WEIGHT = TimelinePages.MAX_WEIGHT / 4;
  private static final int MAX_RANGE_WEIGHT = 50_000;
  private static final int LINE_WEIGHT = 200;

  /** Returns the most characters that a page quotes from the lines of {@code anchor}. */
  static long getMaxQuotedLength(CommentAnchor anchor) {
    return 2L * MARKUP_WEIGHT + weighRange(anchor);
  }

  private static long weighRange(CommentAnchor anchor) {
    return Math.min(
        MAX_RANGE_WEIGHT, (long) LINE_WEIGHT * (anchor.getLine() - anchor.getStartLine()));
  }

  @Override
  public String regionId() {
    return "region-" + elementId();
  }

  @Override
  public long computeWeight() {
    return MARKUP_WEIGHT
        + listPreview().stream().mapToLong(comment -> weighText(comment.getBodyLength())).sum()
        + drafts.stream().mapToLong(draft -> weighText(draft.getBody().length())).sum();
  }

  /** Any comment may be a suggestion, which quotes the whole range. */
  private long weighText(int length) {
    return MARKUP_WEIGHT + weighRange(anchor) + length;
  }

  TimelinePages<Comment> paginateComments(long maxWeight) {
    return new TimelinePages<>(comments, maxWeight, comment -> weighText(comment.getBodyLength()));
  }

  /** Returns what a list of threads shows: the first comment, and as many of the last as fit. */
  public List<Comment> listPreview() {
    List<Comment> newest = paginateComments(MAX_PREVIEW_WEIGHT).getPage(1, "").items();
    return Stream.concat(comments.stream().limit(1), newest.stream()).distinct().toList();
  }

  public ThreadLocation location() {
    return locator.get();
  }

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
        && !Markdown.listSuggestions(body).isEmpty();
  }
}
