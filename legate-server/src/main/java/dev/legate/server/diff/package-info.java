/** Differences between commits: changed files, hunks, patch IDs and line mapping. */
package dev.legate.server.diff;
