/** Raft groups, recovery, membership and routing inside a site. */
package dev.legate.cluster;
