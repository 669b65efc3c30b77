/** Benchmarks of pushes during an overload and after a restart. */
package dev.legate.testing.benchmark.overload;
