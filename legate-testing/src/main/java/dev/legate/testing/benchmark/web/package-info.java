/** Benchmarks of the web pages. */
package dev.legate.testing.benchmark.web;
