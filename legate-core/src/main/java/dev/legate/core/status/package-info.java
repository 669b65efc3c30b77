/** Commit statuses, check runs, and the rule that decides which of them count for a merge. */
package dev.legate.core.status;
