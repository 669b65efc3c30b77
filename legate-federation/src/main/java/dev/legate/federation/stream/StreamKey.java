package dev.legate.federation.stream;

/** Identifies what this site sends of one project to one peer. */
record StreamKey(long projectId, String peer) {}
