/** RocksDB, the two-tier object store and repacking. */
package dev.legate.storage;
