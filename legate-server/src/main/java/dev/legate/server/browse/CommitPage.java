package dev.legate.server.browse;

import java.util.List;

/** One page of history, newest first. */
public record CommitPage(List<CommitInfo> commits, boolean hasMore) {}
