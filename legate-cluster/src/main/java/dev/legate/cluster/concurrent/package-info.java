/** Deadlines, and shared and parallel calls. */
package dev.legate.cluster.concurrent;
