package dev.legate.server.diff;

/**
 * Where a line of one commit is in another.
 *
 * @param line the line number, starting at 1
 * @param changed whether the line was edited or deleted; {@code line} is then the nearest line
 */
public record LinePosition(String path, int line, boolean changed) {}
