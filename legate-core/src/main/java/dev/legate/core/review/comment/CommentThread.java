package dev.legate.core.review.comment;

import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import java.util.List;

/**
 * The comments at one position of a file.
 *
 * @param comments headers, oldest first, never empty, without deleted ones
 */
public record CommentThread(
    long id, CommentAnchor anchor, List<Comment> comments, boolean isResolved) {}
