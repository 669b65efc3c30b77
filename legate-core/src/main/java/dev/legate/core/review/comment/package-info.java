/** Comments, threads and drafts. */
package dev.legate.core.review.comment;
