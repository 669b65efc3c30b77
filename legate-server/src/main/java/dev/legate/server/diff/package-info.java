/** Differences between commits: changed files, hunks and line mapping. */
package dev.legate.server.diff;
