package dev.legate.server.browse;

/**
 * The lines {@code [startIndex, endIndex)} of a file, which {@code commit} changed last.
 *
 * @param path the file's path in {@code commit}
 */
public record BlameRange(int startIndex, int endIndex, CommitInfo commit, String path) {}
