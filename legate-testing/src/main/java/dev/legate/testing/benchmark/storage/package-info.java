/** Benchmarks of the object store, on the history of a real repository. */
package dev.legate.testing.benchmark.storage;
