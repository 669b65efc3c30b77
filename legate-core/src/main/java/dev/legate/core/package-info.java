/** Deterministic state machines: records, leases, numbers, reviews and the catalog. */
package dev.legate.core;
