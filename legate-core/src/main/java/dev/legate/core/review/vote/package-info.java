/** Votes, dismissals, labels and reviewers, which are multi-value registers. */
package dev.legate.core.review.vote;
