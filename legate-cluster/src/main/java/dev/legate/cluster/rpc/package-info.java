/** Blocking gRPC calls and streams between nodes, authenticated by mutual TLS. */
package dev.legate.cluster.rpc;
