package dev.legate.server.search;

/** A user's reviews across all projects, each section with the latest activity first. */
public record Dashboard(
    SearchResult yourTurn,
    SearchResult outgoing,
    SearchResult incoming,
    SearchResult recentlyClosed) {}
