/** Starts Legate and the servers that it is compared with. */
package dev.legate.testing.benchmark.server;
