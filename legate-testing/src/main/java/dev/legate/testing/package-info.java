/** Cluster tests, fault injection, the simulator and benchmarks. Not shipped. */
package dev.legate.testing;
