/** Which nodes form the site, which of them hold each shard, and which shard holds each project. */
package dev.legate.cluster.topology;
