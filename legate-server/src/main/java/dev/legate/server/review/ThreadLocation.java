package dev.legate.server.review;

import dev.legate.core.proto.CommentAnchor;

/**
 * Where a thread's anchor is in a given revision.
 *
 * @param startLine the first line, from 1, or 0 for a thread on the whole file
 * @param outdated whether the commented lines were changed or deleted; the position is then the
 *     nearest one, or the original one if the file is gone
 */
public record ThreadLocation(
    String path, CommentAnchor.Side side, int startLine, int line, boolean outdated) {}
