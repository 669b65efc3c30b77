package dev.legate.federation.stream;

/** Identifies what this site exchanges with one peer for one project. */
record StreamKey(long projectId, String peer) {}
