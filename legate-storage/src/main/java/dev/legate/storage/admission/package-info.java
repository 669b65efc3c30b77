/** Shares the heap and the processors of a node between its users and its background jobs. */
package dev.legate.storage.admission;
