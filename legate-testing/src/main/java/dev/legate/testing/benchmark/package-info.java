/** Benchmarks on real processes, and the measuring tools that they share. */
package dev.legate.testing.benchmark;
