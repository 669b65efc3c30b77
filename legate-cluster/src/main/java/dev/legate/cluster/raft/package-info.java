/**
 * Raft groups on Apache Ratis, whose types stay inside this package, with the transport, the
 * recovery guard and the read protocol that surround them.
 */
package dev.legate.cluster.raft;
