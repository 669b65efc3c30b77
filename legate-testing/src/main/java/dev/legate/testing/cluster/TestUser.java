package dev.legate.testing.cluster;

/** An account and one of its access tokens. */
public record TestUser(String login, String token) {}
