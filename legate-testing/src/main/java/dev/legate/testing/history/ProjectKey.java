package dev.legate.testing.history;

/** A ref name, review number or other key that is unique only within its project. */
record ProjectKey<K>(String project, K key) {}
