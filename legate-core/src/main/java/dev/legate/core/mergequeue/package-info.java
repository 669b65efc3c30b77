/** Requests to merge when ready, and the merge queues that order them. */
package dev.legate.core.mergequeue;
