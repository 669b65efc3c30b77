package dev.legate.server.diff;

/** The rows {@code [startRow, endRow)} of a {@link TextDiff}: adjacent edits with their context. */
public record Hunk(int startRow, int endRow) {}
