/**
 * Reviews, comments, commit statuses and merge rules.
 *
 * <p>Sites converge because every value has a single writer (a review's lease owner, a comment's
 * site), is immutable, or is a register in which the greatest stamp wins.
 */
package dev.legate.core.review;
