/** Keeps an orphan's changes of reviews, comments and votes. */
package dev.legate.core.review.rescue;
