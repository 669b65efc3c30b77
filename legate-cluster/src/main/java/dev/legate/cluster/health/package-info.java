/** Measures a node's disk and links, and compares them with those of its peers. */
package dev.legate.cluster.health;
