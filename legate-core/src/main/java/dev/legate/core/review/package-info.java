/**
 * Reviews and their revisions. Subpackages hold their branches, comments, votes, merges and rescue.
 *
 * <p>Sites converge because every value has a single writer (a review's lease owner, a comment's
 * site), is immutable, or is a register whose concurrent writes all sites resolve by one rule.
 */
package dev.legate.core.review;
