/** What clients see while one node of a site has a fault. */
package dev.legate.testing.benchmark.fault;
