/** Deadlines, shared calls and periodic tasks. */
package dev.legate.cluster.concurrent;
