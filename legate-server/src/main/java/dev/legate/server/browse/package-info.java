/** Read-only queries on a repository: revisions, trees, files, history and blame. */
package dev.legate.server.browse;
