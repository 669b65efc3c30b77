/** The node's RocksDB instance, behind the core's key-value interfaces. */
package dev.legate.storage.db;
