/** Benchmarks of the push. */
package dev.legate.testing.benchmark.push;
