/** The rules of a merge, its record, and the loans of reviews that it needs. */
package dev.legate.core.review.merge;
