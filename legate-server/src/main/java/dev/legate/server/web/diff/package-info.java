/** Lays out diffs for the commit, compare and review pages. */
package dev.legate.server.web.diff;
