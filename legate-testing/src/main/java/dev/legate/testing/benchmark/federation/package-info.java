/** Benchmarks of the policies between sites, each against a naive policy. */
package dev.legate.testing.benchmark.federation;
