/** Keeps reviews in step with their source and target branches. */
package dev.legate.core.review.branch;
