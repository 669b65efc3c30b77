package dev.legate.testing.history;

/** A {@code push} event that the webhook of {@code site} sent, under its delivery {@code id}. */
record Delivery(String site, String project, String id, RefChange change) {}
