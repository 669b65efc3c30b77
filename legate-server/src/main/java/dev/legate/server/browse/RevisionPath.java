package dev.legate.server.browse;

/** A path in a commit. {@code revision} is the name by which the user asked for the commit. */
public record RevisionPath(String revision, CommitInfo commit, String path) {}
