/** Shards as one node sees them: submitting, applying, reading, and the life of a copy. */
package dev.legate.cluster.shard;
