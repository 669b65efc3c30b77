/** Synthetic projects, and clients that check every answer. */
package dev.legate.testing.benchmark.workload;
