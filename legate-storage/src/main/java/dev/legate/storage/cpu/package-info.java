/** Shares the node's processors between short requests and long or numerous ones. */
package dev.legate.storage.cpu;
