/** A link between the sites of a benchmark that carries real packets. */
package dev.legate.testing.benchmark.link;
