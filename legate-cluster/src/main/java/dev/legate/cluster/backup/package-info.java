/** Incremental backups of a site into a directory. */
package dev.legate.cluster.backup;
