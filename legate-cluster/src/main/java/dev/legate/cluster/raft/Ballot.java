package dev.legate.cluster.raft;

/**
 * A member's latest term.
 *
 * @param candidate the member that it voted for in that term, or the empty string
 */
record Ballot(long term, String candidate) {}
